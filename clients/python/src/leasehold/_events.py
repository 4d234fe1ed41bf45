"""The events of a handle, and their queue."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass
from typing import Final, Literal, TypeAlias

from ._errors import LeaseholdError
from ._records import State, count_state_bytes
from ._results import DelegationInfo

ConnectionState: TypeAlias = Literal[
    "connected", "reconnecting", "suspended", "recovering", "disconnected"
]

_MAX_EVENT_COUNT: Final = 4096
_MAX_EVENT_BYTES: Final = 64 << 20


@dataclass(frozen=True, slots=True)
class OpenedEvent:
    """The executor granted a channel: the first, on a successor, or after a lost connection."""

    state: State


@dataclass(frozen=True, slots=True)
class UpdateEvent:
    """A transaction of any writer, for a subscribed handle."""

    state: State
    changed_keys: Sequence[str]
    writer: int | None
    """The slot that submitted the transaction, or None for a tick or added keys."""


@dataclass(frozen=True, slots=True)
class UpdatesDroppedEvent:
    """Updates were left out. `Delegation.state` has them, or another such event follows once it does.

    Directly after an EndedEvent, only the ledger's records may have the last updates.
    """


@dataclass(frozen=True, slots=True)
class PresenceEvent:
    """Another slot has got or lost its holder. A slot's events alternate, and begin with a connect."""

    slot: int
    is_connected: bool


@dataclass(frozen=True, slots=True)
class MessageEvent:
    """It arrives at most once, in order with the updates."""

    writer: int | None
    """The sender's slot, or None for the program and for an owner without one."""
    payload: bytes


@dataclass(frozen=True, slots=True)
class ConnectionEvent:
    state: ConnectionState


@dataclass(frozen=True, slots=True)
class StandbyEvent:
    """A standby was attached or lost. Without one, a failure of the executor rolls back."""

    standby: str | None


@dataclass(frozen=True, slots=True)
class FailedOverEvent:
    """The standby has taken over, and nothing was rolled back. An OpenedEvent follows."""

    previous_executor: str
    executor: str


@dataclass(frozen=True, slots=True)
class RolledBackEvent:
    """The handle refuses transactions until `Delegation.acknowledge_rollback`."""

    state: State


@dataclass(frozen=True, slots=True)
class ReplayedEvent:
    """The lost transactions were submitted again, to this successor."""

    delegation: int


@dataclass(frozen=True, slots=True)
class EndedEvent:
    """The delegation ended. A successor may follow."""

    delegation: DelegationInfo


@dataclass(frozen=True, slots=True)
class ClosedEvent:
    """The last event. After a finish, the reason is an EndedError."""

    reason: LeaseholdError


Event: TypeAlias = (
    OpenedEvent
    | UpdateEvent
    | UpdatesDroppedEvent
    | PresenceEvent
    | MessageEvent
    | ConnectionEvent
    | StandbyEvent
    | FailedOverEvent
    | RolledBackEvent
    | ReplayedEvent
    | EndedEvent
    | ClosedEvent
)


class EventQueue(AsyncIterator[Event]):
    """The unread events of one handle. Iteration ends after the ClosedEvent.

    A cancelled wait skips none. Only updates and messages are dropped when nobody reads them.
    """

    def __init__(self) -> None:
        self._events: deque[tuple[Event, int]] = deque()
        self._unread_bytes = 0
        self._is_dropping_updates = False
        self._is_last_event_update = False
        self._is_closed = False
        self._changed = asyncio.Event()

    def poll_event(self) -> Event | None:
        """Takes the next event without waiting."""
        if not self._events:
            return None
        event, byte_count = self._events.popleft()
        self._unread_bytes -= byte_count
        if isinstance(event, UpdatesDroppedEvent):
            # Only an unread one stands for further updates.
            self._is_dropping_updates = False
        return event

    async def __anext__(self) -> Event:
        while (event := self.poll_event()) is None:
            if self._is_closed:
                raise StopAsyncIteration
            self._changed.clear()
            await self._changed.wait()
        return event

    def _add_event(self, event: Event, byte_count: int = 0) -> None:
        is_full = len(self._events) >= _MAX_EVENT_COUNT or self._unread_bytes > _MAX_EVENT_BYTES
        if isinstance(event, UpdateEvent):
            was_dropping, self._is_dropping_updates = self._is_dropping_updates, is_full
            if is_full and was_dropping:
                return
            if is_full:
                event, byte_count = UpdatesDroppedEvent(), 0
            elif not self._is_last_event_update:
                # After a gap, a state also retains what the missing updates have changed.
                byte_count = count_state_bytes(event.state)
        if not isinstance(event, MessageEvent):
            self._is_last_event_update = isinstance(event, UpdateEvent)
        elif is_full:
            return
        self._is_closed = isinstance(event, ClosedEvent)
        self._events.append((event, byte_count))
        self._unread_bytes += byte_count
        self._changed.set()
