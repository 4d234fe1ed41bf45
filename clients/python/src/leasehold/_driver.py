"""Connects one client of the native library to an asyncio event loop."""

import asyncio
import contextlib
import threading
from collections.abc import Callable
from typing import Any, Final, Protocol

from . import _native as native
from . import _shutdown as shutdown
from ._errors import LeaseholdError, create_invalid_error, create_unknown_outcome_error, read_error
from ._values import Fields, consume_value, create_value, read_value

CLIENT_TARGET: Final = 0
"""The target of the calls that address no handle or stream."""

_OTHER_LOOP_MESSAGE: Final = "a client can only be used on the event loop that created it"
_LOOP_CHECK_INTERVAL_S: Final = 1
# Other tasks run after this many events.
_MAX_BATCH_LENGTH: Final = 64
# These refusals change nothing about a handle, so they need not wait for its events.
_IMMEDIATE_CODES: Final = frozenset({"overloaded", "invalid", "too_large", "malformed"})


class EventListener(Protocol):
    is_opening: bool

    def handle_event(self, event: native.NativeEvent, value: Any) -> None: ...

    def mark_closed(self, reason: LeaseholdError) -> None: ...


class Driver:
    """Owns the native client. Only the loop's thread changes its tables, so they have no lock.

    A second thread waits for an event, passes it to the loop, and pauses while the loop dispatches
    it and the following ones. A blocked loop thus leaves the events in the native library, which
    bounds them. That thread also frees the native client.

    A finalizer or a signal handler can call a method between any two steps of another. So only a
    dispatch reads a result that the library owns, and nothing else replaces that one.
    """

    def __init__(self, options: Fields) -> None:
        self.loop = asyncio.get_running_loop()
        self._creator_thread_id = threading.get_ident()
        self.listeners: dict[int, EventListener] = {}
        self._calls: dict[int, asyncio.Future[Any]] = {}
        self.close_reason: LeaseholdError | None = None
        self._is_stopped = False
        self._is_dispatching = False
        self._client = native.create_client(create_value(options))
        if not self._client:
            raise _take_last_error() or create_invalid_error("the client could not be created")
        # Keeps the thread from freeing the native client while another thread wakes it.
        self._client_lock = threading.RLock()
        self._dispatched = threading.Semaphore(0)
        self._thread = threading.Thread(target=self._wait_for_events, name="leasehold", daemon=True)
        shutdown.register_driver(self)
        self._thread.start()

    def start_call(
        self, target: int, method: str, arguments: Fields
    ) -> tuple[int, asyncio.Future[Any]]:
        """Returns the call's ID, and the future of its result."""
        self._check_usable()
        call_id = native.start_call(self._client, target, method.encode(), create_value(arguments))
        if not call_id:
            raise _take_last_error() or create_invalid_error("the call could not be started")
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
        output = native.call(self._client, target, method.encode(), create_value(arguments))
        if "error" in (fields := consume_value(output)):
            raise read_error(fields["error"])
        return fields["result"]

    def submit(self, handle_id: int, operations: bytes, result: bytes | None) -> int:
        """Returns the transaction's number."""
        self._check_usable()
        while True:
            number: int = native.submit(
                self._client, handle_id, operations, len(operations), result, len(result or b"")
            )
            if number:
                return number
            # A refusal has no effect, so a repetition can replace an error that was taken.
            if error := _take_last_error():
                raise error

    def report_refusal(self, future: asyncio.Future[Any], error: LeaseholdError) -> None:
        """Fails `future` once the handle's state has the events that led to `error`."""
        if error.code in _IMMEDIATE_CODES or self.close_reason is not None:
            future.set_exception(error)
            return

        def fail_future(barrier: asyncio.Future[Any]) -> None:
            barrier.exception()
            if not future.done():
                future.set_exception(error)

        # The refusal of this call follows those events.
        self.start_call(CLIENT_TARGET, "", {})[1].add_done_callback(fail_future)

    def release(self, call_id: int) -> None:
        """Cancels a call, or frees the handle or the stream that it created."""
        if self._is_closed():
            return
        self._check_thread()
        if self._is_dispatching or (self.loop.is_running() and not self._is_on_loop()):
            self.schedule_callback(self.release, call_id)
            return
        self._disown_handle(call_id)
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
        self.close_reason = reason
        if self.loop.is_running():
            self.schedule_callback(self.finish_closing)
        else:
            self.finish_closing()

    def finish_closing(self) -> None:
        """Frees the native client after `close`. The caller has interrupted no other method."""
        if (reason := self.close_reason) is None or self._is_stopped or self.loop.is_closed():
            return
        self._stop_thread()
        for listener in self.listeners.values():
            listener.mark_closed(reason)
        for future in self._calls.values():
            if not future.done():
                future.set_exception(create_unknown_outcome_error(reason))
        self.listeners.clear()
        self._calls.clear()

    def close_at_exit(self) -> None:
        """The loop may be closed, stopped or the caller's, or still run in a daemon thread."""
        self.close_reason = self.close_reason or create_invalid_error("the process is exiting")
        if self.loop.is_running() and not self._is_on_loop():
            self.schedule_callback(self.finish_closing)
            self._thread.join(_LOOP_CHECK_INTERVAL_S)
        else:
            self._stop_thread()

    def _stop_thread(self) -> None:
        self._is_stopped = True
        with self._client_lock:
            # The refusal of this call wakes the thread.
            native.start_call(self._client, CLIENT_TARGET, b"", None)
        self._dispatched.release()
        # The garbage collector can run a finalizer on that thread too.
        if threading.current_thread() is not self._thread:
            self._thread.join()

    def _disown_handle(self, call_id: int) -> None:
        """Returns the fees of a handle whose result has left the library, but has reached no caller."""
        if (listener := self.listeners.get(call_id)) is not None and listener.is_opening:
            native.free_value(native.call(self._client, call_id, b"disown", None))

    def _free_client(self) -> None:
        for call_id in list(self.listeners):
            self._disown_handle(call_id)
        with self._client_lock:
            client, self._client = self._client, None
        native.free_client(client)
        shutdown.unregister_driver(self)

    def _is_closed(self) -> bool:
        return self.close_reason is not None or self.loop.is_closed()

    def _check_thread(self) -> None:
        if threading.get_ident() != self._creator_thread_id and not self._is_on_loop():
            raise RuntimeError(_OTHER_LOOP_MESSAGE)

    def _is_on_loop(self) -> bool:
        try:
            return asyncio.get_running_loop() is self.loop
        except RuntimeError:
            return False

    def _check_usable(self) -> None:
        if self.close_reason is not None:
            raise create_invalid_error(str(self.close_reason))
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
        self._free_client()

    def _dispatch_events(self, event: Any) -> None:
        if self.close_reason is not None:
            return
        try:
            self._is_dispatching = True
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
        finally:
            self._is_dispatching = False
        self._dispatched.release()

    def _dispatch_event(self, event: native.NativeEvent) -> None:
        value = event.value and read_value(event.value)
        if event.kind > native.ERROR:
            if (listener := self.listeners.get(event.id)) is not None:
                listener.handle_event(event, value)
            return
        future = self._calls.get(event.id)
        if future is not None:
            with contextlib.suppress(asyncio.InvalidStateError):  # It is cancelled.
                if event.kind == native.RESULT:
                    future.set_result(value)
                else:
                    future.set_exception(read_error(value))
        # Last, so that `close` finds the call after an exception.
        self._calls.pop(event.id, None)


def _take_last_error() -> LeaseholdError | None:
    """Returns None if a finalizer or a signal handler has replaced and taken it."""
    fields = consume_value(native.take_last_error())
    return None if fields is None else read_error(fields)
