"""An export that is interrupted at any step can be repeated."""

import errno
import itertools
import os
import shutil
import sys

import pytest

from qlease import InvalidInputError
from qlease.client.records import output_directory
from tests.expected_failures import expect_error

WRITERS = {name: lambda path: path.write_text(path.name) for name in ("first.csv", "nested/second.csv")}


@pytest.fixture(params=["hard links", "exclusive renames", "neither"], autouse=True)
def file_system(request, monkeypatch):
    def refuse_link(*paths):
        raise OSError(errno.EPERM, os.strerror(errno.EPERM))

    if request.param != "hard links":
        monkeypatch.setattr(os, "link", refuse_link)
    if request.param == "neither":
        monkeypatch.setattr(output_directory, "_rename_exclusively", lambda *_: False)


def trace_add_files(directory, on_line):
    """Call `on_line` before each line of the functions that create the user's files."""

    def trace_line(frame, event, argument):
        if event == "line":
            on_line()
        return trace_line if frame.f_code.co_name in ("add_files", "_create_file", "_rename_exclusively") else None

    previous_trace = sys.gettrace()
    sys.settrace(trace_line)
    try:
        output_directory.add_files(directory, WRITERS)
    finally:
        sys.settrace(previous_trace)


def add_files_until_interrupt(directory, line_count):
    """Return whether the call ended within `line_count` traced lines."""
    counter = itertools.count()

    def interrupt_at_line():
        if next(counter) == line_count:
            raise KeyboardInterrupt

    try:
        trace_add_files(directory, interrupt_at_line)
    except KeyboardInterrupt:
        return False
    return True


@pytest.mark.filterwarnings("ignore::ResourceWarning")
def test_repetition_completes_the_files_after_an_interrupt_at_any_line(tmp_path):
    for line_count in itertools.count():
        is_complete = add_files_until_interrupt(directory := tmp_path / str(line_count), line_count)
        paths = output_directory.add_files(directory, WRITERS)
        assert [path.read_text() for path in paths] == ["first.csv", "second.csv"]
        if is_complete:
            break
    assert line_count > 10


@pytest.mark.parametrize("text", ["", "other"])
def test_file_of_a_concurrent_writer_is_kept(tmp_path, monkeypatch, text):
    monkeypatch.setattr(output_directory, "check_names_unused", lambda *_: (tmp_path / "first.csv").write_text(text))
    with pytest.raises(FileExistsError):
        output_directory.add_files(tmp_path, WRITERS)
    assert (tmp_path / "first.csv").read_text() == text


EMPTY_FILE = expect_error("an empty file reserves the name until the rename", InvalidInputError, "would replace")


@pytest.mark.parametrize(
    "file_system", ["hard links", "exclusive renames", pytest.param("neither", marks=EMPTY_FILE)], indirect=True
)
def test_repetition_completes_the_files_after_a_kill_at_any_line(tmp_path):
    """A killed process runs no handler, so it leaves the directory as it is at that line."""
    (directory := tmp_path / "output").mkdir()
    copies = []
    trace_add_files(directory, lambda: copies.append(shutil.copytree(directory, tmp_path / str(len(copies)))))
    assert {sum((copy / name).exists() for name in WRITERS) for copy in copies} == {0, 1, 2}
    for copy in copies:
        assert [path.read_text() for path in output_directory.add_files(copy, WRITERS)] == ["first.csv", "second.csv"]
