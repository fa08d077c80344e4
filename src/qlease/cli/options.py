"""Options that several commands share."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from qlease.model.program import Relaxation

if TYPE_CHECKING:
    from qlease.client.client import Client

UrlOption = Annotated[
    str | None,
    typer.Option("--url", envvar="QLEASE_URL", metavar="URL", help="Gateway URL, or several separated by commas."),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]
ProgramIdArgument = Annotated[str, typer.Argument(metavar="PROGRAM_ID")]
CircuitArgument = Annotated[
    Path, typer.Argument(metavar="CIRCUIT", help="OpenQASM 2, OpenQASM 3 or Stim file; - reads standard input.")
]
TestbedOption = Annotated[
    str | None, typer.Option("--testbed", metavar="NAME|FILE", help="Testbed of the embedded cluster [reference].")
]
ProcessorsOption = Annotated[
    int | None, typer.Option("--processors", min=1, metavar="N", help="Number of parts for automatic partitioning.")
]
PartitionOption = Annotated[
    Path | None, typer.Option("--partition", metavar="FILE", help="File with one integer per qubit: its processor.")
]
PinnedOption = Annotated[bool, typer.Option("--pinned", help="The partition names physical processors.")]
ShotsOption = Annotated[
    int | None, typer.Option("--shots", min=0, metavar="N", help="Bitstrings to sample; 0 is timing only [up to 1024].")
]
ExecutionsOption = Annotated[
    int | None,
    typer.Option("--executions", min=1, metavar="N", help="Runs on the testbed [as many as the shots need]."),
]
IdealOption = Annotated[bool, typer.Option("--ideal", help="Sample without pair noise.")]
RelaxationOption = Annotated[
    Relaxation,
    typer.Option("--relaxation", help="twirled allows approximate counts if exact T1 decay is too costly to sample."),
]
MaxIterationsOption = Annotated[
    int | None, typer.Option("--max-iterations", min=1, metavar="N", help="Bound of each loop on measured bits.")
]
OptimizeOption = Annotated[
    bool | None,
    typer.Option(
        "--optimize/--no-optimize",
        help="Rewrite the circuit to use fewer pairs [unless --partition is given].",
        show_default=False,
    ),
]
BindingsOption = Annotated[
    Path | None,
    typer.Option("--bindings", metavar="FILE", help="CSV or JSON with the values of each input: run one batch."),
]
EngineOption = Annotated[
    Literal["cluster", "simulator"] | None,
    typer.Option("--engine", help="Real processes, or the virtual clock, on which --seed determines the whole run."),
]
OutputDirectoryOption = Annotated[
    Path | None,
    typer.Option("--output-directory", "-o", metavar="DIR", help="Save a record for rerun, explain, plot and export."),
]
SeedOption = Annotated[int | None, typer.Option("--seed", min=0, metavar="N", help="Seed of the sampler.")]
DeadlineOption = Annotated[
    float | None, typer.Option("--deadline", metavar="SECONDS", help="Refuse the program unless it can finish in time.")
]
NameOption = Annotated[str | None, typer.Option("--name", help="Label of the program [the file's name].")]
AdmissionTimeoutOption = Annotated[
    float,
    typer.Option("--admission-timeout", min=0, metavar="SECONDS", help="Retry a refusal for overload for this long."),
]


def connect(url: str | None) -> "Client":
    """Return a client of the cluster at `url`, with the token in `QLEASE_TOKEN`."""
    from qlease.client.client import Client

    return Client(url)
