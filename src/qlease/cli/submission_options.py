"""The command-line option of each submission field, which `run`, `submit`, `estimate` and `sweep` share."""

import functools
import inspect
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Annotated, Any, Literal

from typer import Option

from qlease.model.errors import InvalidInputError
from qlease.model.program import Relaxation

Command = Callable[..., None]

# The type and the option of each field. An omitted option leaves its field's default.
SUBMISSION_OPTIONS: dict[str, tuple[Any, Any]] = {
    "processor_count": (
        int,
        Option("--processors", min=1, metavar="N", help="Number of parts for automatic partitioning."),
    ),
    "partition": (Path, Option("--partition", metavar="FILE", help="File with one integer per qubit: its processor.")),
    "pinned": (bool, Option("--pinned", help="The partition names physical processors.")),
    "shots": (int, Option("--shots", min=0, metavar="N", help="Bitstrings to sample; 0 is timing only [up to 1024].")),
    "executions": (
        int,
        Option("--executions", min=1, metavar="N", help="Runs on the testbed [as many as the shots need]."),
    ),
    "ideal": (bool, Option("--ideal", help="Sample without hardware noise.")),
    "noise": (
        list[str],
        Option("--noise", metavar="KEY=VALUE,...", help="This program's t1_ms, initial_fidelity, ...; repeatable."),
    ),
    "swapping": (
        Literal["parallel", "sequential"],
        Option("--swapping", help="Generate a route's hops at once, or one after another [the cluster's]."),
    ),
    "cutoff_ms": (
        float,
        Option("--cutoff-ms", metavar="MS", help="Longest time from the first herald of an attempt to its last."),
    ),
    "min_pair_fidelity": (
        float,
        Option("--min-pair-fidelity", metavar="F", help="Lowest fidelity of a remote operation's pair."),
    ),
    "purification_rounds": (
        int,
        Option("--purification-rounds", metavar="N", help="DEJMPS rounds on each link [0, or as the minimum needs]."),
    ),
    "relaxation": (
        Relaxation,
        Option("--relaxation", help="twirled allows approximate counts if exact T1 decay is too costly [exact]."),
    ),
    "max_iterations": (
        int,
        Option("--max-iterations", min=1, metavar="N", help="Bound of each loop on measured bits."),
    ),
    "optimize": (
        bool,
        Option(
            "--optimize/--no-optimize", help="Rewrite the circuit to use fewer pairs [unless --partition is given]."
        ),
    ),
    "seed": (int, Option("--seed", min=0, metavar="N", help="Seed of the sampler.")),
    "deadline_s": (
        float,
        Option("--deadline", metavar="SECONDS", help="Refuse the program unless it can finish in time."),
    ),
    "name": (str, Option("--name", help="Label of the program [the file's name].")),
}


def add_submission_options(excluded: Collection[str] = ()) -> Callable[[Command], Command]:
    """Return a decorator for a command whose last parameter is `**fields`. It gets the options that the user gave."""
    added_parameters = {
        field: inspect.Parameter(
            field, inspect.Parameter.KEYWORD_ONLY, default=None, annotation=Annotated[value_type | None, option]
        )
        for field, (value_type, option) in SUBMISSION_OPTIONS.items()
        if field not in excluded
    }

    def decorate_command(command: Command) -> Command:
        @functools.wraps(command)
        def call_command(**arguments: Any) -> None:
            arguments["noise"] = _parse_noise(arguments["noise"]) if arguments.get("noise") else None
            command(**{key: item for key, item in arguments.items() if item is not None or key not in added_parameters})

        parameters = [*list(inspect.signature(command).parameters.values())[:-1], *added_parameters.values()]
        vars(call_command)["__signature__"] = inspect.Signature(parameters)
        return call_command

    return decorate_command


def _parse_noise(texts: list[str]) -> dict[str, float]:
    noise: dict[str, float] = {}
    for assignment in ",".join(texts).split(","):
        key, _, value = map(str.strip, assignment.partition("="))
        if key in noise:
            raise InvalidInputError(f"--noise has {key} twice")
        try:
            noise[key] = float(value)
        except ValueError:
            raise InvalidInputError(f"--noise takes KEY=NUMBER, not {assignment!r}") from None
    return noise
