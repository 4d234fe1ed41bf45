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
    notice_state: State
    """That of the last notice. The first precedes the result of the call that opens the handle."""

    def __init__(self, handle_id: int) -> None:
        self.id = handle_id
        self.pending = PendingTransactions()
        self.events = events.EventQueue()
        self.connection_state: events.ConnectionState = "connected"
        self.connected_slots: frozenset[int] = frozenset()
        self.closed: asyncio.Future[LeaseholdError] = asyncio.get_running_loop().create_future()
        self.is_opening = True
        """No caller has received the handle yet."""
        self.rolled_back = 0
        """The reverted delegation of the last rollback that was reported or acknowledged."""
        self._notified_rolled_back = 0
        self._kept_state: State | None = None
        self._replayed_state: State | None = None

    def get_state(self) -> State:
        if self._kept_state is not None and self.rolled_back > self._notified_rolled_back:
            return self._kept_state
        return self.notice_state if self._replayed_state is None else self._replayed_state

    def accept_kept_state(self, fields: Fields) -> State:
        """Takes the result of an acknowledgement, which can precede the rollback's notice."""
        state = self._kept_state = State(fields)
        self.rolled_back = max(self.rolled_back, fields["reverted_delegation"])
        return state

    def handle_event(self, event: native.NativeEvent, value: Any) -> None:
        if event.kind == native.APPLIED:
            self.pending.mark_applied(event)
        elif event.kind == native.COMMITTED:
            self.pending.mark_committed(event)
        elif event.kind == native.FAILED:
            if "state" in value:
                # A task can run before the rollback's notice.
                self.notice_state, self._replayed_state = State(value["state"]), None
            self.pending.mark_failed(event.first, event.last, read_error(value))
        else:
            self._handle_notice(value)

    def mark_closed(self, reason: LeaseholdError) -> None:
        if self.closed.done():
            return
        self.connection_state = "disconnected"
        self.closed.set_result(reason)
        self.fail_transactions()
        self.events._add_event(events.ClosedEvent(reason))

    def fail_transactions(self) -> None:
        self.pending.mark_all_failed(create_unknown_outcome_error(self.closed.result()))

    def _set_state(self, state: State) -> None:
        self.notice_state = state
        if self._replayed_state is not None and state.sequence >= self._replayed_state.sequence:
            self._replayed_state = None

    def _handle_notice(self, notice: Fields) -> None:
        add_event = self.events._add_event
        if "state" in notice:
            self._set_state(State(notice["state"]))
        match notice["type"]:
            case "update":
                state, changed_keys = apply_update(self.notice_state, notice)
                self._set_state(state)
                byte_count = count_update_bytes(state, changed_keys, notice)
                add_event(events.UpdateEvent(state, changed_keys, notice["writer"]), byte_count)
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
                add_event(events.OpenedEvent(self.notice_state))
            case "rolled_back":
                self._replayed_state = None
                self._notified_rolled_back = notice["reverted_delegation"]
                self.rolled_back = max(self.rolled_back, self._notified_rolled_back)
                add_event(events.RolledBackEvent(self.notice_state))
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
                # The application keeps its state until the replay's updates have restored it.
                if self._replayed_state is None:
                    self._replayed_state = self.notice_state
                add_event(events.ReplayedEvent(notice["delegation"]))
            case "ended":
                add_event(events.EndedEvent(read_delegation_info(notice["delegation"])))
            case "closed":
                self.mark_closed(read_error(notice["reason"]))
