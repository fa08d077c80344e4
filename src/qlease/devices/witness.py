"""Reports the heralds of another worker's generators if that worker does not."""

from qlease.devices.channel import Channel
from qlease.devices.host import DeviceHost
from qlease.devices.shard_session import ShardSession
from qlease.model.reports import HeraldReport, WitnessReport


class HeraldWitness:
    """Keeps each herald that a channel received until its shard has applied the generator's report or ended its run.

    Without a fault the report comes first, so nothing is sent.
    """

    def __init__(self, host: DeviceHost, channels: dict[int, Channel]) -> None:
        self._host = host
        self._channels = channels

    def release_heralds(self, shard: int, applied_sequences: dict[int, int]) -> None:
        """Forget the heralds that `shard` has, according to `Grant.neighbor_sequences`."""
        shard_count = self._host.layout.shard_count
        for channel in self._channels.values():
            for (incarnation, run), heralds in channel.received_heralds.items():
                if run % shard_count == shard:
                    applied_sequence = applied_sequences.get(incarnation, 0)
                    heralds[:] = [herald for herald in heralds if herald.report_sequence > applied_sequence]

    def report_heralds(self) -> None:
        """Add the remaining heralds of revoked runs to the next reports."""
        for worker, channel in self._channels.items():
            for incarnation, run in list(channel.received_heralds):
                if (session := self._find_revoking_session(run)) is None:
                    continue
                for item in channel.received_heralds.pop((incarnation, run)):
                    herald = HeraldReport(
                        run, item.key, item.hop, item.sequence, item.link, item.birth_ns // 1000, False
                    )
                    session.report.witnessed.append(WitnessReport(worker, incarnation, item.report_sequence, herald))

    def _find_revoking_session(self, run: int) -> ShardSession | None:
        session = self._host.sessions.get(run % self._host.layout.shard_count)
        return session if session and run < session.next_run and run not in session.leased_runs else None
