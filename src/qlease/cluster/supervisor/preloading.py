"""Loads code into the supervisor. The nodes that it forks then share that memory, and start with little CPU time."""

import contextlib
import importlib
import os
import subprocess
import sys
from functools import partial
from typing import Final

from qlease.protocol.layout import DEVICE_ROLES
from qlease.runtime.processes.controls import exit_with_parent

_COMPILE_STATEMENT: Final = "from qlease.devices.kernel.compilation import compile_kernels; compile_kernels()"
# Gateways and catalogs import their large libraries themselves, in parallel, and workers do not inherit them.
_MODULE_BY_ROLE: Final = {"ledger": "qlease.ledger.service"}


class Preloader:
    """One child compiles what the cache lacks, because the supervisor must answer commands meanwhile."""

    def __init__(self) -> None:
        self._compiler: subprocess.Popen[bytes] | None = None
        self._is_loaded = False
        self._modified_times_ns = _read_modified_times_ns()

    def try_load(self, role: str) -> bool:
        """Return False while the child compiles. Without a writable cache, each worker compiles for itself."""
        if not self.is_current():
            return True
        if role not in DEVICE_ROLES or self._is_loaded:
            importlib.import_module(_MODULE_BY_ROLE.get(role, "qlease.protocol.ledger_api"))
            self._modified_times_ns = _read_modified_times_ns()
            return True
        if self._compiler is not None and self._compiler.poll() is None:
            return False
        import qlease.devices.worker  # noqa: F401
        from qlease.devices.kernel.code_cache import CACHE_DIRECTORY, CacheMissError, forbid_compilation
        from qlease.devices.kernel.compilation import compile_kernels

        try:
            with forbid_compilation():
                compile_kernels()
        except CacheMissError:
            with contextlib.suppress(OSError):
                CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
            if self._compiler is None and os.access(CACHE_DIRECTORY, os.W_OK):
                command = [sys.executable, "-P", "-c", _COMPILE_STATEMENT]
                self._compiler = subprocess.Popen(command, preexec_fn=partial(exit_with_parent, os.getpid()))
                return False
        self._is_loaded, self._modified_times_ns = True, _read_modified_times_ns()
        return True

    def is_current(self) -> bool:
        """Return whether the loaded code is still the installed one."""
        return self._modified_times_ns.items() <= _read_modified_times_ns().items()

    def close(self) -> None:
        if self._compiler is not None:
            self._compiler.kill()


def _read_modified_times_ns() -> dict[str, int]:
    """Return, by name, the modification time of each imported module of this package that is still installed."""
    times_ns = {}
    for name, module in list(sys.modules.items()):
        if name.partition(".")[0] == "qlease":
            with contextlib.suppress(OSError):
                times_ns[name] = os.stat(module.__file__ or "").st_mtime_ns
    return times_ns
