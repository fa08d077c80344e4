"""No state of the cache stops a start, or makes the supervisor compile."""

import errno
import subprocess
from pathlib import Path
from unittest.mock import Mock

import numba
import pytest
from numba.core.codegen import JITCPUCodegen

from qlease.cluster.supervisor.preloading import Preloader
from qlease.devices.kernel import code_cache, compilation, jit


def add_one(value):
    return value + 1


@pytest.fixture
def cache_directory(tmp_path, monkeypatch):
    for module in (code_cache, jit):
        monkeypatch.setattr(module, "CACHE_DIRECTORY", tmp_path / "cache")
    return tmp_path / "cache"


def count_compilations():
    """Call `add_one` as a new process would."""
    dispatcher = jit.jit_entry_point(add_one)
    assert dispatcher(1) == 2
    return dispatcher.stats.cache_misses.total()


@pytest.mark.parametrize(
    "damage_content",
    [lambda content: b"", lambda content: content[:-1], lambda content: content[:900] + bytes(64) + content[964:]],
    ids=["empty", "truncated", "zeroed"],
)
def test_damaged_entry_is_compiled_and_stored_again(cache_directory, damage_content):
    assert [count_compilations(), count_compilations()] == [1, 0]
    (path,) = cache_directory.iterdir()
    path.write_bytes(damage_content(path.read_bytes()))
    assert [count_compilations(), count_compilations()] == [1, 0]


def test_function_runs_if_the_cache_is_full(cache_directory, monkeypatch):
    def write_part(path, content):
        path.touch()
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(Path, "write_bytes", write_part)
    assert [count_compilations(), count_compilations()] == [1, 1]
    assert not list(cache_directory.iterdir())


def test_function_runs_if_the_cache_is_no_directory(cache_directory):
    cache_directory.touch()
    assert count_compilations() == 1


@pytest.mark.parametrize("change", ["cpu", "numba", "damage"])
@pytest.mark.parametrize("is_stored", [True, False])
def test_supervisor_leaves_every_compilation_to_one_child(cache_directory, monkeypatch, change, is_stored):
    count_compilations()
    if change == "cpu":
        monkeypatch.setattr(JITCPUCodegen, "magic_tuple", lambda self: ("triple", "other", ""))
    elif change == "numba":
        monkeypatch.setattr(numba, "__version__", "0.0")
    else:
        next(cache_directory.iterdir()).write_bytes(b"")
    counts, start_child = [], Mock(**{"return_value.poll.return_value": None})
    monkeypatch.setattr(compilation, "compile_kernels", lambda: counts.append(count_compilations()))
    monkeypatch.setattr(subprocess, "Popen", start_child)
    preloader = Preloader()
    assert not preloader.try_load("worker") and not preloader.try_load("worker")
    if is_stored:
        count_compilations()
    start_child.return_value.poll.return_value = 0
    assert preloader.try_load("worker")
    assert (counts, start_child.call_count) == ([0] * is_stored, 1)
