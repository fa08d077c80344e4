"""Restores admin access for the owner of a data directory, whose cluster secret authenticates the requests."""

import secrets
from typing import Final

from qlease.catalog.state.administration import ADMIN_NAME
from qlease.cluster.config import AddressBook
from qlease.cluster.credentials import load_credentials, stage_admin_token
from qlease.cluster.handle import ClusterHandle
from qlease.cluster.queries import run_coroutine
from qlease.gateway.backend import Backend
from qlease.model.errors import UnavailableError
from qlease.protocol.catalog_api import Credentials, GetCredentials, SetToken, UpdateUser, User
from qlease.protocol.ledger_api import RevokeCredentials
from qlease.protocol.tokens import generate_token, hash_token
from qlease.runtime.runner import open_client

REQUEST_TIMEOUT_S: Final = 10.0


def reset_admin_token(cluster: ClusterHandle) -> None:
    """Give the user `admin` a new token and the admin role, and write `admin.token`. The cluster must run."""
    run_coroutine(_replace_token(cluster))


async def _replace_token(cluster: ClusterHandle) -> None:
    directory, token = cluster.directory, generate_token()
    addresses = AddressBook(directory.cluster_file)
    async with open_client(load_credentials(directory, cluster.config.use_tls), addresses.resolve_address) as client:
        backend = Backend(cluster.layout, client, REQUEST_TIMEOUT_S)
        # The token comes first, so that the holder of the earlier one never gains the role.
        with stage_admin_token(directory, token) as staged_path:
            try:
                await backend.call_catalog(
                    SetToken(ADMIN_NAME, hash_token(token), request_id=secrets.token_bytes()), User
                )
            except UnavailableError as error:
                raise UnavailableError(
                    f"{error.message}. The change may still commit; the valid token is then the one in {staged_path}, "
                    f"not that in {directory.admin_token_file}. Repeat this command"
                ) from None
        promotion = UpdateUser(User(ADMIN_NAME, "admin"), fields=("role",), request_id=secrets.token_bytes())
        await backend.call_catalog(promotion, User)
        try:
            version = (await backend.call_catalog(GetCredentials(), Credentials)).version
            await backend.revoke_credentials(RevokeCredentials(ADMIN_NAME, version))
        except UnavailableError as error:
            raise UnavailableError(
                f"{directory.admin_token_file} has the new token, but a shard may still accept requests that began "
                f"with the earlier one: {error.message}"
            ) from None
