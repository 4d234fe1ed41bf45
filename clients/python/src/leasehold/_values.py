"""Converts between Python values and the native library's value trees."""

import dataclasses
import math
from collections.abc import Iterable, Mapping
from ctypes import string_at
from typing import Any, TypeAlias, TypeVar

from . import _native as native

Fields: TypeAlias = dict[str, Any]
"""A map of the native library, with the names that docs/reference/c-sdk.md lists."""

Data: TypeAlias = bytes | bytearray | memoryview | str
"""Text is stored as UTF-8."""

T = TypeVar("T")

# `LeaseholdValueKind`.
_NULL, _BOOLEAN, _INTEGER, _AMOUNT, _TEXT, _BYTES, _LIST, _MAP = range(8)


def encode_data(data: Data) -> bytes:
    if type(data) is bytes:
        return data
    # `bytes(5)` would accept an integer, as a length.
    return data.encode() if isinstance(data, str) else memoryview(data).tobytes()


def read_value(value: int | None) -> Any:
    kind = native.get_kind(value)
    if kind == _NULL:
        return None
    if kind <= _AMOUNT:
        integer = native.get_integer(value)
        return bool(integer) if kind == _BOOLEAN else integer
    length = native.get_length(value)
    if kind <= _BYTES:
        data = string_at(native.get_bytes(value), length)
        return data.decode() if kind == _TEXT else data
    items = [read_value(native.get_item(value, index)) for index in range(length)]
    if kind == _LIST:
        return items
    return {native.get_field_name(value, index).decode(): item for index, item in enumerate(items)}


def consume_value(value: int) -> Any:
    """Reads and frees a tree that the caller owns."""
    try:
        return read_value(value)
    finally:
        native.free_value(value)


def order_items(items: Iterable[T]) -> Iterable[T]:
    """A set's order differs between processes, and a repeated request must equal the first."""
    return sorted(items, key=str) if isinstance(items, set | frozenset) else items


def create_dataclass(cls: type[T], fields: Fields, **overrides: object) -> T:
    """Takes each field of `cls` from `overrides`, or else from `fields`."""
    values = fields | overrides
    return cls(**{field.name: values[field.name] for field in dataclasses.fields(cls)})  # type: ignore[arg-type]


def convert_duration(name: str, seconds: float, units_per_s: int) -> int:
    """Rounds up, so that a short duration does not become 0."""
    if not isinstance(seconds, int | float):
        raise TypeError(f"{name} must be a number of seconds, not {type(seconds).__name__}")
    if not 0 <= seconds * units_per_s < 2**64:
        raise ValueError(f"{name} must be a finite, non-negative duration, not {seconds}")
    # 0.007 * 1000 is slightly above 7.
    return math.ceil(round(seconds * units_per_s, 6))


def create_value(value: object, name: str = "the input") -> Any:
    """Returns a tree that the caller owns. A field `NAME_s` becomes `NAME_ms`."""
    if value is None:
        return None
    if isinstance(value, bool):
        return native.create_boolean(value)
    if isinstance(value, int):
        # ctypes would truncate it.
        if not 0 <= value < 2**64:
            raise ValueError(f"{name} must be from 0 to 2**64 - 1, not {value}")
        return native.create_integer(value)
    if isinstance(value, str | bytes | bytearray | memoryview):
        data = encode_data(value)
        create = native.create_text if isinstance(value, str) else native.create_bytes
        return create(data, len(data))
    if dataclasses.is_dataclass(value):
        value = {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
    if not isinstance(value, Iterable):
        raise TypeError(f"{name} cannot be of type {type(value).__name__}")
    container = native.create_map() if isinstance(value, Mapping) else native.create_list()
    try:
        if isinstance(value, Mapping):
            _set_fields(container, value)
        else:
            for item in order_items(value):
                native.append_item(container, create_value(item, name))
    except BaseException:
        native.free_value(container)
        raise
    return container


def _set_fields(container: int, fields: Mapping[str, Any]) -> None:
    for name, item in fields.items():
        if item is None:
            continue
        if name.endswith("_s"):
            name, item = f"{name[:-2]}_ms", convert_duration(name, item, 1000)
        native.set_field(container, name.encode(), create_value(item, name))
