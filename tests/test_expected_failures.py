"""A mark for a known issue accepts the failure that it names, and no other."""

import pytest

from tests.expected_failures import expect_error, expect_failure


def check_counts(first_count, second_count):
    assert first_count == 0
    assert 1 / second_count == 1


@pytest.mark.parametrize(("counts", "is_accepted"), [((0, 2), True), ((1, 2), False), ((0, 0), False)])
def test_mark_accepts_only_the_named_assertion(counts, is_accepted):
    mark = expect_failure("reason", "1 / second_count")
    with pytest.raises((AssertionError, ZeroDivisionError)) as caught:
        check_counts(*counts)
    assert mark.kwargs["strict"]
    assert mark.kwargs["raises"].matches(caught.value) == is_accepted


def test_mark_accepts_only_the_named_error():
    matcher = expect_error("reason", ValueError, "too long").kwargs["raises"]
    errors = [ValueError("it is too long"), ValueError("it is empty"), TypeError("it is too long")]
    assert [matcher.matches(error) for error in errors] == [True, False, False]
