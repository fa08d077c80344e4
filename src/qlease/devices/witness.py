"""Reports the heralds of another worker's generators if that worker does not."""

from typing import NamedTuple

from qlease.devices.channel import Channel
from qlease.devices.host import DeviceHost
from qlease.devices.messages import Herald
from qlease.model.reports import HeraldReport, WitnessReport


class _Batch(NamedTuple):
    """Heralds of one run. `log_offset_ns` is as of their arrival, because it falls if log time stands still."""

    worker: int
    incarnation: int
    run: int
    log_offset_ns: int
    heralds: list[Herald]


class HeraldWitness:
    """Keeps each herald that a channel received until its shard has applied the generator's report or ended its run.

    Without a fault the report comes first, so nothing is sent.
    """

    def __init__(self, host: DeviceHost, channels: dict[int, Channel]) -> None:
        self._host = host
        self._channels = channels
        self._batches_by_shard: dict[int, list[_Batch]] = {}

    def release_heralds(self, shard: int, applied_sequences: dict[int, int]) -> None:
        """Forget the heralds that `shard` has, according to `Grant.neighbor_sequences`."""
        if batches := self._batches_by_shard.get(shard):
            batches[:] = [
                batch
                for batch in batches
                if batch.heralds[-1].report_sequence > applied_sequences.get(batch.incarnation, 0)
            ]

    def report_heralds(self) -> None:
        """Take the channels' heralds, and add those that remain of revoked runs to the next reports."""
        self._collect_batches()
        for shard, batches in self._batches_by_shard.items():
            session = self._host.sessions[shard]
            revoked_runs = {batch.run for batch in batches if batch.run < session.next_run} - session.leased_runs
            if revoked_runs:
                log_time_ns = self._host.timeline.now_ns + session.log_offset_ns
                for batch in batches:
                    session.report.witnessed += _build_reports(batch, log_time_ns) if batch.run in revoked_runs else []
                batches[:] = [batch for batch in batches if batch.run not in revoked_runs]

    def _collect_batches(self) -> None:
        for worker, channel in self._channels.items():
            for incarnation, run in list(channel.received_heralds):
                shard = run % self._host.layout.shard_count
                if (session := self._host.sessions.get(shard)) is not None:
                    heralds = channel.received_heralds.pop((incarnation, run))
                    batch = _Batch(worker, incarnation, run, session.log_offset_ns, heralds)
                    self._batches_by_shard.setdefault(shard, []).append(batch)


def _build_reports(batch: _Batch, log_time_ns: int) -> list[WitnessReport]:
    reports = []
    for item in batch.heralds:
        birth_us = min(item.birth_ns + batch.log_offset_ns, log_time_ns) // 1000
        herald = HeraldReport(item.run, item.key, item.hop, item.sequence, item.link, birth_us, False)
        reports.append(WitnessReport(batch.worker, batch.incarnation, item.report_sequence, herald))
    return reports
