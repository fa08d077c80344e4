"""Completes a worker's plans with sections of the programs' blobs: the graphs of its parts, and a Pauli frame.

Small sections arrive with their plan. For the rest, each heartbeat asks for one batch, and the next grant carries it.
"""

from typing import cast

from qlease.protocol.blobs import SectionAssembler
from qlease.protocol.program_codec import FIRST_PART_SECTION, FRAME_SECTION
from qlease.protocol.reports import Grant, PieceRequest, RunPlan

# The digest of a blob, and the index of a section.
_SectionKey = tuple[bytes, int]


class PlanFetcher:
    """Keeps the sections of one shard's leased runs, so that the run after a rollback needs no pieces."""

    def __init__(self) -> None:
        # The plans that wait for pieces, by run.
        self.incomplete_plans: dict[int, RunPlan] = {}
        self._run_keys: dict[int, list[_SectionKey]] = {}
        self._sections: dict[_SectionKey, SectionAssembler] = {}

    def complete_plans(self, grant: Grant) -> dict[int, RunPlan]:
        """Take the plans and pieces of `grant`. Return, by run, the plans that are now complete."""
        for plan in grant.plans:
            self.incomplete_plans[plan.run] = plan
            self._run_keys[plan.run] = [(plan.digest, section) for section in plan.section_sizes]
            for section, size in plan.section_sizes.items():
                if (plan.digest, section) not in self._sections:
                    self._sections[plan.digest, section] = SectionAssembler(size)
        for batch in grant.pieces:
            assembler = self._sections.get((batch.digest, batch.section))
            if assembler is not None and batch.first_index == assembler.piece_count:
                assembler.add_pieces(batch.pieces)
        if ended_runs := self._run_keys.keys() - {lease.run for lease in grant.leases}:
            self._forget_runs(ended_runs)
        runs = [run for run, plan in self.incomplete_plans.items() if self._find_request(plan) is None]
        return {run: self._fill_plan(self.incomplete_plans.pop(run)) for run in runs}

    def get_request(self) -> PieceRequest | None:
        """Return the next pieces that the smallest incomplete plan lacks."""
        if not self.incomplete_plans:
            return None
        return self._find_request(min(self.incomplete_plans.values(), key=_get_size))

    def _find_request(self, plan: RunPlan) -> PieceRequest | None:
        for section in plan.section_sizes:
            if not (assembler := self._sections[plan.digest, section]).is_complete:
                return PieceRequest(plan.program_id, section, assembler.piece_count)
        return None

    def _fill_plan(self, plan: RunPlan) -> RunPlan:
        # The devices only decode these fields, for which a view serves as well as a copy.
        contents = {
            index: cast(bytes, self._sections[plan.digest, index].get_content()) for index in plan.section_sizes
        }
        plan.frame = contents.get(FRAME_SECTION, b"")
        for part in plan.parts:
            part.graph = contents[FIRST_PART_SECTION + part.part]
        return plan

    def _forget_runs(self, runs: set[int]) -> None:
        for run in runs:
            del self._run_keys[run]
            self.incomplete_plans.pop(run, None)
        self._sections = {key: self._sections[key] for keys in self._run_keys.values() for key in keys}


def _get_size(plan: RunPlan) -> int:
    return sum(plan.section_sizes.values())
