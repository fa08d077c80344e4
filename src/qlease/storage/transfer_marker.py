"""An empty file that tells an audit why a replica's records are ahead of its log. The replica does not depend on it."""

from typing import Final

from qlease.storage.file_system import FileSystem
from qlease.storage.job_queue import JobQueue

TRANSFER_MARKER_FILE: Final = "receiving"


class TransferMarker:
    """`jobs` must be the queue that stores the transfer."""

    def __init__(self, files: FileSystem, jobs: JobQueue) -> None:
        self._files = files
        self._jobs = jobs
        self._exists = TRANSFER_MARKER_FILE in files.list_files()

    def create_file(self) -> None:
        """Call this before each job that stores a part of a transfer."""
        if not self._exists:
            self._exists = True
            self._jobs.submit(lambda: self._files.write_file(TRANSFER_MARKER_FILE, 0, b""))

    def remove_file(self) -> None:
        """Call this while the durable log covers every part whose job has completed."""
        if self._exists and self._jobs.is_idle:
            self._exists = False
            self._jobs.submit(lambda: self._files.remove_file(TRANSFER_MARKER_FILE))
