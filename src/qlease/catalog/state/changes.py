"""Decides each administrative request once. Every later copy of it gets the stored outcome and changes nothing."""

from typing import Final

import msgspec

from qlease.catalog.state.administration import Administration, format_drain_subject
from qlease.model.errors import ConflictError, ErrorDetail, QleaseError, SupersededError, UnavailableError, build_error
from qlease.protocol.archive import ArchivePolicy
from qlease.protocol.catalog_api import (
    ChangeRequest,
    CreateUser,
    SetArchivePolicy,
    SetDrained,
    SetRetentionPeriod,
    SetToken,
    UpdateUser,
    User,
)
from qlease.protocol.ordering import ChangeOrder

MAX_OUTCOMES_PER_CALLER: Final = 1024


class _Outcome(msgspec.Struct, frozen=True, array_like=True):
    """`number` is the change count after the request."""

    number: int
    user: User | None
    error: ErrorDetail | None


class _CallerHistory(msgspec.Struct, array_like=True):
    """The requests with a stored outcome, oldest first, and the `number` of the last outcome that was evicted."""

    request_ids: list[bytes] = []
    evicted_number: int = 0


class ChangeLog(msgspec.Struct):
    """Replicated state. `outcomes` is keyed by request ID, and `histories` by user, so no user evicts another's.

    `evicted_requests` has the number of each change by an admin whose outcome was evicted. Other users change only
    their own token, after which no copy of that request is authenticated.
    """

    order: ChangeOrder = msgspec.field(default_factory=ChangeOrder)
    outcomes: dict[bytes, _Outcome] = {}
    histories: dict[str, _CallerHistory] = {}
    evicted_requests: dict[bytes, int] = {}

    def apply_request(self, state: Administration, request: ChangeRequest, time_us: int) -> User | None:
        """Return or raise the outcome of the first copy of `request`.

        An invalid token and a superseded count are not stored, because every later copy has them too.
        """
        outcome = self.outcomes.get(request.request_id) or self._decide_request(state, request, time_us)
        if outcome.error is not None:
            raise build_error(outcome.error)
        return outcome.user

    def _decide_request(self, state: Administration, request: ChangeRequest, time_us: int) -> _Outcome:
        caller = "" if request.caller_token_hash is None else state.get_caller(request.caller_token_hash)
        history, seen_count = self.histories.setdefault(caller, _CallerHistory()), request.seen_change_count
        if seen_count is not None and seen_count < history.evicted_number:
            raise UnavailableError(f"user {caller!r} made over {MAX_OUTCOMES_PER_CALLER} changes during this request")
        if request.request_id in self.evicted_requests:
            raise ConflictError(f"the request was applied over {MAX_OUTCOMES_PER_CALLER} changes ago; use a new key")
        user = error = None
        try:
            user = self._apply_change(state, request, caller, time_us)
        except SupersededError:
            raise
        except QleaseError as refusal:
            error = refusal.to_detail()
        self.order.count += 1
        outcome = _Outcome(self.order.count, user, error)
        if request.request_id:
            self.outcomes[request.request_id] = outcome
            history.request_ids.append(request.request_id)
            if len(history.request_ids) > MAX_OUTCOMES_PER_CALLER:
                evicted = self.outcomes.pop(request_id := history.request_ids.pop(0))
                history.evicted_number = evicted.number
                if evicted.error is None and caller in state.users and state.users[caller].role == "admin":
                    self.evicted_requests[request_id] = evicted.number
        return outcome

    def _apply_change(self, state: Administration, request: ChangeRequest, caller: str, time_us: int) -> User | None:
        state.authorize_caller(request.caller_token_hash, request.name if isinstance(request, SetToken) else None)
        subjects = _list_subjects(request)
        if any(self.order.is_superseded(subject, request.seen_change_count) for subject in subjects):
            raise SupersededError(f"another request changed {', '.join(subjects)} while this one was under way")
        user = None
        match request:
            case CreateUser():
                user = state.create_user(request.user, request.token_hash)
            case UpdateUser():
                user = state.update_user(request.user, request.fields)
            case SetToken():
                user = state.set_token(request.name, request.token_hash)
                if request.name == caller:
                    state.own_token_requests[caller] = request.request_id
            case SetDrained():
                state.set_drained(request.is_drained, request.processor, request.link)
            case SetRetentionPeriod():
                state.retention = state.retention.replace_period(request.retention_s, time_us)
            case SetArchivePolicy(url, after_s):
                # As for retention, the version also exceeds those of a log that was lost.
                old = state.archive_policy
                version = max(old.version + 1, time_us)
                state.archive_policy = ArchivePolicy(url, old.after_s if after_s is None else after_s, version)
        for subject in subjects:
            # Users who keep changing their own token or role must not delay its withdrawal.
            if subject not in (f"token/{caller}", f"user/{caller}/role"):
                self.order.record_change(subject)
        return user


def _list_subjects(request: ChangeRequest) -> list[str]:
    match request:
        case UpdateUser():
            return [f"user/{request.user.name}/{field}" for field in request.fields]
        case SetToken():
            return [f"token/{request.name}"]
        case SetDrained():
            return [format_drain_subject(request.processor, request.link)]
        case SetRetentionPeriod():
            return ["retention"]
        case SetArchivePolicy():
            return ["archive"]
    return []
