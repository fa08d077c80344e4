"""The one place where the settings choose how devices reserve pairs."""

from typing import NamedTuple

from qlease.devices.calendar_booking import CalendarAgent
from qlease.devices.generator import LinkGenerator
from qlease.devices.hop_claims import GreedyAgent, HopClaimAgent
from qlease.devices.offering_generator import OfferingGenerator
from qlease.devices.pair_source import PairSource
from qlease.devices.pooling.generator import PoolGenerator
from qlease.devices.pooling.session import PoolSession
from qlease.devices.pooling.source import PoolSource
from qlease.devices.shard_session import ShardSession
from qlease.model.settings import Settings


class ReservationPolicy(NamedTuple):
    """Devices run ahead of the real clock unless every operation waits for the ledger."""

    source_type: type[PairSource]
    generator_type: type[LinkGenerator] = OfferingGenerator
    session_type: type[ShardSession] = ShardSession
    runs_ahead: bool = True


def choose_policy(settings: Settings) -> ReservationPolicy:
    if settings.is_pooling:
        return ReservationPolicy(PoolSource, PoolGenerator, PoolSession, runs_ahead=False)
    if settings.policy == "greedy":
        return ReservationPolicy(GreedyAgent)
    return ReservationPolicy(
        HopClaimAgent if settings.claim_protocol in ("try-release", "wound-wait") else CalendarAgent
    )
