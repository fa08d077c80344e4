"""What is known about each program of a batch. `model.batch` says how a batch maps to programs."""

from dataclasses import dataclass, field

from qlease.model.program import FINAL_STATES, ProgramStatus


@dataclass(slots=True)
class BatchMembers:
    """Each of `ids` is in `programs`, or in `deleted_ids` if it has a tombstone, or may still be created."""

    ids: list[str]
    programs: dict[str, ProgramStatus] = field(default_factory=dict)
    deleted_ids: set[str] = field(default_factory=set)

    def list_programs(self) -> list[ProgramStatus]:
        """Return the programs that exist, in the order of their points."""
        return [self.programs[program_id] for program_id in self.ids if program_id in self.programs]

    def list_uncreated_ids(self) -> list[str]:
        return [key for key in self.ids if key not in self.programs and key not in self.deleted_ids]

    def list_unfinished_ids(self) -> list[str]:
        return [program.id for program in self.list_programs() if program.state not in FINAL_STATES]
