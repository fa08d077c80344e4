"""The interface between a processor and its reservation policy."""

from abc import ABC, abstractmethod
from typing import ClassVar

from qlease.devices.attempt import Attempt, EndAttempt
from qlease.devices.channel import Handlers
from qlease.devices.host import DeviceHost
from qlease.devices.joining import Joiner
from qlease.devices.messages import Herald
from qlease.devices.open_attempts import OpenAttempts
from qlease.devices.pause_log import PauseLog
from qlease.devices.teleportation import Teleporter


class PairSource(ABC):
    """Obtains the pairs of one processor's attempts, and hands their halves to the joiner or the teleporter."""

    # Whether the processor may lend a slot to a link that has not demanded it.
    lends_slots_ahead: ClassVar[bool] = True

    def __init__(self, host: DeviceHost, table: OpenAttempts, teleporter: Teleporter, joiner: Joiner) -> None:
        self._host = host
        self._events = host.events
        self._table = table
        self._teleporter = teleporter
        self._joiner = joiner

    @abstractmethod
    def list_handlers(self) -> Handlers:
        """Return the handlers of the policy's own messages, which run at those messages' times."""

    @abstractmethod
    def request_pairs(self, attempt: EndAttempt, time_ns: int, last_outcome: int) -> None:
        """Start `attempt` at `time_ns`. `last_outcome` is that of the attempt before it, or `Outcome.LIVE`."""

    @abstractmethod
    def handle_herald(self, herald: Herald) -> None:
        """Take a half as soon as it is computed."""

    @abstractmethod
    def withdraw_attempt(self, attempt: Attempt, time_ns: int) -> None:
        """Free what an attempt that was aborted before its measurement has requested or claimed."""

    @abstractmethod
    def get_pause_log(self, attempt: Attempt) -> PauseLog:
        """Return the pauses that postpone `attempt` until its `assigned_ns`."""

    @abstractmethod
    def check_timeouts(self) -> None:
        """Abort the attempts that have kept others waiting for too long. The worker calls this periodically."""

    @abstractmethod
    def stop_run(self, run: int) -> None:
        """Forget a run, after its attempts have been withdrawn."""
