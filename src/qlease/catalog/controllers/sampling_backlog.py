"""The programs that have finished on the testbed and lack their counts. They have left the program table."""

from collections import Counter

from qlease.model.program import Demand
from qlease.protocol.ledger_api import ProgramDemand


class SamplingBacklog:
    """`counts` has the number of programs by user."""

    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self._programs: dict[str, ProgramDemand] = {}

    def __contains__(self, program_id: str) -> bool:
        return program_id in self._programs

    def add_program(self, program_id: str, program: ProgramDemand) -> None:
        self.remove_program(program_id)
        self._programs[program_id] = program
        self.counts[program.user] += 1

    def remove_program(self, program_id: str) -> None:
        if program_id in self._programs:
            user = self._programs.pop(program_id).user
            self.counts[user] -= 1
            if not self.counts[user]:
                del self.counts[user]

    def list_programs(self) -> list[tuple[str, ProgramDemand]]:
        return list(self._programs.items())

    def list_demands(self) -> list[Demand]:
        return [program.demand for program in self._programs.values()]

    def sum_costs_s(self) -> dict[str, float]:
        """Return the samplers' CPU time by user."""
        costs_s: dict[str, float] = {}
        for program in self._programs.values():
            costs_s[program.user] = costs_s.get(program.user, 0.0) + program.demand.sampling_cost_s
        return costs_s
