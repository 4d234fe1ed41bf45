"""Records on the ledger, and the states of delegations."""

import struct
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import Final, Literal

from ._values import Fields, create_dataclass

# The index and the length that precede each value of a packed update.
_CHANGE_HEADER: Final = struct.Struct("<Hi")
# Estimates the memory of a key or a value, without its contents.
_OBJECT_BYTES: Final = 64


class RecordTable(Mapping[str, bytes | None]):
    """An immutable mapping from keys to values. An absent record has the value None.

    Of the keys under a delegation's prefixes, iteration and `in` find only those of present records.
    """

    __slots__ = ("_indexes", "_keys", "_prefixes", "_values", "_versions")

    def __init__(self, fields: Fields) -> None:
        self._set_keys(fields["keys"])
        self._prefixes: tuple[str, ...] = tuple(fields.get("prefixes", ()))
        self._values: list[bytes | None] = fields["values"]
        # A ledger checkpoint has no versions.
        self._versions: list[str | None] = fields["versions"] or [None] * len(self._keys)

    def _set_keys(self, keys: list[str]) -> None:
        self._keys = keys
        self._indexes = {key: index for index, key in enumerate(keys)}

    def _is_absent_under_prefix(self, key: str) -> bool:
        return key not in self._indexes and key.startswith(self._prefixes)

    def __getitem__(self, key: str) -> bytes | None:
        return None if self._is_absent_under_prefix(key) else self._values[self._indexes[key]]

    def __contains__(self, key: object) -> bool:
        return key in self._indexes

    def __iter__(self) -> Iterator[str]:
        return iter(self._keys)

    def __len__(self) -> int:
        return len(self._keys)

    def __repr__(self) -> str:
        return f"<{type(self).__name__} {dict(self)}>"

    def get_text(self, key: str) -> str | None:
        value = self[key]
        return None if value is None else value.decode(errors="replace")

    def get_integer(self, key: str, offset: int = 0) -> int:
        """Returns the unsigned 64-bit integer at `offset`, or 0 for an absent record."""
        value = self[key]
        if value is None:
            return 0
        if not 0 <= offset <= len(value) - 8:
            raise ValueError(f"{key!r} has {len(value)} bytes, and no integer at offset {offset}")
        return int.from_bytes(value[offset : offset + 8], "little")

    def get_version(self, key: str) -> str | None:
        return None if self._is_absent_under_prefix(key) else self._versions[self._indexes[key]]


@dataclass(frozen=True, slots=True)
class CreditHold:
    """Why the ledger holds a record's credit."""

    reason: Literal["locked", "resumable", "joining", "too_short", "overflow", "queued"]
    delegation: int | None
    """The delegation that the credit waits for, with the first three reasons."""
    until_height: int | None
    """The height at which that one times out (locked) or is abandoned (resumable)."""


class Records(RecordTable):
    """Ledger records at one height."""

    __slots__ = ("_columns", "height")

    def __init__(self, fields: Fields) -> None:
        super().__init__(fields)
        self.height: int = fields["height"]
        self._columns = fields

    def get_delegation(self, key: str) -> int | None:
        """Returns the number of the active delegation that locks `key`."""
        lock = self._columns["delegations"][self._indexes[key]]
        return None if lock is None else int(lock["number"])

    def is_private(self, key: str) -> bool:
        """Returns whether the ledger withheld the record from this client. Its value is then None."""
        return bool(self._columns["private"][self._indexes[key]])

    def get_integer(self, key: str, offset: int = 0) -> int:
        """Raises ValueError for a private record, which is not known to be 0."""
        if self.is_private(key):
            raise ValueError(f"{key!r} is private")
        return super().get_integer(key, offset)

    def get_held_credit(self, key: str) -> int:
        """Returns the sum of the credits that the ledger holds for `key`."""
        index = self._indexes[key]
        excess = int.from_bytes(self._columns["held_credit_excesses"][index] or b"", "little")
        return int(self._columns["held_credits"][index]) + excess

    def get_credit_hold(self, key: str) -> CreditHold | None:
        hold = self._columns["credit_holds"][self._indexes[key]]
        return None if hold is None else create_dataclass(CreditHold, hold)


class State(RecordTable):
    """All records of a delegation at one sequence."""

    __slots__ = ("delegation", "sequence")

    def __init__(self, fields: Fields) -> None:
        super().__init__(fields)
        self.delegation: int = fields["delegation"]
        self.sequence: int = fields["sequence"]


def apply_update(previous: State, update: Fields) -> tuple[State, list[str]]:
    """Returns the state after the notice `update`, and the keys that it changed."""
    state = State.__new__(State)
    state.delegation, state.sequence = previous.delegation, update["sequence"]
    state._prefixes = previous._prefixes
    if update["keys"] is None:
        state._keys, state._indexes = previous._keys, previous._indexes
        values, versions = previous._values.copy(), previous._versions.copy()
    else:
        state._set_keys(update["keys"])
        indexes = [previous._indexes.get(key) for key in state._keys]
        values = [None if index is None else previous._values[index] for index in indexes]
        versions = [None if index is None else previous._versions[index] for index in indexes]
    state._values, state._versions = values, versions

    changes, version, keys = update["changes"], update["version"], state._keys
    unpack_header, header_bytes = _CHANGE_HEADER.unpack_from, _CHANGE_HEADER.size
    written_keys = []
    offset, end = 0, len(changes)
    while offset < end:
        index, length = unpack_header(changes, offset)
        offset += header_bytes
        if length < 0:
            values[index] = versions[index] = None
        else:
            values[index], versions[index] = changes[offset : offset + length], version
            offset += length
        written_keys.append(keys[index])
    return state, written_keys if update["keys"] is None else update["changed_keys"]


def count_state_bytes(state: State) -> int:
    """Estimates the memory that `state` retains if it shares nothing."""
    contents = sum(map(len, state._keys)) + sum(map(len, filter(None, state._values)))
    return contents + 2 * _OBJECT_BYTES * len(state)


def count_update_bytes(state: State, changed_keys: list[str], update: Fields) -> int:
    """Estimates the memory that `state` does not share with the state before `update`."""
    new_key_bytes = sum(_OBJECT_BYTES + len(key) for key in update["keys"] or ())
    value_bytes = len(update["changes"]) + _OBJECT_BYTES * len(changed_keys)
    return 16 * len(state) + new_key_bytes + value_bytes
