"""Fixtures for every test."""

import signal

import pytest


@pytest.fixture(scope="session", autouse=True)
def let_children_receive_sigint():
    """A shell's background job ignores SIGINT. A child inherits that disposition, but not a handler."""
    if signal.getsignal(signal.SIGINT) == signal.SIG_IGN:
        signal.signal(signal.SIGINT, lambda *_: None)
