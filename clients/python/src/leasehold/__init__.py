"""The Leasehold SDK for asyncio. `Client` is its entry point."""

from ._client import Client
from ._delegation import Delegation
from ._errors import (
    ConflictError,
    EndedError,
    LeaseholdError,
    OutcomeUnknownError,
    RefusedError,
    RolledBackError,
)
from ._events import (
    ClosedEvent,
    ConnectionEvent,
    ConnectionState,
    EndedEvent,
    Event,
    EventQueue,
    FailedOverEvent,
    MessageEvent,
    OpenedEvent,
    PresenceEvent,
    ReplayedEvent,
    RolledBackEvent,
    StandbyEvent,
    UpdateEvent,
    UpdatesDroppedEvent,
)
from ._options import (
    DelegateOptions,
    HandleOptions,
    KeySet,
    Payment,
    Remainder,
    TokenOptions,
    TokenRule,
)
from ._pending import Applied, Committed
from ._recording import RecordingFrame
from ._records import CreditHold, Records, RecordTable, State
from ._results import Change, ChangeBatch, DelegationInfo, OutcomeEntry, WatchBlock
from ._shutdown import close_all_clients
from ._stream import Stream
from ._transaction import Transaction

__all__ = [
    "Applied",
    "Change",
    "ChangeBatch",
    "Client",
    "ClosedEvent",
    "Committed",
    "ConflictError",
    "ConnectionEvent",
    "ConnectionState",
    "CreditHold",
    "DelegateOptions",
    "Delegation",
    "DelegationInfo",
    "EndedError",
    "EndedEvent",
    "Event",
    "EventQueue",
    "FailedOverEvent",
    "HandleOptions",
    "KeySet",
    "LeaseholdError",
    "MessageEvent",
    "OpenedEvent",
    "OutcomeEntry",
    "OutcomeUnknownError",
    "Payment",
    "PresenceEvent",
    "RecordTable",
    "RecordingFrame",
    "Records",
    "RefusedError",
    "Remainder",
    "ReplayedEvent",
    "RolledBackError",
    "RolledBackEvent",
    "StandbyEvent",
    "State",
    "Stream",
    "TokenOptions",
    "TokenRule",
    "Transaction",
    "UpdateEvent",
    "UpdatesDroppedEvent",
    "WatchBlock",
    "close_all_clients",
]
