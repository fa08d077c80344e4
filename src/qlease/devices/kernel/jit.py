"""Compiles the kernel's functions, and caches the machine code outside the installation."""

import hashlib
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
import platformdirs
from numba.extending import register_jitable

Function = TypeVar("Function", bound=Callable[..., Any])


def _get_cache_directory() -> Path:
    """Numba checks only a function's own file, but the code includes its callees and constants from other files."""
    package = Path(__file__).parent
    paths = [*sorted(package.glob("*.py")), *(package.parents[1] / name for name in _CONSTANT_MODULES)]
    digest = hashlib.blake2b(b"".join(path.read_bytes() for path in paths), digest_size=8).hexdigest()
    return Path(numba.config.CACHE_DIR or platformdirs.user_cache_path("qlease")) / f"kernel-{digest}"


_CONSTANT_MODULES = (
    "model/purification.py",
    "model/part_graph.py",
    "model/frame.py",
    "protocol/reports.py",
    "protocol/report_codec.py",
)
CACHE_DIRECTORY = _get_cache_directory()
# Without the exception for a division by zero, no function can fail, so no call needs a check.
_OPTIONS = {"_nrt": False, "no_cfunc_wrapper": True, "error_model": "numpy"}


def jit(function: Function) -> Function:
    """For a function that only other compiled ones call. Reference counts would cost more than most of them do."""
    return cast(Function, register_jitable(**_OPTIONS)(function))


def jit_entry_point(function: Function) -> Function:
    """For a function that Python calls. Without a writable cache directory, every process compiles it."""
    dispatcher = numba.njit(function, **_OPTIONS)
    if not numba.config.DISABLE_JIT:
        configured, numba.config.CACHE_DIR = numba.config.CACHE_DIR, str(CACHE_DIRECTORY)
        try:
            CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
            dispatcher.enable_caching()
        except (OSError, RuntimeError):
            pass
        finally:
            numba.config.CACHE_DIR = configured
    return cast(Function, dispatcher)
