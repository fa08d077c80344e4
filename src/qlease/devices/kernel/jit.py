"""Compiles the kernel's functions."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
from numba.extending import register_jitable

from qlease.devices.kernel.code_cache import CACHE_DIRECTORY, CodeCache

Function = TypeVar("Function", bound=Callable[..., Any])

# Without the exception for a division by zero, no function can fail, so no call needs a check.
_OPTIONS = {"_nrt": False, "no_cfunc_wrapper": True, "error_model": "numpy"}


def jit(function: Function) -> Function:
    """For a function that only other compiled ones call. Reference counts would cost more than most of them do."""
    return cast(Function, register_jitable(**_OPTIONS)(function))


def jit_entry_point(function: Function) -> Function:
    """For a function that Python calls. Without a writable cache directory, every process compiles it."""
    dispatcher = numba.njit(function, **_OPTIONS)
    if not numba.config.DISABLE_JIT:
        dispatcher._cache = CodeCache(function, CACHE_DIRECTORY)
    return cast(Function, dispatcher)
