"""Reports the heralds of another worker's generators if that worker reaches neither its shard nor a relay."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from qlease.devices.channel import RECEIVED_HERALD, Channel
from qlease.devices.host import DeviceHost
from qlease.devices.shard_session import ShardSession
from qlease.protocol.herald_copies import HeraldCopy
from qlease.protocol.report_codec import pack_heralds
from qlease.protocol.reports import HeraldReport, WitnessReport


class _Batch(NamedTuple):
    """`RECEIVED_HERALD` rows of one shard, of which the last has the herald number `last_number`.

    `log_offset_ns` is as of their arrival, because it falls if log time stands still.
    """

    worker: int
    incarnation: int
    log_offset_ns: int
    last_number: int
    rows: bytearray


class _ShardHeralds:
    """`runs` includes every run of `batches`. `listed_counts` is the last `Grant.neighbor_herald_counts`."""

    def __init__(self) -> None:
        self.batches: list[_Batch] = []
        self.runs: set[int] = set()
        self.listed_counts: dict[int, int] = {}


class HeraldWitness:
    """Keeps each herald that a channel received until its shard has listed it or ended its run.

    Without a fault the report comes first, so nothing is sent.
    """

    def __init__(self, host: DeviceHost, channels: dict[int, Channel]) -> None:
        self._host = host
        self._channels = channels
        self._shards: defaultdict[int, _ShardHeralds] = defaultdict(_ShardHeralds)

    def release_heralds(self, shard: int, listed_counts: dict[int, int]) -> None:
        """Forget the heralds that `shard` has, according to `Grant.neighbor_herald_counts`."""
        heralds = self._shards[shard]
        heralds.listed_counts = listed_counts
        heralds.batches = [
            batch for batch in heralds.batches if batch.last_number > listed_counts.get(batch.incarnation, 0)
        ]

    def report_heralds(self) -> None:
        """Take the channels' heralds, and add those that remain of revoked runs to the next reports."""
        self._collect_batches()
        for shard, heralds in self._shards.items():
            session = self._host.sessions[shard]
            if revoked_runs := {run for run in heralds.runs - session.leased_runs if run < session.next_run}:
                heralds.runs -= revoked_runs
                for batch in heralds.batches:
                    listed_count = heralds.listed_counts.get(batch.incarnation, 0)
                    self._report_batch(batch, revoked_runs, listed_count, session)
                heralds.batches = [batch for batch in heralds.batches if batch.rows]

    def iterate_copies(self) -> Iterator[HeraldCopy]:
        """Yield a copy of each kept herald, for a leader whose grants do not arrive."""
        for shard, heralds in self._shards.items():
            session = self._host.sessions[shard]
            for batch in heralds.batches:
                for run, key, hop, sequence, link, birth_ns, number in RECEIVED_HERALD.iter_unpack(bytes(batch.rows)):
                    copy = session.create_herald_copy(
                        shard, (batch.worker, batch.incarnation), number, birth_ns // 1000
                    )
                    (copy.rows,) = pack_heralds([HeraldReport(run, key, hop, sequence, link, birth_ns // 1000, False)])
                    copy.offset_us = batch.log_offset_ns // 1000
                    yield copy

    def _collect_batches(self) -> None:
        for worker, channel in self._channels.items():
            for incarnation, shard in list(channel.received_heralds):
                if (session := self._host.sessions.get(shard)) is not None:
                    rows, heralds = channel.received_heralds.pop((incarnation, shard)), self._shards[shard]
                    with memoryview(rows).cast("q") as values:
                        heralds.runs.update(values[:: RECEIVED_HERALD.size // values.itemsize])
                        heralds.batches.append(_Batch(worker, incarnation, session.log_offset_ns, values[-1], rows))

    def _report_batch(self, batch: _Batch, runs: set[int], listed_count: int, session: ShardSession) -> None:
        """Remove the heralds of `runs` from `batch`, and report those that follow the first `listed_count`."""
        log_time_ns, kept_rows = self._host.timeline.now_ns + session.log_offset_ns, []
        for row in RECEIVED_HERALD.iter_unpack(bytes(batch.rows)):
            run, key, hop, sequence, link, birth_ns, herald_number = row
            if run not in runs:
                kept_rows.append(RECEIVED_HERALD.pack(*row))
            elif herald_number > listed_count:
                birth_us = min(birth_ns + batch.log_offset_ns, log_time_ns) // 1000
                herald = HeraldReport(run, key, hop, sequence, link, birth_us, False)
                session.report.witnessed.append(WitnessReport(batch.worker, batch.incarnation, herald_number, herald))
        batch.rows[:] = b"".join(kept_rows)
