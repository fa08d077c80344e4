"""Fixtures for every test."""

import signal

import pytest

from qlease.compiler import pipeline


@pytest.fixture(scope="session", autouse=True)
def let_children_receive_sigint():
    """A shell's background job ignores SIGINT. A child inherits that disposition, but not a handler."""
    if signal.getsignal(signal.SIGINT) == signal.SIG_IGN:
        signal.signal(signal.SIGINT, lambda *_: None)


@pytest.fixture(autouse=True)
def isolate_compiled_structures():
    """A test that patches the compiler must neither get nor leave a cached program."""
    pipeline._compile_structure.cache_clear()
