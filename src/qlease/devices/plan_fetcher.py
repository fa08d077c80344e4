"""Completes a worker's plans with sections of the programs' blobs: the graphs of its parts, and a Pauli frame.

The first sections of a program arrive with its plan, if the program or the worker's process is new. For the rest, each
heartbeat asks for one batch, and the next grant carries it. So a rollback sends no more than the worker takes.
"""

from collections import deque
from typing import Final, cast

from qlease.model.time_units import SECOND
from qlease.protocol.blobs import SectionAssembler
from qlease.protocol.program_codec import FIRST_PART_SECTION, FRAME_SECTION
from qlease.protocol.reports import Grant, PieceRequest, RunPlan

# A shard may start the next run of a program this long after it has revoked the last.
RETENTION_NS: Final = 3 * SECOND

# The digest of a blob, and the index of a section.
_SectionKey = tuple[bytes, int]


class PlanFetcher:
    """Keeps the sections of one shard's leased runs, so that the run after a rollback needs no pieces."""

    def __init__(self) -> None:
        # The plans that wait for pieces, by run.
        self.incomplete_plans: dict[int, RunPlan] = {}
        self._run_keys: dict[int, list[_SectionKey]] = {}
        self._sections: dict[_SectionKey, SectionAssembler] = {}
        # By section, the number of runs that have it. An ended run counts until `RETENTION_NS` after its log time here.
        self._use_counts: dict[_SectionKey, int] = {}
        self._ended_runs: deque[tuple[int, list[_SectionKey]]] = deque()

    def complete_plans(self, grant: Grant) -> dict[int, RunPlan]:
        """Take the plans and pieces of `grant`. Return, by run, the plans that are now complete."""
        for plan in grant.plans:
            self.incomplete_plans[plan.run] = plan
            if plan.run not in self._run_keys:
                self._run_keys[plan.run] = keys = [(plan.digest, section) for section in plan.section_sizes]
                for key, size in zip(keys, plan.section_sizes.values(), strict=True):
                    self._use_counts[key] = self._use_counts.get(key, 0) + 1
                    if key not in self._sections:
                        self._sections[key] = SectionAssembler(size)
        for batch in grant.pieces:
            assembler = self._sections.get((batch.digest, batch.section))
            if assembler is not None and batch.first_index == assembler.piece_count:
                assembler.add_pieces(batch.pieces)
        self._forget_runs(grant)
        runs = [run for run, plan in self.incomplete_plans.items() if self._find_request(plan) is None]
        return {run: self._fill_plan(self.incomplete_plans.pop(run)) for run in runs}

    def get_request(self) -> PieceRequest | None:
        """Return the next pieces that the smallest incomplete plan lacks."""
        if not self.incomplete_plans:
            return None
        return self._find_request(min(self.incomplete_plans.values(), key=_get_size))

    def _find_request(self, plan: RunPlan) -> PieceRequest | None:
        sections = [index for index in plan.section_sizes if not self._sections[plan.digest, index].is_complete]
        if not sections:
            return None
        return PieceRequest(plan.program_id, sections, self._sections[plan.digest, sections[0]].piece_count)

    def _fill_plan(self, plan: RunPlan) -> RunPlan:
        # The devices only decode these fields, for which a view serves as well as a copy.
        contents = {
            index: cast(bytes, self._sections[plan.digest, index].get_content()) for index in plan.section_sizes
        }
        plan.frame = contents.get(FRAME_SECTION, b"")
        for part in plan.parts:
            part.graph = contents[FIRST_PART_SECTION + part.part]
        return plan

    def _forget_runs(self, grant: Grant) -> None:
        for run in self._run_keys.keys() - {lease.run for lease in grant.leases}:
            self._ended_runs.append((grant.time_ns, self._run_keys.pop(run)))
            self.incomplete_plans.pop(run, None)
        while self._ended_runs and self._ended_runs[0][0] < grant.time_ns - RETENTION_NS:
            for key in self._ended_runs.popleft()[1]:
                self._use_counts[key] -= 1
                if not self._use_counts[key]:
                    del self._use_counts[key], self._sections[key]


def _get_size(plan: RunPlan) -> int:
    return sum(plan.section_sizes.values())
