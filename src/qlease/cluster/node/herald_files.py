"""The directory in which a relay keeps its copies of heralds."""

from pathlib import Path

from qlease.cluster.directory import ClusterDirectory
from qlease.runtime.runner import SocketRunner
from qlease.storage.file_system import DiskFileSystem, sync_path
from qlease.storage.herald_log import DurableHeraldStore
from qlease.storage.job_queue import WriterThread


class _HeraldFiles(DiskFileSystem):
    """Its first write creates the directory, so that a relay starts and forwards bits on a disk that rejects writes."""

    def __init__(self, path: Path) -> None:
        super().__init__(path)
        self._path = path

    def list_files(self) -> list[str]:
        return super().list_files() if self._path.is_dir() else []

    def write_file(self, name: str, offset: int, content: bytes | memoryview) -> None:
        if not offset:
            for path in (self._path.parent, self._path):
                path.mkdir(mode=0o700, exist_ok=True)
                sync_path(path.parent)
        super().write_file(name, offset, content)


def open_herald_log(store: DurableHeraldStore, runner: SocketRunner, directory: ClusterDirectory) -> None:
    thread = WriterThread("herald-writer", runner.call_soon_threadsafe)
    store.open_log(_HeraldFiles(directory.heralds / runner.name), thread.submit)
