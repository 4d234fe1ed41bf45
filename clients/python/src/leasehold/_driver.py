"""Connects one client of the native library to an asyncio event loop."""

import asyncio
import atexit
import contextlib
import threading
from collections.abc import Callable
from typing import Any, Final, Protocol

from . import _native as native
from ._errors import LeaseholdError, create_invalid_error, create_unknown_outcome_error, read_error
from ._values import Fields, create_value, read_value

CLIENT_TARGET: Final = 0
"""The target of the calls that address no handle or stream."""

_OTHER_LOOP_MESSAGE: Final = "a client can only be used on the event loop that created it"
_LOOP_CHECK_INTERVAL_S: Final = 1
# Other tasks run after this many events.
_MAX_BATCH_LENGTH: Final = 64
# The interpreter handles signals only between two native calls.
_EXIT_POLL_INTERVAL_MS: Final = 100


class EventListener(Protocol):
    def handle_event(self, event: native.NativeEvent, value: Any) -> None: ...

    def mark_closed(self, reason: LeaseholdError) -> None: ...


class Driver:
    """Owns the native client. Only the loop's thread changes its tables, so they have no lock.

    A second thread waits for an event, passes it to the loop, and pauses while the loop dispatches
    it and the following ones. A blocked loop thus leaves the events in the native library, which
    bounds them.
    """

    def __init__(self, options: Fields) -> None:
        self.loop = asyncio.get_running_loop()
        self._loop_thread_id = threading.get_ident()
        self.listeners: dict[int, EventListener] = {}
        self._calls: dict[int, asyncio.Future[Any]] = {}
        self._close_reason: LeaseholdError | None = None
        self._is_stopped = False
        self._client = native.create_client(create_value(options))
        if not self._client:
            raise _read_last_error()
        self._dispatched = threading.Semaphore(0)
        self._thread = threading.Thread(target=self._wait_for_events, name="leasehold", daemon=True)
        self._thread.start()

    def start_call(
        self, target: int, method: str, arguments: Fields
    ) -> tuple[int, asyncio.Future[Any]]:
        """Returns the call's ID, and the future of its result."""
        self._check_usable()
        call_id = native.start_call(self._client, target, method.encode(), create_value(arguments))
        if not call_id:
            raise _read_last_error()
        future = self._calls[call_id] = self.loop.create_future()
        return call_id, future

    async def call(self, target: int, method: str, /, **arguments: object) -> Any:
        call_id, future = self.start_call(target, method, arguments)
        try:
            return await future
        except asyncio.CancelledError:
            self.release(call_id)
            raise

    def call_now(self, target: int, method: str, /, **arguments: object) -> Any:
        """Calls a method that needs no I/O."""
        self._check_usable()
        event = native.call(self._client, target, method.encode(), create_value(arguments), 0)[0]
        value = read_value(event.value)
        if event.kind == native.ERROR:
            raise read_error(value)
        return value

    def submit(self, handle_id: int, operations: bytes, result: bytes | None) -> int:
        """Returns the transaction's number."""
        self._check_usable()
        number: int = native.submit(
            self._client, handle_id, operations, len(operations), result, len(result or b"")
        )
        if not number:
            raise _read_last_error()
        return number

    def release(self, call_id: int) -> None:
        """Cancels a call, or frees the handle or the stream that it created."""
        if self._is_closed():
            return
        self._check_thread()
        native.release(self._client, call_id)
        self._calls.pop(call_id, None)
        if (listener := self.listeners.pop(call_id, None)) is not None:
            listener.mark_closed(create_invalid_error("the handle is disposed"))

    def schedule_callback(self, callback: Callable[..., None], *arguments: object) -> None:
        """Any thread may call it, and so may a finalizer, which can run inside any function."""
        with contextlib.suppress(RuntimeError):  # The loop is closed.
            self.loop.call_soon_threadsafe(callback, *arguments)

    def close(self, reason: LeaseholdError) -> None:
        """A signal handler or a finalizer may call it while another method uses the native client."""
        # After the loop has closed, the thread frees the client.
        if self._is_closed():
            return
        self._check_thread()
        self._close_reason = reason
        if self.loop.is_running():
            self.schedule_callback(self.finish_closing)
        else:
            self.finish_closing()

    def finish_closing(self) -> None:
        """Frees the native client after `close`. The caller has interrupted no other method."""
        if (reason := self._close_reason) is None or self._is_stopped or self.loop.is_closed():
            return
        self._is_stopped = True
        # The refusal of this call wakes the thread.
        native.start_call(self._client, CLIENT_TARGET, b"", None)
        self._dispatched.release()
        self._thread.join()
        native.free_client(self._client)
        for listener in self.listeners.values():
            listener.mark_closed(reason)
        for future in self._calls.values():
            if not future.done():
                future.set_exception(create_unknown_outcome_error(reason))
        self.listeners.clear()
        self._calls.clear()

    def _is_closed(self) -> bool:
        return self._close_reason is not None or self.loop.is_closed()

    def _check_thread(self) -> None:
        if threading.get_ident() != self._loop_thread_id:
            raise RuntimeError(_OTHER_LOOP_MESSAGE)

    def _check_usable(self) -> None:
        if self._close_reason is not None:
            raise create_invalid_error(str(self._close_reason))
        if asyncio.get_running_loop() is not self.loop:
            raise RuntimeError(_OTHER_LOOP_MESSAGE)

    def _wait_for_events(self) -> None:
        while not (self._is_stopped or self.loop.is_closed()):
            if event := native.wait_for_event(self._client, 1000 * _LOOP_CHECK_INTERVAL_S):
                self.schedule_callback(self._dispatch_events, event)
                # The event is valid until this thread receives another.
                while not self._dispatched.acquire(timeout=_LOOP_CHECK_INTERVAL_S):
                    if self.loop.is_closed():
                        break
        if not self._is_stopped:
            native.free_client(self._client)

    def _dispatch_events(self, event: Any) -> None:
        if self._close_reason is not None:
            return
        try:
            self._dispatch_event(event[0])
            for _ in range(_MAX_BATCH_LENGTH):
                if not (event := native.poll_event(self._client, 0)):
                    break
                self._dispatch_event(event[0])
        except BaseException as error:
            # Continuing without the event would leave a call pending or a state wrong.
            self.close(create_invalid_error(f"the client was interrupted by {error!r}"))
            self.finish_closing()
            raise
        self._dispatched.release()

    def _dispatch_event(self, event: native.NativeEvent) -> None:
        value = event.value and read_value(event.value)
        if event.kind > native.ERROR:
            if (listener := self.listeners.get(event.id)) is not None:
                listener.handle_event(event, value)
            return
        future = self._calls.get(event.id)
        if future is not None and not future.done():
            if event.kind == native.RESULT:
                future.set_result(value)
            else:
                future.set_exception(read_error(value))
        # Last, so that `close` finds the call after an exception.
        self._calls.pop(event.id, None)


@atexit.register
def _wait_for_closed_clients() -> None:
    """Lets them abandon the matches of their cancelled `delegate` calls, which returns the fees."""
    while not native.wait_for_freed_clients(_EXIT_POLL_INTERVAL_MS):
        pass


def _read_last_error() -> LeaseholdError:
    return read_error(read_value(native.get_last_error()))
