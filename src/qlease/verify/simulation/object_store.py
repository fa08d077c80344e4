"""An object store for the simulator, which can be slow, fail, show new objects late and corrupt them."""

from collections.abc import Callable
from random import Random
from typing import Final

from qlease.ledger.archive import registry
from qlease.ledger.archive.service import ArchiveDriver
from qlease.model.time_units import MILLISECOND
from qlease.storage.object_store import build_missing_error, build_unavailable_error
from qlease.verify.simulation.simulator import Process, Simulator

_CLUSTER_ID: Final = "simulated"


class SimulatedObjectStore:
    """`objects` is keyed by full URL. The other attributes are the faults, which may change at any time.

    A call takes effect after a time in `latency_ns` and `extra_latency_ns`, even if its process has crashed. One that
    fails by `failure_probability` may have taken effect. The nodes in `unreachable_nodes` fail every call.
    """

    def __init__(self, simulator: Simulator) -> None:
        self.objects: dict[str, bytes] = {}
        self.latency_ns = (5 * MILLISECOND, 30 * MILLISECOND)
        self.extra_latency_ns = self.visibility_delay_ns = 0
        self.failure_probability = self.write_corruption_probability = self.read_corruption_probability = 0.0
        self.is_read_only = False
        self.unreachable_nodes: set[str] = set()
        # A test changes these where a real cluster would run from a copy of its data directory.
        self.directory_id, self.directory_time_us, self.copied_us = "", 0, 0
        self.random = Random(f"{simulator.seed}/object-store")
        self.simulator = simulator
        self.visible_times_ns: dict[str, int] = {}

    def build_driver(self, process: Process) -> ArchiveDriver:
        def submit_job(job: Callable[[], None], on_done: Callable[[], None]) -> None:
            delay_ns = self.random.randint(*self.latency_ns) + self.extra_latency_ns
            self.simulator.schedule(process.local_time_ns + delay_ns, job)
            process.call_later(delay_ns + MILLISECOND, on_done)

        return ArchiveDriver(
            lambda url: _StoreClient(self, process.name, url),
            submit_job,
            _CLUSTER_ID,
            self.directory_id,
            self.directory_time_us,
            self.copied_us,
        )

    def put_identity(self, url: str) -> None:
        """Leave what the probe of `qlease archive set` leaves."""
        registry.put_identity(self.open_without_faults(url), _CLUSTER_ID)

    def open_without_faults(self, url: str) -> "_StoreClient":
        """Return a store with the present objects, as the audit needs it."""
        store = SimulatedObjectStore(self.simulator)
        store.objects = self.objects
        return _StoreClient(store, "", url)


class _StoreClient:
    def __init__(self, store: SimulatedObjectStore, node_name: str, url: str) -> None:
        self._store = store
        self._node_name = node_name
        self._url = url

    def create_root(self) -> None:
        self._draw_failure()

    def put_object(self, name: str, content: bytes) -> None:
        store, key = self._store, f"{self._url}/{name}"
        self._draw_failure(is_write=True)
        store.objects[key] = self._corrupt_content(content, store.write_corruption_probability)
        store.visible_times_ns[key] = store.simulator.time_ns + store.visibility_delay_ns
        self._draw_failure()

    def get_object(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        store, key = self._store, f"{self._url}/{name}"
        self._draw_failure()
        if key not in store.objects or store.visible_times_ns.get(key, 0) > store.simulator.time_ns:
            raise build_missing_error(self._url, name)
        return self._corrupt_content(store.objects[key][offset:][:size], store.read_corruption_probability)

    def list_objects(self, prefix: str) -> list[str]:
        self._draw_failure()
        start = f"{self._url}/{prefix}/"
        return [key.removeprefix(start) for key in self._store.objects if key.startswith(start)]

    def list_directories(self, prefix: str) -> list[str]:
        return sorted({name.partition("/")[0] for name in self.list_objects(prefix) if "/" in name})

    def delete_object(self, name: str) -> None:
        self._draw_failure(is_write=True)
        self._store.objects.pop(f"{self._url}/{name}", None)
        self._draw_failure()

    def _draw_failure(self, is_write: bool = False) -> None:
        store = self._store
        if is_write and store.is_read_only:
            raise build_unavailable_error(self._url, "it is read-only")
        if self._node_name in store.unreachable_nodes or store.random.random() < store.failure_probability:
            raise build_unavailable_error(self._url, "an injected failure")

    def _corrupt_content(self, content: bytes, probability: float) -> bytes:
        random, corrupt_content = self._store.random, bytearray(content)
        if content and random.random() < probability:
            corrupt_content[random.randrange(len(content))] ^= 1 << random.randrange(8)
        return bytes(corrupt_content)
