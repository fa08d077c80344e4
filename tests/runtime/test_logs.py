"""The reason of a node's exit is read from the end of its log."""

import logging

import pytest

from qlease.runtime.logs import JsonFormatter, read_exit_reason


def format_record(level, message, error=None):
    exception = (type(error), error, None) if error else None
    return JsonFormatter("sampler-0-c0").format(logging.LogRecord("node", level, "", 0, message, (), exception))


FAILURE = format_record(logging.ERROR, "node failed", OSError("address already in use"))
WARNING = format_record(logging.WARNING, "coroutine 'run_sampler' was never awaited")


@pytest.mark.parametrize(
    ("lines", "expected"),
    [
        ([FAILURE], "OSError: address already in use"),
        ([FAILURE, WARNING], "OSError: address already in use"),
        ([FAILURE, format_record(logging.INFO, "started")], "started"),
        ([FAILURE, "Fatal Python error: Segmentation fault"], "Fatal Python error: Segmentation fault"),
        ([], ""),
    ],
)
def test_exit_reason_is_the_last_line_that_is_no_warning(tmp_path, lines, expected):
    (path := tmp_path / "node.log").write_text("\n".join(lines))
    assert read_exit_reason(path) == expected


def test_unreadable_log_is_the_reason(tmp_path):
    assert read_exit_reason(tmp_path) == "cannot read the log: Is a directory"
