"""The checks that a change passes where it commits: current credentials, and no refusal that it has not seen."""

from typing import Final

from qlease.ledger.state.records import ShardRecord
from qlease.model.errors import QleaseError, StaleCredentialsError, UnavailableError
from qlease.protocol import ledger_api

MAX_REFUSAL_COUNT: Final = 8192


def revoke_credentials(record: ShardRecord, command: ledger_api.RevokeCredentials) -> None:
    versions = record.min_credential_versions
    versions[command.user] = max(versions.get(command.user, 0), command.version)


def find_caller_error(record: ShardRecord, caller: ledger_api.Caller | None) -> QleaseError | None:
    versions = record.min_credential_versions
    if caller and caller.credential_version < max(versions.get(caller.name, 0), versions.get(ledger_api.ALL_USERS, 0)):
        return StaleCredentialsError(f"the token or the role of user {caller.name} changed after the request arrived")
    return None


def record_refusal(record: ShardRecord, program_id: str) -> QleaseError | None:
    """Give `program_id` a refusal with a later time than every other one, and forget those that have expired."""
    refusals, oldest_us = record.refusals, record.time_us - round(ledger_api.REFUSAL_LIFETIME_S * 1e6)
    time_us = max(record.time_us, next(reversed(refusals.values()), 0) + 1)
    while refusals and next(iter(refusals.values())) < oldest_us:
        del refusals[next(iter(refusals))]
    if refusals.pop(program_id, None) is None and len(refusals) >= MAX_REFUSAL_COUNT:
        return UnavailableError(f"the shard already holds {MAX_REFUSAL_COUNT} refusals", retry_after_s=1.0)
    refusals[program_id] = time_us
    return None


def find_refusal_error(record: ShardRecord, program_id: str, seen_refusal_us: int) -> QleaseError | None:
    if record.refusals.get(program_id, seen_refusal_us) != seen_refusal_us:
        return UnavailableError(f"program {program_id} was refused after this request arrived; send it again")
    return None
