"""Halves a loaded leader's traffic: the followers that a commit needs pass its appends and deltas on to the others.

A forwarded message is the leader's own, only later, so safety does not depend on this. Every follower still replies to
the leader. See journal/forwarded-replication.md.
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import Final

from msgspec.structs import replace

from qlease.protocol.node import Kind, encode_payload
from qlease.protocol.quorum import count_majority
from qlease.raft.member import Member
from qlease.raft.messages import Append, Delta, Recipient, SharedMessage

# With a single forwarder, each of its stalls would stop the commits.
_MIN_FORWARDER_COUNT: Final = 2


class FanOut:
    """Lives for one term of leadership. `recipients` has, by forwarder, the follower that it serves."""

    def __init__(self, member: Member) -> None:
        self.recipients: dict[str, str] = {}
        self._member = member
        self._appends: defaultdict[str, list[Append]] = defaultdict(list)

    def choose_forwarders(self, followers: Sequence[str]) -> None:
        """Pair the `followers`, which are current voters in the order in which they campaign."""
        count = count_majority(len(self._member.voters)) - 1
        pairs = zip(followers[:count], followers[count:], strict=False)
        self.recipients = dict(pairs) if count >= _MIN_FORWARDER_COUNT else {}

    def add_append(self, peer: str, append: Append) -> None:
        """Send `append`, at the latest in `send_appends`."""
        if self.recipients:
            self._appends[peer].append(append)
        else:
            self._member.send(peer, append)

    def send_appends(self) -> None:
        """A recipient whose appends differ from its forwarder's gets them directly."""
        member, appends = self._member, self._appends
        for forwarder, peer in self.recipients.items() if appends else ():
            if list(map(_get_range, appends[forwarder])) == list(map(_get_range, appends[peer])):
                for append, other in zip(appends.pop(forwarder), appends.pop(peer), strict=True):
                    recipient = Recipient(peer, other.generation, other.incarnation, other.recovery_index)
                    member.send(
                        forwarder, SharedMessage(member.term, member.name, member.stamp_message(append), recipient)
                    )
        for peer, messages in appends.items():
            for append in messages:
                member.send(peer, append)
        appends.clear()

    def send_delta(self, delta: Delta) -> None:
        member = self._member
        for forwarder, peer in self.recipients.items():
            member.send(forwarder, SharedMessage(member.term, member.name, delta, Recipient(peer)))
        if peers := [peer for peer in member.peers if peer not in (*self.recipients, *self.recipients.values())]:
            payload = encode_payload(Kind.CONSENSUS, delta)
            for peer in peers:
                member.environment.send(peer, payload)


def forward_message(member: Member, shared: SharedMessage) -> None:
    """Pass `shared` on to its recipient, if it has one. The message keeps the leader's history and term."""
    if (recipient := shared.recipient) is not None:
        if isinstance(message := shared.message, Append):
            generation, incarnation, recovery_index = recipient[1:]
            message = replace(message, generation=generation, incarnation=incarnation, recovery_index=recovery_index)
        payload = encode_payload(Kind.CONSENSUS, replace(shared, message=message, recipient=None))
        member.environment.send(recipient.name, payload)


def _get_range(append: Append) -> tuple[int, int]:
    return append.previous_index, len(append.entries)
