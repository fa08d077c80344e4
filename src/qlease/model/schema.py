"""Validation of user-written TOML and JSON documents against msgspec Structs."""

import difflib
import functools
import math
import tomllib
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, Final, TypeVar

import msgspec
from msgspec import inspect

from qlease.model.errors import InvalidInputError, LimitExceededError

Document = TypeVar("Document")

MAX_TOML_BYTES: Final = 4 << 20
# The ratio of `difflib` for "t1" and "t1_ms" is 0.57.
_MIN_KEY_SIMILARITY: Final = 0.55


_inspect_type: Callable[[type], inspect.Type] = functools.cache(inspect.type_info)


def check_keys(keys: Iterable[str], valid_keys: Iterable[str], location: str) -> None:
    """Raise `InvalidInputError` for the first unknown key, naming a similar valid key, or else all of them."""
    candidates = list(valid_keys)
    for key in keys:
        if key not in candidates:
            nearest = difflib.get_close_matches(key.lower()[:100], candidates, n=1, cutoff=_MIN_KEY_SIMILARITY)
            hint = f"the nearest valid key is {nearest[0]!r}" if nearest else f"valid keys: {', '.join(candidates)}"
            raise InvalidInputError(f"{location}: unknown key {key[:100]!r}; {hint}")


def convert_document(value: object, document_type: type[Document], location: str, strict: bool = True) -> Document:
    """Return parsed TOML or JSON as `document_type`. Unknown keys and non-finite numbers are errors at any depth.

    `location` starts every error message. Without `strict`, strings also convert to numbers and booleans.
    """
    _check_value(value, _inspect_type(document_type), location)
    try:
        return msgspec.convert(value, document_type, strict=strict)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"{location}: {str(error).replace('`$.', '`')}") from None


def read_toml(path: Path) -> dict[str, Any]:
    """Return the table in a UTF-8 TOML file, which may have a byte order mark and any line ending."""
    try:
        with path.open("rb") as file:
            data = file.read(MAX_TOML_BYTES + 1)
        if len(data) > MAX_TOML_BYTES:
            raise LimitExceededError(f"{path}: the file is larger than {MAX_TOML_BYTES >> 20} MiB")
        return tomllib.loads(data.decode("utf-8-sig").replace("\r\n", "\n").replace("\r", "\n"))
    except InvalidInputError:
        raise
    except OSError as error:
        raise InvalidInputError(f"cannot read {path}: {error.strerror}") from None
    except (ValueError, RecursionError) as error:
        raise InvalidInputError(f"{path}: not valid UTF-8 TOML: {error}") from None


def _check_value(value: object, expected: inspect.Type, location: str) -> None:
    if isinstance(value, float) and not math.isfinite(value):
        raise InvalidInputError(f"{location}: {value} is not a finite number")
    if isinstance(expected, inspect.LiteralType) and isinstance(value, str) and value not in expected.values:
        raise InvalidInputError(f"{location}: {value!r:.100} is not one of {', '.join(map(str, expected.values))}")
    if isinstance(expected, inspect.UnionType):
        for member in expected.types:
            _check_value(value, member, location)
    elif isinstance(value, dict) and isinstance(expected, inspect.StructType):
        field_types = {field.encode_name: field.type for field in expected.fields}
        check_keys(value, field_types, location)
        for key, item in value.items():
            _check_value(item, field_types[key], f"{location}: {key}")
    elif isinstance(value, list):
        for index, item in enumerate(value):
            _check_value(item, getattr(expected, "item_type", inspect.AnyType()), f"{location}[{index}]")
