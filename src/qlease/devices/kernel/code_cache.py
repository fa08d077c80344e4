"""Stores the kernel's machine code outside the installation. A missing, damaged or unwritable entry is a cache miss.

Numba's own cache raises in those cases, has no checksums, and does not notice a change of a callee in another file.
"""

import contextlib
import hashlib
import pickle
import secrets
import sys
import zlib
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from pathlib import Path
from typing import Any

import llvmlite
import numba
import platformdirs
from numba.core.caching import NullCache
from numba.core.compiler import CompileResult
from numba.core.serialize import dumps

_CONSTANT_MODULES = (
    "model/purification.py",
    "model/part_graph.py",
    "model/frame.py",
    "protocol/reports.py",
    "protocol/report_codec.py",
)
_is_compilation_allowed = ContextVar("is_compilation_allowed", default=True)


def _compute_digest(content: bytes) -> str:
    return hashlib.blake2b(content, digest_size=8).hexdigest()


def _get_cache_directory() -> Path:
    """The code of a function includes its callees and constants from other files."""
    package = Path(__file__).parent
    paths = [*sorted(package.glob("*.py")), *(package.parents[1] / name for name in _CONSTANT_MODULES)]
    digest = _compute_digest(b"".join(path.read_bytes() for path in paths))
    return Path(numba.config.CACHE_DIR or platformdirs.user_cache_path("qlease")) / f"kernel-{digest}"


CACHE_DIRECTORY = _get_cache_directory()


class CacheMissError(Exception):
    """A function would have to be compiled within `forbid_compilation`."""


@contextlib.contextmanager
def forbid_compilation() -> Iterator[None]:
    token = _is_compilation_allowed.set(False)
    try:
        yield
    finally:
        _is_compilation_allowed.reset(token)


class CodeCache(NullCache):  # type: ignore[misc]
    """The cache of one function's dispatcher, with a file for each signature, CPU model and compiler version."""

    def __init__(self, function: Callable[..., Any], directory: Path) -> None:
        self._name = f"{function.__module__.rpartition('.')[2]}.{function.__name__}"
        self._directory = directory

    def load_overload(self, signature: Any, target_context: Any) -> Any:
        target_context.refresh()
        try:
            # The checksum of the zlib format keeps damaged machine code from running.
            content = zlib.decompress(self._get_path(signature, target_context.codegen()).read_bytes())
        except (OSError, zlib.error) as error:
            if not _is_compilation_allowed.get():
                raise CacheMissError(f"{self._directory} has no intact entry for {self._name}") from error
            return None
        return CompileResult._rebuild(target_context, *pickle.loads(content))

    def save_overload(self, signature: Any, result: Any) -> None:
        assert not result.library.has_dynamic_globals, f"the code of {self._name} has addresses of this process"
        path = self._get_path(signature, result.codegen)
        temporary_path = path.with_suffix(f".{secrets.token_hex(8)}.tmp")
        with contextlib.suppress(OSError):
            self._directory.mkdir(parents=True, exist_ok=True)
            try:
                temporary_path.write_bytes(zlib.compress(dumps(result._reduce()), level=1))
                temporary_path.replace(path)
            finally:
                temporary_path.unlink(missing_ok=True)

    def _get_path(self, signature: Any, codegen: Any) -> Path:
        key = (signature, codegen.magic_tuple(), sys.version, numba.__version__, llvmlite.__version__)
        return self._directory / f"{self._name}-{_compute_digest(repr(key).encode())}.nbc"
