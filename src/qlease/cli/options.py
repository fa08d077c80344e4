"""Options that several commands share."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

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
CircuitsArgument = Annotated[
    list[Path],
    typer.Argument(metavar="CIRCUIT...", help="OpenQASM or Stim file; - reads standard input. Several are one batch."),
]
TestbedOption = Annotated[
    str | None, typer.Option("--testbed", metavar="NAME|FILE", help="Testbed of the embedded cluster [reference].")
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
AdmissionTimeoutOption = Annotated[
    float,
    typer.Option("--admission-timeout", min=0, metavar="SECONDS", help="Retry a refusal for overload for this long."),
]


def connect(url: str | None) -> "Client":
    """Return a client of the cluster at `url`, with the token in `QLEASE_TOKEN`."""
    from qlease.client.client import Client

    return Client(url)
