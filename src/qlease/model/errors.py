"""Errors that cross process boundaries, each with a stable code, an HTTP status and an exit status."""

from typing import Literal

import msgspec

DOWNGRADE_HINT = "If a later release of qlease wrote it, install that release again; downgrades are not supported"

# What a refusal for overload has run out of.
Resource = Literal[
    "queue",
    "link",
    "data qubits",
    "worker CPU",
    "sampler backlog",
    "lease window",
    "disk",
    "memory",
    "quota",
    "devices",
    "shard",
    "compiler",
    "request rate",
    "gateway",
]

# Whom a scheduler refuses for its own backlog of decisions. Its callers repeat that refusal for a while.
BacklogScope = Literal["user", "everyone"]


class ErrorDetail(msgspec.Struct, frozen=True, omit_defaults=True):
    """The serialized form of a `QleaseError`."""

    code: str
    message: str
    retry_after_s: float | None = None
    resource: Resource | None = None
    is_state_dependent: bool = False
    backlog_scope: BacklogScope | None = None


class QleaseError(Exception):
    """Base class of every error that qlease reports to its user."""

    code = "internal"
    http_status = 500
    exit_status = 1
    # Whether a refusal rests on load or measurements, so that another copy of the request may be accepted.
    is_state_dependent = False
    backlog_scope: BacklogScope | None = None

    def __init__(self, message: str, retry_after_s: float | None = None, resource: Resource | None = None) -> None:
        super().__init__(message)
        self.message = message
        self.retry_after_s = retry_after_s
        self.resource = resource

    def to_detail(self) -> ErrorDetail:
        return ErrorDetail(
            self.code, self.message, self.retry_after_s, self.resource, self.is_state_dependent, self.backlog_scope
        )


class InvalidInputError(QleaseError, ValueError):
    """A circuit, file, option or request is malformed or unsupported."""

    code = "invalid_input"
    http_status = 400
    exit_status = 2


class LimitExceededError(InvalidInputError):
    """An input is larger than a documented limit."""

    code = "limit_exceeded"
    http_status = 413


class ProgramRefusedError(QleaseError):
    """The program is valid but was not accepted. `retry_after_s` is set when a later attempt may succeed."""

    code = "infeasible"
    http_status = 422
    exit_status = 3


class OverloadedError(ProgramRefusedError):
    """`resource` is exhausted for now. Nothing was accepted."""

    code = "overloaded"
    http_status = 429


class AuthenticationError(QleaseError):
    """The token is missing, unknown or revoked."""

    code = "unauthenticated"
    http_status = 401


class PermissionDeniedError(QleaseError):
    """The request needs the admin role."""

    code = "permission_denied"
    http_status = 403


class NotFoundError(QleaseError):
    """The program or user does not exist, or belongs to another user."""

    code = "not_found"
    http_status = 404


class ConflictError(QleaseError):
    """The request contradicts stored state, such as a user name that is taken."""

    code = "conflict"
    http_status = 409


class UnavailableError(QleaseError):
    """The outcome is unknown. The request can be retried with the same idempotency key."""

    code = "unavailable"
    http_status = 503
    # The client sets this for a submission.
    idempotency_key: str | None = None


class StaleCredentialsError(UnavailableError):
    """The caller's token or role changed after a gateway checked it. This copy of the request changed nothing."""

    code = "stale_credentials"


class SupersededError(UnavailableError):
    """Another change of the same subject committed after this one began. This copy of the request changed nothing."""

    code = "superseded"


class ProgramMovedError(QleaseError):
    """The shard has given the request's ID to a later owner, and will never store it. Gateways handle this error."""

    code = "moved"


class ArchiveDamagedError(QleaseError):
    """An object of the archive is missing, or fails its checksum."""

    code = "archive_damaged"


def _list_subclasses(base: type[QleaseError]) -> list[type[QleaseError]]:
    return [base, *(error for child in base.__subclasses__() for error in _list_subclasses(child))]


_ERRORS_BY_CODE = {error.code: error for error in _list_subclasses(QleaseError)}


def build_error(detail: ErrorDetail) -> QleaseError:
    """Return the exception that `detail` serializes."""
    error = _ERRORS_BY_CODE.get(detail.code, QleaseError)(detail.message, detail.retry_after_s, detail.resource)
    error.is_state_dependent, error.backlog_scope = detail.is_state_dependent, detail.backlog_scope
    return error
