"""Follows the native events of one handle."""

import asyncio
from typing import Any

from . import _events as events
from . import _native as native
from ._errors import LeaseholdError, create_unknown_outcome_error, read_error
from ._pending import PendingTransactions
from ._records import State, apply_update, count_update_bytes
from ._results import read_delegation_info
from ._values import Fields, create_dataclass


class HandleState:
    state: State
    """Its first notice precedes the result of the call that opens the handle."""

    def __init__(self, handle_id: int) -> None:
        self.id = handle_id
        self.pending = PendingTransactions()
        self.events = events.EventQueue()
        self.connection_state: events.ConnectionState = "connected"
        self.connected_slots: frozenset[int] = frozenset()
        self.closed: asyncio.Future[LeaseholdError] = asyncio.get_running_loop().create_future()

    def handle_event(self, event: native.NativeEvent, value: Any) -> None:
        if event.kind == native.APPLIED:
            self.pending.mark_applied(event)
        elif event.kind == native.COMMITTED:
            self.pending.mark_committed(event)
        elif event.kind == native.FAILED:
            self.pending.mark_failed(event.first, event.last, read_error(value))
        else:
            self._handle_notice(value)

    def mark_closed(self, reason: LeaseholdError) -> None:
        if self.closed.done():
            return
        self.connection_state = "disconnected"
        self.pending.mark_all_failed(create_unknown_outcome_error(reason))
        self.events._add_event(events.ClosedEvent(reason))
        self.closed.set_result(reason)

    def _handle_notice(self, notice: Fields) -> None:
        add_event = self.events._add_event
        if "state" in notice:
            self.state = State(notice["state"])
        match notice["type"]:
            case "update":
                self.state, changed_keys = apply_update(self.state, notice)
                byte_count = count_update_bytes(self.state, changed_keys, notice)
                add_event(
                    events.UpdateEvent(self.state, changed_keys, notice["writer"]), byte_count
                )
            case "replied":
                self.pending.set_reply(notice["number"], notice["value"])
            case "message":
                payload = notice["payload"]
                add_event(events.MessageEvent(notice["writer"], payload), len(payload))
            case "presence":
                slots = self.connected_slots - {notice["slot"]}
                self.connected_slots = slots | {notice["slot"]} if notice["is_connected"] else slots
                add_event(create_dataclass(events.PresenceEvent, notice))
            case "opened":
                add_event(events.OpenedEvent(self.state))
            case "rolled_back":
                add_event(events.RolledBackEvent(self.state))
            case "updates_dropped" | "state_replaced":
                add_event(events.UpdatesDroppedEvent())
            case "connection":
                self.connection_state = notice["connection_state"]
                add_event(events.ConnectionEvent(self.connection_state))
            case "standby":
                add_event(events.StandbyEvent(notice["standby"]))
            case "failed_over":
                add_event(create_dataclass(events.FailedOverEvent, notice))
            case "replayed":
                add_event(events.ReplayedEvent(notice["delegation"]))
            case "ended":
                add_event(events.EndedEvent(read_delegation_info(notice["delegation"])))
            case "closed":
                self.mark_closed(read_error(notice["reason"]))
