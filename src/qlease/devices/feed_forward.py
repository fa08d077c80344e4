"""Hands what arrives from the coordinator path to the ends, the parts and the frame trackers of one worker."""

from collections.abc import Sequence
from functools import partial

from qlease.devices.frame_tracker import FrameTracker
from qlease.devices.host import DeviceHost
from qlease.devices.messages import Bits, FrameValue, MeasuredNotice, MessageRows, RelayMessage, Signal
from qlease.devices.processor import Processor


class FeedForward:
    """`trackers` is keyed by run. A message is handled when it arrives, and takes effect at its declared time."""

    def __init__(self, host: DeviceHost, processors: dict[int, Processor]) -> None:
        self._host = host
        self._processors = processors
        self._teleporters = {index: processor.teleporter for index, processor in processors.items()}
        self.trackers: dict[int, FrameTracker] = {}

    def handle_messages(self, messages: Sequence[RelayMessage]) -> None:
        teleporters, trackers, runs = self._teleporters, self.trackers, self._host.runs
        for message in messages:
            assert not isinstance(message, MessageRows)
            if message.run not in runs:
                self._host.defer(message.run, partial(self.handle_messages, [message]))
            elif type(message) is Bits:
                if message.position and message.first in teleporters:
                    teleporters[message.first].handle_bits(message, 0)
                if message.position != message.hop_count and message.last in teleporters:
                    teleporters[message.last].handle_bits(message, 1)
                if message.run in trackers:
                    trackers[message.run].add_bits(message)
            elif type(message) is MeasuredNotice:
                trackers[message.run].add_source(message.number, 0, message.time_ns)
            elif type(message) is FrameValue:
                self._processors[message.processor].executions[message.run].handle_frame_value(message)
            elif type(message) is Signal:
                self._processors[message.processor].executions[message.run].handle_signal(message)
