"""The only way to mark a known issue. A bare `xfail` would also accept every unrelated failure of its test."""

import traceback
from pathlib import Path

import pytest

TESTS_DIRECTORY = Path(__file__).parent


def expect_failure(reason, statement, raises=AssertionError):
    """Return a strict mark that accepts only a failure of the line that contains `statement`.

    That line is the innermost one of the test suite in the traceback, so a helper's other assertions still fail.
    """

    def is_raised_by_statement(error):
        frames = traceback.extract_tb(error.__traceback__)
        return statement in [frame for frame in frames if TESTS_DIRECTORY in Path(frame.filename).parents][-1].line

    return _create_mark(reason, pytest.RaisesExc(raises, check=is_raised_by_statement))


def expect_error(reason, raises, match):
    """Return a strict mark that accepts only an exception of type `raises` whose message matches `match`."""
    return _create_mark(reason, pytest.RaisesExc(raises, match=match))


def _create_mark(reason, matcher):
    return pytest.mark.xfail(reason=reason, raises=matcher, strict=True)  # noqa: TID251
