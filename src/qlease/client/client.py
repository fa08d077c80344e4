"""The Python client of a qlease cluster."""

import hashlib
import re
import secrets
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, TypedDict, TypeVar, Unpack
from urllib.parse import quote

import msgspec

from qlease.client.handles import Runner, Status
from qlease.client.http import protocol
from qlease.client.http.connection import Connection
from qlease.client.http.failover import AdmissionBackoff
from qlease.client.job import Batch, Job, get_batch_path, get_program_path
from qlease.client.sources import CircuitInput
from qlease.client.submissions import BatchInput, Bindings, SubmissionOptions, build_batch_submission, build_submission
from qlease.model.batch import BatchStatus
from qlease.model.errors import ConflictError, InvalidInputError, OverloadedError, UnavailableError
from qlease.model.program import ProgramStatus, Submission
from qlease.model.testbed import TestbedSpec
from qlease.protocol.archive import ArchiveReport
from qlease.protocol.catalog_api import User
from qlease.protocol.estimates import Estimate
from qlease.protocol.storage_usage import UserStorage
from qlease.protocol.tokens import MIN_SECRET_KEY_LENGTH

if TYPE_CHECKING:
    from qlease.client.records.record import Configuration

T = TypeVar("T")

# A new key may select a shard that is reachable.
_MAX_KEY_CHANGE_COUNT = 32
_GENERATED_KEY = re.compile(r"qlease-[0-9a-f]{32}")
_PAGE_SIZE = 500


class UserOptions(TypedDict, total=False):
    """`weight` is the user's fair share. A `max_active_programs` or `max_stored_mib` of None removes that quota."""

    role: Literal["admin", "user"]
    weight: float
    max_active_programs: int | None
    max_stored_mib: int | None


class SourceEstimate(Estimate, frozen=True):
    operation_count: int


class ProgramEstimate(Estimate, frozen=True):
    """What a program would need and how long it would take under the present load.

    `partition` is where the circuit's qubits start. If it is rewritten, `as_written` estimates it without that.
    """

    operation_count: int
    shots: int
    sampling_note: str | None
    partition: tuple[int, ...]
    as_written: SourceEstimate | None = None
    executions: int = 1


class ProgramList(list[ProgramStatus]):
    """`missing_shards` are the shards whose programs a partial listing lacks."""

    missing_shards: tuple[int, ...] = ()


class VersionedTestbed(msgspec.Struct, frozen=True):
    version: int
    testbed: TestbedSpec


class _ProgramPage(msgspec.Struct):
    programs: list[ProgramStatus]
    missing_shards: list[int] = []


class _StoragePage(msgspec.Struct):
    users: list[UserStorage]


class _UserPage(msgspec.Struct):
    users: list[User]


class _IssuedToken(msgspec.Struct):
    token: str


class Client(Runner):
    """A thread-safe client that fails over between a cluster's gateways.

    `url` is one URL, several separated by commas, or a list; the client learns the other gateways from the first
    that answers. `url`, `token` and `ca_file` default to `QLEASE_URL`, `QLEASE_TOKEN` and `QLEASE_CA_FILE`.
    A request moves to the next gateway after `attempt_timeout_s`, and raises `UnavailableError` after
    `retry_timeout_s`: by default 60 s, or 360 s while a running gateway is compiling. URLs that have never answered
    are more probably wrong than failing over, so they are retried only for `first_contact_timeout_s`.
    A forked process may go on using the client; it opens its own connections.
    """

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        token: str | None = None,
        *,
        ca_file: str | Path | None = None,
        attempt_timeout_s: float = 3.0,
        retry_timeout_s: float | None = None,
        first_contact_timeout_s: float = 2.0,
    ) -> None:
        self.token = protocol.resolve_token(token)
        self.ca_file = ca_file
        self._connection = Connection(
            protocol.parse_urls(url), self.token, ca_file, attempt_timeout_s, retry_timeout_s, first_contact_timeout_s
        )

    def close(self) -> None:
        """Close the connections. Submitted programs continue."""
        self._connection.close()

    @property
    def urls(self) -> list[str]:
        """The gateways that the client knows."""
        return list(self._connection.urls)

    def submit(
        self,
        circuit: "CircuitInput | Submission",
        *,
        idempotency_key: str | None = None,
        admission_timeout_s: float = 0.0,
        **options: Unpack[SubmissionOptions],
    ) -> Job:
        """Submit a `QuantumCircuit`, a `stim.Circuit`, a path or source text, and return once it is replicated.

        Retries share one idempotency key, so the program runs once. Pass `idempotency_key` to extend that to later
        calls. A refusal raises `ProgramRefusedError`; one for overload is first retried with backoff for up to
        `admission_timeout_s`, which may be `math.inf`. Without `seed`, the user and the key determine it. The
        `idempotency_key` attribute of an `UnavailableError` repeats the same submission.
        """
        submission = build_submission(circuit, **options)
        return self._send_program(submission, AdmissionBackoff(admission_timeout_s), idempotency_key)

    def submit_batch(
        self,
        circuit: "BatchInput",
        bindings: Bindings | None = None,
        *,
        idempotency_key: str | None = None,
        admission_timeout_s: float = 0.0,
        **options: Unpack[SubmissionOptions],
    ) -> Batch:
        """Like `submit`, for a circuit that is compiled once and runs at every point of `bindings`.

        `bindings` maps each OpenQASM 3 `input` or Qiskit `Parameter` to its values, or is a CSV or JSON file of them.
        For a `QuantumCircuit` it may also be one row per point, in the order of `circuit.parameters`.
        Without `bindings`, `circuit` is a list of up to 128 different circuits, each of which is one point.
        """
        submission = build_batch_submission(circuit, bindings, **options)
        return self._send_batch(submission, AdmissionBackoff(admission_timeout_s), idempotency_key)

    def send_submission(self, submission: Submission, admission: AdmissionBackoff, is_batch: bool) -> Job | Batch:
        """Submit a program or a batch, and retry overload for as long as `admission` allows."""
        return (self._send_batch if is_batch else self._send_program)(submission, admission, None)

    def _send_program(self, submission: Submission, admission: AdmissionBackoff, key: str | None) -> Job:
        sent, status = self._post_submission("/v1/programs", submission, ProgramStatus, admission, key)
        return Job(self._connection, status, sent)

    def _send_batch(self, submission: Submission, admission: AdmissionBackoff, key: str | None) -> Batch:
        sent, status = self._post_submission("/v1/batches", submission, BatchStatus, admission, key)
        return Batch(self._connection, status, sent)

    def _post_submission(
        self,
        path: str,
        submission: Submission,
        status_type: type[Status],
        admission: AdmissionBackoff,
        given_key: str | None,
    ) -> tuple[Submission, Status]:
        """Return the body as it was sent, and the response."""
        key, is_new_key, key_change_count = _resolve_idempotency_key(given_key), given_key is None, 0
        needs_seed = submission.seed is None
        while True:
            try:
                # A record names its seed, and every call with one key must send the same body.
                body = msgspec.structs.replace(submission, seed=self._derive_seed(key)) if needs_seed else submission
                return body, self._connection.call(
                    "POST",
                    path,
                    status_type,
                    body=body,
                    idempotency_key=key,
                    is_new_key=is_new_key,
                    admission=admission,
                )
            except OverloadedError as error:
                if is_new_key and error.resource == "shard" and key_change_count < _MAX_KEY_CHANGE_COUNT:
                    key, key_change_count = _resolve_idempotency_key(None), key_change_count + 1
                elif not admission.wait_for_retry(error):
                    raise
            except ConflictError:
                # The key's program has no seed if it came through HTTP, or from a client before 0.6.0.
                if is_new_key or not needs_seed:
                    raise
                needs_seed = False
            except UnavailableError as error:
                hint = f"; retry with Idempotency-Key {key}"
                failure = UnavailableError(error.message.replace(hint, "") + hint, error.retry_after_s, error.resource)
                failure.idempotency_key = key
                raise failure from None

    def _derive_seed(self, idempotency_key: str) -> int:
        """Stored digests of submissions include this value, so it must not change between releases."""
        # Two users may choose the same key, and their shots must be independent. A generated key is unique.
        if not _GENERATED_KEY.fullmatch(idempotency_key):
            idempotency_key = f"{self.get_current_user().name}\n{idempotency_key}"
        return int.from_bytes(hashlib.sha256(idempotency_key.encode()).digest()[:6])

    def estimate(self, circuit: "CircuitInput | Submission", **options: Unpack[SubmissionOptions]) -> ProgramEstimate:
        """Compile and place a circuit under the present load, without running it."""
        submission = build_submission(circuit, **options)
        return self._connection.call("POST", "/v1/estimates", ProgramEstimate, body=submission)

    def get_job(self, program_id: str) -> Job:
        """Return the handle of a program that was submitted earlier."""
        return Job(self._connection, self._connection.call("GET", get_program_path(program_id), ProgramStatus))

    def get_batch(self, batch_id: str) -> Batch:
        """Return the handle of a batch that was submitted earlier."""
        return Batch(self._connection, self._connection.call("GET", get_batch_path(batch_id), BatchStatus))

    def list_programs(
        self, limit: int = 100, *, before: float | None = None, unfinished: bool = False, partial: bool = False
    ) -> ProgramList:
        """Return up to `limit` programs submitted before `before` (Unix seconds), newest first and without counts.

        A shard that is down raises `UnavailableError`. With `partial`, the result names it in `missing_shards`.
        """
        programs = ProgramList()
        while len(programs) < limit:
            page_size = min(limit - len(programs), _PAGE_SIZE)
            query = {
                "limit": page_size,
                "before": programs[-1].submitted_at if programs else before,
                "unfinished": unfinished or None,
                "partial": partial or None,
            }
            page = self._connection.call("GET", "/v1/programs", _ProgramPage, query=query)
            programs += page.programs
            programs.missing_shards = tuple(sorted({*programs.missing_shards, *page.missing_shards}))
            if len(page.programs) < page_size:
                break
        return programs

    def get_testbed(self) -> TestbedSpec:
        """Return the cluster's present testbed."""
        return self._connection.call("GET", "/v1/testbed", TestbedSpec)

    def get_configuration(self) -> "Configuration":
        """Return the cluster's version, testbed and settings."""
        from qlease.client.records.record import Configuration

        return self._connection.call("GET", "/v1/configuration", Configuration)

    def get_testbed_version(self, version: int | None = None) -> VersionedTestbed:
        """Return the testbed that a program's `testbed_version` names, or by default the latest."""
        return self._connection.call(
            "GET", f"/v1/testbeds/{'latest' if version is None else version}", VersionedTestbed
        )

    def update_testbed(self, testbed: TestbedSpec) -> VersionedTestbed:
        """Make `testbed` the next version, unless it is the present one, and return once new programs use it."""
        return self._send_change("PUT", "/v1/testbed", VersionedTestbed, testbed)

    def get_cluster_status(self) -> dict[str, Any]:
        """Return the body of `GET /v1/cluster`."""
        return self._connection.call("GET", "/v1/cluster", dict)

    def get_current_user(self) -> User:
        """Return the token's user."""
        return self._connection.call("GET", "/v1/me", User)

    def create_user(self, name: str, **options: Unpack[UserOptions]) -> str:
        """Create a user and return their token, which cannot be read again. Needs the admin role."""
        return self._send_change("POST", "/v1/users", _IssuedToken, {"name": name, **options}).token

    def list_users(self) -> list[User]:
        """Return every user. Needs the admin role."""
        return self._connection.call("GET", "/v1/users", _UserPage).users

    def update_user(self, name: str, **options: Unpack[UserOptions]) -> User:
        """Change the given fields of a user. Needs the admin role."""
        return self._send_change("PATCH", _get_user_path(name), User, options)

    def rotate_token(self, name: str, *, idempotency_key: str | None = None) -> str:
        """Replace a user's token and return the new one.

        An `UnavailableError` names the `idempotency_key` with which the same caller gets that token later, even if the
        caller's own was replaced.
        """
        key = _resolve_idempotency_key(idempotency_key)
        if len(key) < MIN_SECRET_KEY_LENGTH:
            raise InvalidInputError(f"idempotency_key needs {MIN_SECRET_KEY_LENGTH} characters, not {len(key)}")
        path, is_new_key = f"{_get_user_path(name)}/token", idempotency_key is None
        try:
            return self._connection.call("POST", path, _IssuedToken, idempotency_key=key, is_new_key=is_new_key).token
        except UnavailableError as error:
            hint = f"the token may have been replaced, so repeat the rotation with idempotency key {key}"
            raise UnavailableError(f"{error.message}; {hint}", error.retry_after_s) from None

    def revoke_token(self, name: str) -> None:
        """Invalidate a user's token. Their programs stay."""
        key = _resolve_idempotency_key(None)
        self._connection.send("DELETE", f"{_get_user_path(name)}/token", idempotency_key=key, is_new_key=True)

    def drain_processor(self, processor: int, *, drained: bool = True) -> None:
        """Take a processor out of service, or return it with `drained=False`. Needs the admin role."""
        self._send_change("POST", "/v1/drain", dict, {"processor": processor, "drained": drained})

    def drain_link(self, link: tuple[int, int], *, drained: bool = True) -> None:
        """Take a link out of service, or return it with `drained=False`. Needs the admin role."""
        self._send_change("POST", "/v1/drain", dict, {"link": link, "drained": drained})

    def get_retention(self) -> dict[str, float | None]:
        """Return the body of `GET /v1/retention`."""
        return self._connection.call("GET", "/v1/retention", dict)

    def set_retention(self, retention_s: float | None) -> None:
        """Delete finished programs `retention_s` after their submission; None keeps them. Needs the admin role."""
        self._send_change("PUT", "/v1/retention", dict, {"retention_s": retention_s})

    def list_storage(self) -> list[UserStorage]:
        """Return what the caller's programs store, and the quota. An admin gets every user's."""
        return self._connection.call("GET", "/v1/storage", _StoragePage).users

    def get_archive(self) -> ArchiveReport:
        """Return the body of `GET /v1/archive`. Needs the admin role."""
        return self._connection.call("GET", "/v1/archive", ArchiveReport)

    def set_archive(self, url: str | None, *, after_s: float | None = None) -> ArchiveReport:
        """Move finished programs to `url`, `after_s` after their submission, or none. Needs the admin role."""
        body = {"url": url} if after_s is None else {"url": url, "after_s": after_s}
        return self._send_change("PUT", "/v1/archive", ArchiveReport, body)

    def take_over_archive(self) -> ArchiveReport:
        """Let a restored or copied cluster erase inherited programs, and stop their owner. Needs the admin role."""
        return self._connection.call("POST", "/v1/archive/take-over", ArchiveReport)

    def _send_change(self, method: str, path: str, response_type: type[T], body: object) -> T:
        """All attempts share a key, so each gets the outcome of the first and none undoes a later change."""
        key = _resolve_idempotency_key(None)
        return self._connection.call(method, path, response_type, body=body, idempotency_key=key, is_new_key=True)


def _resolve_idempotency_key(key: str | None) -> str:
    if key is None:
        return f"qlease-{secrets.token_hex(16)}"
    if not (key and key == key.strip() and key.isascii() and key.isprintable()):
        raise InvalidInputError(f"idempotency_key must be printable ASCII without surrounding spaces, not {key!r}")
    return key


def _get_user_path(name: str) -> str:
    return f"/v1/users/{quote(name, safe='')}"
