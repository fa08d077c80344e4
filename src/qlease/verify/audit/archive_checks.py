"""Reads the archive for the audit (P3), while a running cluster may replace its objects."""

from collections.abc import Callable, Sequence

from qlease.ledger.archive import bundles
from qlease.ledger.archive.bundles import Bundle
from qlease.ledger.archive.reader import StoreOpener
from qlease.model.errors import ArchiveDamagedError, NotFoundError, UnavailableError
from qlease.storage.object_store import StoreUnavailableError


def find_lasting_damage(read: Callable[[], object], sources: Sequence[Bundle], open_store: StoreOpener) -> str | None:
    """Call `read` until it succeeds, or return the message of an error during which no object of `sources` changed.

    A deletion replaces objects, and a bundle has a limited number of programs to delete.
    """
    names = None
    while True:
        try:
            read()
            return None
        except StoreUnavailableError:
            raise
        except UnavailableError:
            # The reader has switched to a later generation.
            continue
        except (ArchiveDamagedError, NotFoundError) as error:
            earlier_names, names = names, [set(open_store(item.url).list_objects(item.prefix)) for item in sources]
            if names == earlier_names:
                return error.message


def check_bundle(bundle: Bundle, open_store: StoreOpener) -> list[str]:
    """Read every object of `bundle` in full, and return a message for each that is missing or fails its checksum."""
    store, intact_names = open_store(bundle.url), set[str]()
    errors: list[ArchiveDamagedError] = []

    def read_objects() -> None:
        errors.clear()
        for pack in bundles.read_manifest(store, bundle).packs:
            try:
                if pack.name not in intact_names:
                    bundles.read_object(store, bundle.prefix, pack.name)
                    intact_names.add(pack.name)
            except ArchiveDamagedError as error:
                errors.append(error)
        if errors:
            raise errors[0]

    message = find_lasting_damage(read_objects, [bundle], open_store)
    return [] if message is None else [error.message for error in errors] or [message]
