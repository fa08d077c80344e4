"""Decides whether a shard's leader may change a bundle, and keeps the row `Lineage`. `registry` explains the terms."""

import contextlib
from collections.abc import AsyncIterator, Callable
from functools import partial
from typing import Final, TypeVar

from msgspec.structs import replace

from qlease.ledger.archive import bundles, periods, registry
from qlease.ledger.archive.bundles import Bundle
from qlease.ledger.archive.periods import Lineage, Origin, PeriodRows
from qlease.ledger.archive.registry import Claim, Heartbeat, Instance, Registry, build_heartbeat_key, get_creator
from qlease.ledger.archive.uploads import StoreAccess
from qlease.ledger.state.commands import UpdateArchive, encode_command
from qlease.ledger.state.machine import LedgerState
from qlease.model.errors import ArchiveDamagedError, ConflictError, QleaseError
from qlease.protocol.archive import TAKE_OVER_COMMAND
from qlease.storage.object_store import ObjectStore

# A store without an identity is searched for the manifests of this many bundles.
_MAX_PROOF_BUNDLES: Final = 8

T = TypeVar("T")


class Ownership:
    """`lineage` includes every change that this term has proposed, so its tasks may change it concurrently.

    `begin_copy` returns a new instance, for a log that may share its present one with another log.
    """

    def __init__(
        self,
        access: StoreAccess,
        state: LedgerState,
        rows: PeriodRows,
        instance: Instance,
        begin_copy: Callable[[], Instance],
    ) -> None:
        self.instance = instance
        self.take_over_count = 0
        self._access = access
        self._state = state
        self._rows = rows
        self._begin_copy = begin_copy
        self._lineage: Lineage | None = None

    @property
    def lineage(self) -> Lineage:
        if self._lineage is None:
            # Release 0.7.0 recorded no directory. One that is newer than any program may be a copy.
            times_us = [program.record.submitted_us for program in self._state.programs.values()]
            times_us += filter(None, [self._rows.find_oldest_submission_us()])
            is_copy = any(time_us < self.instance.directory_time_us for time_us in times_us)
            founder_id = None if self.instance.is_restored or is_copy else self.instance.id
            self._lineage = self._rows.find_lineage() or Lineage(self.instance.cluster_id, founder_id)
        return self._lineage

    @property
    def is_founder(self) -> bool:
        """Whether no other instance precedes this one."""
        return self.lineage.founder_id == self.instance.id and self.lineage.instance_ids in ([], [self.instance.id])

    def is_clone(self, url: str, found: Registry) -> bool:
        """Return whether another log has stored a heartbeat of this instance. Any thread may call this."""
        return found.has_unknown_heartbeat(build_heartbeat_key(self.instance.id, url), self.lineage.get_heartbeat(url))

    def change_lineage(self, **fields: object) -> UpdateArchive:
        """Return the command that stores `fields`. The caller must propose it in this step."""
        self._lineage = replace(self.lineage, **fields)
        return UpdateArchive([self._lineage.build_write()])

    async def register_instance(self) -> None:
        """A new instance recounts every period, because another one may have deleted programs since the copy."""
        if not (self.lineage.instance_ids or self.lineage.founder_id or self.instance.copy_time_us):
            # All copies of a deployment without `location.json` derive one ID, and would apply each other's deletions.
            self.instance = self._begin_copy()
        if self.lineage.instance_ids[-1:] != [self.instance.id]:
            earlier_ids = [item for item in self.lineage.instance_ids if item != self.instance.id]
            previous_id = earlier_ids[-1] if earlier_ids else self.instance.group
            last_submission = {} if self.is_founder else {previous_id: self._state.record.last_submitted_us}
            await self._commit_lineage(
                instance_ids=[*earlier_ids, self.instance.id],
                last_submissions_us=last_submission | self.lineage.last_submissions_us,
                recount_groups=self._list_groups(),
                copy_time_us=self.instance.copy_time_us,
                inherited_before_us=self._access.runner.replica.read_log_time() // 1000,
                unchecked_urls=self.lineage.urls if earlier_ids else [],
            )

    async def store_heartbeat(self, url: str) -> None:
        """The log advances only past a heartbeat that is stored, so it cannot overtake a clone without a trace."""
        found, instance = await self.load_registry(url), self.instance
        if self.lineage.founder_id == instance.id and instance.group not in found.claims:
            # A backup from before the archive names no instance, and finds the founder's deletions by this claim.
            claim_bundles = partial(self._claim_bundles, Origin(url, instance.group), is_forced=False)
            await self._access.call_store(url, claim_bundles)
        key = build_heartbeat_key(instance.id, url)
        stored, last = found.heartbeats.get(key, []), self.lineage.get_heartbeat(url)
        if last in stored or not last.number:
            last = Heartbeat(last.number + 1, self._access.runner.replica.environment.random.randbytes(8).hex())
        await self._commit_lineage(heartbeats=self.lineage.heartbeats | {url: last})
        await self._access.call_store(
            url, lambda store: registry.replace_heartbeats(store, instance.cluster_id, key, stored, last)
        )

    async def record_checked_url(self, url: str) -> None:
        """Record that the deletions of earlier instances at `url` are applied."""
        if url in self.lineage.unchecked_urls:
            await self._commit_lineage(unchecked_urls=[item for item in self.lineage.unchecked_urls if item != url])

    async def accept_store(self, url: str) -> None:
        """Give the store at `url` its identity."""
        put_identity = partial(registry.put_identity, cluster_id=self.instance.cluster_id)
        await self._access.call_store(url, put_identity)
        await self._add_url(url)

    async def is_url_known(self, url: str) -> bool:
        """Return whether `url` has had a store that may hold programs, which no other store must replace."""
        return url in self.lineage.urls or bool(await self._list_latest_bundles(url))

    async def load_registry(self, url: str) -> Registry:
        """Raise unless the store has its identity. A committed manifest proves that of a store of release 0.7.0."""
        cluster_id = self.instance.cluster_id
        found = await self._access.call_store(url, partial(registry.read_registry, cluster_id=cluster_id))
        if not found.has_identity:
            identify = partial(_identify_store, cluster_id, await self._list_latest_bundles(url))
            if not await self._access.call_store(url, identify):
                raise registry.build_identity_error(url, cluster_id)
        await self._add_url(url)
        if self.is_clone(url, found):
            self.instance = self._begin_copy()
            await self.register_instance()
            # The caller may have decided as the earlier instance.
            raise ConflictError(f"{url} shows that this cluster is a copy of another, which has run since the copy")
        return found

    async def check_ownership(self, url: str, prefix: str) -> tuple[bool, Registry]:
        """Return whether this instance owns the objects under `prefix`, and the store's registry."""
        origin, found, instance_id = Origin(url, get_creator(prefix)), await self.load_registry(url), self.instance.id
        is_unclaimed = prefix.startswith(f"{origin.creator}/") and origin.creator not in found.claims
        if is_unclaimed and self.lineage.founder_id == instance_id:
            found = await self._access.call_store(url, partial(self._claim_bundles, origin, is_forced=False))
        is_owner = found.get_owner(origin.creator) == instance_id
        await self._record_origin(origin, is_owner)
        return is_owner, found

    async def require_ownership(self, url: str, prefix: str) -> None:
        if not (await self.check_ownership(url, prefix))[0]:
            raise build_fenced_error(url)

    async def call_as_owner(self, url: str, prefix: str, job: Callable[[ObjectStore], T]) -> T:
        """Run `job` if the same store has just shown its identity, and that this instance owns `prefix`."""

        def check_and_run(store: ObjectStore) -> T:
            found = registry.read_identified_registry(store, url, self.instance.cluster_id)
            if self.is_clone(url, found) or found.get_owner(get_creator(prefix)) != self.instance.id:
                raise build_fenced_error(url)
            return job(store)

        return await self._access.call_store(url, check_and_run)

    async def take_over(self, present_url: str | None) -> None:
        """Claim all that the shard's rows point to. A store that fails does not keep the others from being claimed.

        An earlier instance gets a claim even without a bundle, by which another copy of it finds this one's deletions.
        """
        origins = set(self.lineage.foreign_origins)
        origins.update(Origin(url, get_creator(prefix)) for url, prefix in self._rows.list_job_prefixes())
        async for bundle in self.iterate_bundles():
            origins.add(Origin(bundle.url, get_creator(bundle.prefix)))
        errors = []
        for url in sorted({origin.url for origin in origins} | ({present_url} if present_url else set())):
            try:
                await self._claim_store(url, {origin.creator for origin in origins if origin.url == url}, present_url)
            except QleaseError as error:
                errors.append(error)
        # The earlier owner's last deletions may not have been followed yet.
        self.take_over_count += 1
        known_url = present_url if present_url in self.lineage.urls else None
        await self._commit_lineage(
            recount_groups=self._list_groups(),
            unchecked_urls=self._list_unchecked_urls(known_url),
            unsearched_urls=[known_url] if known_url else [],
        )
        if errors:
            raise errors[0]

    async def _claim_store(self, url: str, creators: set[str], present_url: str | None) -> None:
        """One call stores all claims, because the admin's request waits for each."""
        found, group = await self.load_registry(url), self.instance.group
        if url == present_url:
            creators |= {*found.list_owners(group), *self.lineage.instance_ids} - {self.instance.id}
        origins = [Origin(url, creator) for creator in sorted(creators)]
        registries = await self._access.call_store(
            url, lambda store: [self._claim_bundles(origin, store, is_forced=True) for origin in origins]
        )
        for origin, claimed in zip(origins, registries, strict=True):
            await self._record_origin(origin, claimed.get_owner(origin.creator) == self.instance.id)

    def _list_groups(self) -> list[int]:
        return list(range(-(-self._rows.get_summary().period_count // periods.PERIODS_PER_USER_ROW)))

    def _claim_bundles(self, origin: Origin, store: ObjectStore, is_forced: bool) -> Registry:
        """Unless `is_forced`, an existing claim stays the last."""
        read_registry = partial(registry.read_identified_registry, store, origin.url, self.instance.cluster_id)
        claims = (found := read_registry()).claims.get(origin.creator, [])
        if found.get_owner(origin.creator) == self.instance.id or (claims and not is_forced):
            return found
        number = max((claim.number for claim in claims), default=0) + is_forced
        registry.put_claim(store, self.instance.cluster_id, origin.creator, Claim(number, self.instance.id))
        return read_registry()

    async def _record_origin(self, origin: Origin, is_owner: bool) -> None:
        if (origin in self.lineage.foreign_origins) == is_owner:
            await self._commit_lineage(foreign_origins=sorted({origin} ^ {*self.lineage.foreign_origins}))

    async def _add_url(self, url: str) -> None:
        if url not in self.lineage.urls:
            await self._commit_lineage(urls=[*self.lineage.urls, url], unchecked_urls=self._list_unchecked_urls(url))

    def _list_unchecked_urls(self, added_url: str | None) -> list[str]:
        urls = self.lineage.unchecked_urls
        return urls if added_url is None or added_url in urls or self.is_founder else [*urls, added_url]

    async def _commit_lineage(self, **fields: object) -> None:
        await self._access.runner.commit(encode_command(self.change_lineage(**fields)))

    async def iterate_bundles(self) -> AsyncIterator[Bundle]:
        for number in reversed(range(self._rows.get_summary().period_count)):
            await self._access.runner.share_loop()
            for bundle in period.bundles if (period := self._rows.find_period(number)) else ():
                yield bundle

    async def _list_latest_bundles(self, url: str) -> list[Bundle]:
        found = []
        async for bundle in self.iterate_bundles():
            if bundle.url == url:
                found.append(bundle)
            if len(found) == _MAX_PROOF_BUNDLES:
                break
        return found


def _identify_store(cluster_id: str, committed_bundles: list[Bundle], store: ObjectStore) -> bool:
    """Store the identity if the manifest of one of `committed_bundles` is readable."""
    for bundle in committed_bundles:
        with contextlib.suppress(ArchiveDamagedError):
            bundles.read_manifest(store, bundle)
            registry.put_identity(store, cluster_id)
            return True
    return False


def build_fenced_error(url: str) -> ConflictError:
    return ConflictError(
        f"another cluster has taken over this one's objects at {url}, so this one no longer changes them; "
        f"if that cluster is gone, run `{TAKE_OVER_COMMAND}`"
    )
