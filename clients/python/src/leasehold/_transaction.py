"""Builds transactions in the encoding of `leasehold_submit`."""

import struct
from typing import Final, Self

from ._records import RecordTable
from ._values import Data, encode_data

# `LeaseholdOperationKind`.
_PATCH, _PUT, _DELETE, _ADD, _TRANSFER = range(5)
_EXPECT_VALUE, _EXPECT_VERSION, _EXPECT_ABSENT, _CREDIT, _RELEASE = range(5, 10)
_CALL: Final = 126

# The kind, the offset, the value's length and the key's length.
_HEADER: Final = struct.Struct("<BIII")


def _pack_integer(name: str, layout: str, value: int) -> bytes:
    try:
        return struct.pack(layout, value)
    except struct.error as error:
        raise ValueError(f"{name} cannot be {value!r}: {error}") from None


class Transaction:
    """Atomic operations and guards, for the ledger and for executors alike.

    Integers are unsigned, 64 bits wide and little-endian, and an absent record counts as 0.
    """

    __slots__ = ("_encoding",)

    def __init__(self) -> None:
        self._encoding = bytearray()

    def put(self, key: str, value: Data) -> Self:
        return self._append_operation(_PUT, key, encode_data(value))

    def patch(self, key: str, offset: int, data: Data) -> Self:
        """Overwrites bytes inside an existing record."""
        return self._append_operation(_PATCH, key, encode_data(data), offset)

    def delete(self, key: str) -> Self:
        return self._append_operation(_DELETE, key)

    def add(self, key: str, delta: int, *, offset: int = 0) -> Self:
        """Fails the transaction if the result is negative or overflows."""
        return self._append_operation(_ADD, key, _pack_integer("delta", "<q", delta), offset)

    def transfer(
        self,
        source: str,
        target: str,
        amount: int,
        *,
        source_offset: int = 0,
        target_offset: int = 0,
    ) -> Self:
        """Fails the transaction if `source` has less than `amount`."""
        value = _pack_integer("amount", "<Q", amount)
        value += _pack_integer("target_offset", "<I", target_offset) + target.encode()
        return self._append_operation(_TRANSFER, source, value, source_offset)

    def credit(self, source: str, target: str, amount: int) -> Self:
        """Moves `amount` to a record that may be locked or outside the delegation.

        The ledger holds the credit until `target` is free. On an executor, only the owner's finish
        may have one.
        """
        value = _pack_integer("amount", "<Q", amount) + target.encode()
        return self._append_operation(_CREDIT, source, value)

    def release(self, key: str) -> Self:
        """Takes `key` out of the delegation after the last operation. The commit unlocks it."""
        return self._append_operation(_RELEASE, key)

    def expect_value(self, key: str, value: Data) -> Self:
        return self._append_operation(_EXPECT_VALUE, key, encode_data(value))

    def expect_version(self, key: str, version: str) -> Self:
        return self._append_operation(_EXPECT_VERSION, key, version.encode())

    def expect_absent(self, key: str) -> Self:
        return self._append_operation(_EXPECT_ABSENT, key)

    def expect_unchanged(self, records: RecordTable) -> Self:
        """Guards every record by its version or its absence, or by its value after a rollback."""
        for key, value in records.items():
            if value is None:
                self.expect_absent(key)
            elif (version := records.get_version(key)) is not None:
                self.expect_version(key, version)
            else:
                self.expect_value(key, value)
        return self

    def _append_operation(self, kind: int, key: str, value: bytes = b"", offset: int = 0) -> Self:
        encoded_key = key.encode()
        if not 0 <= offset < 2**32:
            raise ValueError(f"offset must be from 0 to 2**32 - 1, not {offset}")
        header = _HEADER.pack(kind, offset, len(value), len(encoded_key))
        self._encoding += header + value + encoded_key
        return self


def encode_transaction(transaction: Transaction) -> bytes:
    if not isinstance(transaction, Transaction):
        raise TypeError(f"transaction must be a Transaction, not {type(transaction).__name__}")
    return bytes(transaction._encoding)


def create_program_call(data: Data) -> Transaction:
    return Transaction()._append_operation(_CALL, "", encode_data(data))
