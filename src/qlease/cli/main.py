"""The `qlease` command: turns errors and interrupts into exit statuses."""

import io
import os
import sys
import warnings

# What Typer exits with after Ctrl-C.
_TYPER_INTERRUPT_STATUS = 130


def main(arguments: list[str] | None = None) -> None:
    """Run the command in `arguments` (by default `sys.argv`) and exit with its status."""
    # Importing NumPy otherwise starts a spinning thread per core, which no command uses.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    # httpx would import its own command line, with Rich and Pygments. It treats an ImportError there as normal.
    sys.modules.setdefault("httpx._main", None)  # type: ignore[arg-type]
    # Windows would encode a redirected stream in a code page, which JSON forbids and most names do not fit.
    for stream in (sys.stdout, sys.stderr):
        if sys.platform == "win32" and isinstance(stream, io.TextIOWrapper):
            stream.reconfigure(encoding="utf-8")
    try:
        with warnings.catch_warnings():
            warnings.showwarning = _print_warning
            _run_command(arguments)
    except KeyboardInterrupt:
        print("error: interrupted", file=sys.stderr)
        sys.exit(1)


def _print_warning(message: Warning | str, *_: object, **__: object) -> None:
    print(f"warning: {message}", file=sys.stderr)


def _run_command(arguments: list[str] | None) -> None:
    # These imports are here so that `main` also handles a Ctrl-C during them.
    from qlease.cli.application import build_app
    from qlease.model.errors import QleaseError

    try:
        build_app()(arguments, prog_name="qlease")
    except SystemExit as exit_request:
        if exit_request.code == _TYPER_INTERRUPT_STATUS:
            raise KeyboardInterrupt from None
        raise
    except QleaseError as error:
        retry = "" if error.retry_after_s is None else f" (retry after {error.retry_after_s:.3g} s)"
        print(f"error: {error.message}{retry}", file=sys.stderr)
        sys.exit(error.exit_status)
    except OSError as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(1)
