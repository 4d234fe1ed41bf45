"""The outcomes of a handle's transactions."""

import asyncio
from dataclasses import dataclass, field

from ._errors import LeaseholdError
from ._native import NativeEvent


@dataclass(frozen=True, slots=True)
class Committed:
    """A checkpoint on the ledger that includes a transaction."""

    delegation: int
    sequence: int
    height: int


@dataclass(slots=True)
class _Entry:
    applied: "asyncio.Future[Applied] | None"
    """None once the transaction is applied."""
    reply: bytes | None = None
    outcome: Committed | LeaseholdError | None = None
    decided: asyncio.Event | None = None
    """Few callers wait for every commit, so the first one creates it."""

    def set_outcome(self, outcome: Committed | LeaseholdError) -> None:
        self.outcome = outcome
        if self.decided is not None:
            self.decided.set()


@dataclass(frozen=True, slots=True)
class Applied:
    """A transaction that the executor applied. A revert can still roll it back."""

    delegation: int
    sequence: int
    is_sequence_exact: bool
    """False if the acknowledgement was lost, so that `sequence` is only an upper bound."""
    reply: bytes | None
    """What the program replied to a call. None without a reply, or if the acknowledgement was lost."""
    _entry: _Entry = field(repr=False, compare=False)

    async def wait_until_committed(self) -> Committed:
        """Waits until the ledger has the transaction, or raises RolledBackError."""
        entry = self._entry
        while entry.outcome is None:
            entry.decided = entry.decided or asyncio.Event()
            await entry.decided.wait()
        if isinstance(entry.outcome, LeaseholdError):
            raise entry.outcome.with_traceback(None)
        return entry.outcome


class PendingTransactions:
    """The transactions of one handle that have no outcome yet."""

    def __init__(self) -> None:
        self._entries: dict[int, _Entry] = {}
        # Every transaction up to this number has its outcome.
        self._committed_number = 0

    def add_transaction(self, number: int, applied: asyncio.Future[Applied]) -> None:
        self._entries[number] = _Entry(applied)

    def set_reply(self, number: int, reply: bytes) -> None:
        if entry := self._entries.get(number):
            entry.reply = reply

    def mark_applied(self, event: NativeEvent) -> None:
        is_exact = event.is_sequence_exact
        for number in range(event.first, event.last + 1):
            entry = self._entries.get(number)
            if entry and entry.applied and not entry.applied.done():
                sequence = event.sequence - (event.last - number if is_exact else 0)
                applied = Applied(event.delegation, sequence, is_exact, entry.reply, entry)
                entry.applied.set_result(applied)
                entry.applied = None

    def mark_committed(self, event: NativeEvent) -> None:
        committed = Committed(event.delegation, event.sequence, event.height)
        for number in range(self._committed_number + 1, event.last + 1):
            if entry := self._entries.pop(number, None):
                entry.set_outcome(committed)
            self._committed_number = number

    def mark_failed(self, first: int, last: int, error: LeaseholdError) -> None:
        for number in range(first, last + 1):
            if entry := self._entries.pop(number, None):
                if entry.applied and not entry.applied.done():
                    entry.applied.set_exception(error)
                entry.set_outcome(error)

    def mark_all_failed(self, error: LeaseholdError) -> None:
        if self._entries:
            self.mark_failed(min(self._entries), max(self._entries), error)
