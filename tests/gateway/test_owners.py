"""The gateways' routing of one ID against a model of its shards, under random interleavings.

`tests/ledger/test_ownership.py` checks that a real shard answers as `ModelShard` does.
"""

import asyncio
from random import Random

import pytest
from msgspec.structs import replace

from qlease.gateway import backend as backend_module
from qlease.gateway.backend import Backend
from qlease.model.errors import ConflictError, NotFoundError, ProgramMovedError, UnavailableError
from qlease.model.program import derive_program_id
from qlease.protocol import ledger_api as api
from qlease.protocol.cluster_map import ClusterMap
from qlease.protocol.layout import get_node_index
from qlease.verify.simulated_cluster import build_layout
from tests.verify.harness import build_line_testbed

FIRST_LAYOUT = build_layout(build_line_testbed(2))
LAYOUTS = [
    replace(FIRST_LAYOUT, shard_count=count, former_shard_counts=former_counts)
    for count, former_counts in ((1, ()), (2, (1,)), (3, (1, 2)))
]
PROGRAM_ID = next(
    program_id
    for index in range(100)
    if LAYOUTS[2].list_owners(program_id := derive_program_id("user", str(index))) == [0, 1, 2]
)
READ = api.GetProgram(PROGRAM_ID, "user")
CREATION = api.CreateProgram(PROGRAM_ID, "user", b"digest", b"")
REFUSAL = api.RefuseProgram(PROGRAM_ID, b"digest", "user")
ABANDONMENT = api.AbandonProgram(PROGRAM_ID)


class ModelShard:
    """`record` is None, "program" or "tombstone"."""

    def __init__(self):
        self.is_sealed = self.has_refusal = False
        self.record = None

    def answer_request(self, request):
        if self.is_sealed and not (self.record or self.has_refusal):
            raise ProgramMovedError("moved")
        if request == REFUSAL:
            self.has_refusal = True
        elif request in (CREATION, ABANDONMENT):
            self.record = self.record or ("program" if request == CREATION else "tombstone")
        elif self.record is None:
            raise NotFoundError("missing")
        elif request.digest is not None:
            raise ConflictError("another digest")
        return self.record


class Model:
    """Replaces `AsyncRequestClient`. A request and its response each take a random number of turns."""

    def __init__(self, seed, version=0):
        self.random, self.shards, self.version = Random(seed), [ModelShard() for _ in LAYOUTS], version
        for shard in self.shards[:version]:
            shard.is_sealed = True
        self.backends = [self.start_backend() for _ in range(3)]
        self.requests = []

    def start_backend(self):
        (backend := Backend(LAYOUTS[0], self, 10)).apply_map(ClusterMap(self.version, LAYOUTS[self.version]))
        return backend

    def find_record(self):
        records = [shard.record for shard in self.shards if shard.record]
        assert len(records) <= 1
        return records[0] if records else None

    async def wait_for_turns(self):
        for _ in range(self.random.choice((0, 1, 2, 5, 30))):
            await asyncio.sleep(0)

    async def call(self, replicas, request, response_type, timeout_s):
        self.requests.append((shard := get_node_index(replicas[0]), request))
        await self.wait_for_turns()
        try:
            return self.shards[shard].answer_request(request)
        finally:
            self.find_record()
            await self.wait_for_turns()

    async def add_shards(self):
        """The seal and each gateway's map take effect in any order."""
        while self.version + 1 < len(LAYOUTS):
            self.version += 1
            for index in self.random.sample(range(-1, len(self.backends)), len(self.backends) + 1):
                await self.wait_for_turns()
                if index < 0:
                    self.shards[self.version - 1].is_sealed = True
                else:
                    self.backends[index].apply_map(ClusterMap(self.version, LAYOUTS[self.version]))

    async def run_client(self):
        random = self.random
        for _ in range(6):
            await self.wait_for_turns()
            if random.random() < 0.2:
                random.choice(self.shards).has_refusal = False
            if random.random() < 0.2:
                self.backends[random.randrange(len(self.backends))] = self.start_backend()
            (request,) = random.choices([READ, REFUSAL, CREATION, ABANDONMENT], [8, 6, 2, 0.5])
            earlier_record = self.find_record()
            try:
                response = await random.choice(self.backends).call_shard(PROGRAM_ID, request, object)
            except NotFoundError:
                response = None
            except UnavailableError:
                continue
            assert response in (earlier_record, self.find_record())

    async def run_schedule(self):
        await asyncio.gather(self.add_shards(), *(self.run_client() for _ in range(3)))
        responses = [await backend.call_shard(PROGRAM_ID, CREATION, object) for backend in self.backends]
        assert set(responses) == {self.find_record()}


@pytest.fixture(autouse=True)
def remove_map_wait(monkeypatch):
    monkeypatch.setattr(backend_module, "MAP_WAIT_INTERVAL_S", 0)


def test_one_shard_stores_an_id_and_every_gateway_finds_it():
    storing_shards = set()
    for seed in range(400):
        asyncio.run((model := Model(seed)).run_schedule())
        storing_shards |= {index for index, shard in enumerate(model.shards) if shard.record}
    assert storing_shards == {0, 1, 2}


@pytest.mark.parametrize(("refusing_shard", "storing_shard"), [(0, 1), (0, 2), (1, 2)])
def test_program_behind_a_refusal_is_found_and_not_created_again(refusing_shard, storing_shard):
    """Release 0.7.0 has left this state."""
    for seed in range(50):
        model = Model(seed, storing_shard)
        model.shards[refusing_shard].has_refusal, model.shards[storing_shard].record = True, "program"
        asyncio.run(model.run_schedule())


def test_both_programs_of_a_key_that_two_shards_store_are_readable():
    """Release 0.7.0 has left this state."""
    model = Model(0, 2)
    model.shards[0].record, model.shards[2].record = "program 0", "program 2"
    # `find_record` asserts that only one shard has a record.
    model.find_record = lambda: None
    backend = model.backends[0]
    views = [backend, backend.select_shard(2), backend.select_shard(0), backend]
    records = [asyncio.run(view.call_shard(PROGRAM_ID, READ, object)) for view in views]
    assert records == ["program 0", "program 2", "program 0", "program 0"]
    with pytest.raises(NotFoundError):
        asyncio.run(backend.select_shard(1).call_shard(PROGRAM_ID, READ, object))


def test_former_owners_are_asked_once_for_an_id_and_never_for_an_unpublished_one():
    model = Model(0, 2)
    model.backends[1].skip_former_owners(PROGRAM_ID)
    for backend in (model.backends[0], model.backends[0], model.backends[1]):
        asyncio.run(backend.call_shard(PROGRAM_ID, CREATION, object))
    assert [shard for shard, _ in model.requests] == [0, 1, 2, 2, 2]
