"""Fixtures and hooks for every test."""

import gc
import signal

import pytest

from qlease.compiler import pipeline
from tests import distribution


def pytest_addoption(parser):
    parser.addoption("--store-durations", action="store_true", help="Update tests/durations.json.")


@pytest.hookimpl(wrapper=True)
def pytest_collection():
    """The imported libraries and the collected tests stay until the end, so the garbage collector can skip them."""
    gc.disable()
    try:
        return (yield)
    finally:
        gc.collect()
        gc.freeze()
        gc.enable()


@pytest.hookimpl(wrapper=True)
def pytest_collection_modifyitems(config, items):
    """The groups are marked before pytest-xdist reads them, and the ranges are divided after the deselection."""
    worker_count = getattr(config, "workerinput", {}).get("workercount", 1)
    uses_groups = getattr(config.option, "loadgroup", False)
    if uses_groups and worker_count > 1:
        items[:] = distribution.order_for_groups(items, distribution.read_durations())
    yield
    if not uses_groups and worker_count > 1:
        items[:] = distribution.order_for_work_stealing(items, distribution.read_durations(), worker_count)


def pytest_terminal_summary(terminalreporter, config):
    if config.getoption("--store-durations"):
        reports = (report for outcome in ("passed", "xfailed") for report in terminalreporter.getreports(outcome))
        distribution.store_durations(report for report in reports if report.when == "call")


@pytest.fixture(scope="session", autouse=True)
def let_children_receive_sigint():
    """A shell's background job ignores SIGINT. A child inherits that disposition, but not a handler."""
    if signal.getsignal(signal.SIGINT) == signal.SIG_IGN:
        signal.signal(signal.SIGINT, lambda *_: None)


@pytest.fixture(autouse=True)
def isolate_compiled_structures():
    """A test that patches the compiler must neither get nor leave a cached program."""
    pipeline._compile_structure.cache_clear()
