from random import Random
from types import SimpleNamespace

import msgspec
import pytest

from qlease.devices.channel import Channel
from qlease.devices.clock import NetworkClock
from qlease.devices.latency import RoundTripEstimator
from qlease.devices.messages import Frame, RunReady, SchedulePart
from qlease.devices.pacing import Pacing
from qlease.devices.timeline import Timeline
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.row_blocks import RowBlock


class Endpoint:
    """One end of a channel, whose clock is `offset_ns + rate * true time`."""

    def __init__(self, incarnation, offset_ns, rate=1.0):
        self.offset_ns, self.rate = offset_ns, rate
        self.sent, self.delivered, self.reset_count = [], [], 0
        self.timeline = Timeline(lambda: offset_ns)
        host = SimpleNamespace(
            timeline=self.timeline,
            events=NetworkClock(self.timeline),
            pacing=Pacing(Testbed(TestbedSpec(1, ())), Settings()),
            relay=SimpleNamespace(latency=RoundTripEstimator()),
        )
        self.channel = Channel(self, host, incarnation, "peer", False, self.delivered.append, self.count_reset, len)

    def convert_time(self, true_ns):
        return self.offset_ns + round(self.rate * true_ns)

    def send(self, destination, payload):
        self.sent.append(payload)

    def count_reset(self):
        self.reset_count += 1

    def receive(self, payload):
        self.channel.handle_frame(msgspec.msgpack.decode(payload[1:], type=Frame))


def exchange_frames(first, second, true_ns, random=None):
    """Deliver what was sent in the previous step, unreliably if `random` is given."""
    for endpoint in (first, second):
        endpoint.timeline.now_ns = endpoint.convert_time(true_ns)
    batches = [(second, first.sent), (first, second.sent)]
    first.sent, second.sent = [], []
    for receiver, payloads in batches:
        if random:
            payloads = [payload for payload in payloads * 2 if random.random() < 0.5]
            random.shuffle(payloads)
        for payload in payloads:
            receiver.receive(payload)
        receiver.channel.run_timers()
        receiver.channel.send_acknowledgement()


@pytest.mark.parametrize("seed", range(10))
def test_messages_arrive_once_in_order_and_never_look_younger(seed):
    random = Random(seed)
    sender = Endpoint(1, random.randrange(20 * SECOND), random.uniform(0.9995, 1.0005))
    receiver = Endpoint(2, random.randrange(20 * SECOND), random.uniform(0.9995, 1.0005))
    births_ns = []
    for step in range(4000):
        exchange_frames(sender, receiver, step * MILLISECOND, random if step < 3000 else None)
        if step < 3000 and step % 7 == 0:
            births_ns.append((step + random.choice((0, 40))) * MILLISECOND)
            sender.channel.outbox.append(
                SchedulePart(len(births_ns), sender.convert_time(births_ns[-1]), RowBlock(), RowBlock())
            )
        if sender.channel.outbox:
            sender.channel.flush()
    assert [part.time_ns for part in receiver.delivered] == list(range(1, len(births_ns) + 1))
    errors_ns = [receiver.convert_time(b) - h.clock_ns for b, h in zip(births_ns, receiver.delivered, strict=True)]
    assert min(errors_ns) >= 0
    assert max(errors_ns) < 8 * MILLISECOND


def test_a_delayed_frame_of_a_dead_process_does_not_displace_its_successor():
    survivor, old, new = Endpoint(1, 0), Endpoint(2, SECOND), Endpoint(3, 9 * SECOND)
    for step in range(10):
        exchange_frames(survivor, old, step * MILLISECOND)
    old.channel.outbox.append(SchedulePart(7, 0, RowBlock(), RowBlock()))
    old.channel.flush()
    for step in range(10, 300):
        exchange_frames(survivor, new, step * MILLISECOND)
    assert survivor.reset_count == 2
    survivor.receive(old.sent[-1])
    assert (survivor.reset_count, survivor.delivered) == (2, [])


def test_lost_frame_is_resent_as_soon_as_a_later_one_arrives():
    sender, receiver = Endpoint(1, 0), Endpoint(2, 0)
    for step in range(10):
        exchange_frames(sender, receiver, step * MILLISECOND)
    for run in range(3):
        sender.channel.outbox.append(RunReady(run))
        sender.channel.flush()
    del sender.sent[-3]
    for step in range(10, 13):
        exchange_frames(sender, receiver, step * MILLISECOND)
    assert [message.run for message in receiver.delivered] == [0, 1, 2]
