"""Iterates over a stream of the native library."""

import asyncio
import weakref
from collections.abc import AsyncIterator, Callable
from typing import Any, Self, TypeVar

from ._driver import CLIENT_TARGET, Driver
from ._values import Fields

T = TypeVar("T")


class _Cursor:
    """The native state of a stream, which its finalizer frees."""

    def __init__(self, driver: Driver, method: str, arguments: Fields) -> None:
        self.driver = driver
        self.stream_id, future = driver.start_call(CLIENT_TARGET, method, arguments)
        self.call_id = self.stream_id
        # It outlives a cancelled wait, so that the next wait gets its item.
        self.future: asyncio.Future[Any] | None = future
        self.is_closed = False

    async def read_item(self) -> Any:
        while not self.is_closed:
            if self.future is None:
                self.call_id, self.future = self.driver.start_call(self.stream_id, "next", {})
            if not self.future.done():
                await asyncio.wait([self.future])
                continue
            future, self.future = self.future, None
            item = future.result()
            if self.call_id != self.stream_id:
                return item
        return None

    def close(self) -> None:
        self.is_closed = True
        self.driver.release(self.call_id)
        self.driver.release(self.stream_id)
        if self.future is not None:
            # This also keeps asyncio from logging an error that nobody has read.
            self.future.cancel()


class Stream(AsyncIterator[T]):
    """Items from the ledger or an archive. A cancelled wait skips none, and an error ends them.

    It starts when it is created, and stops with `close`, `async with` or garbage collection.
    """

    def __init__(
        self, driver: Driver, method: str, arguments: Fields, convert: Callable[[Fields], T]
    ) -> None:
        self._cursor = _Cursor(driver, method, arguments)
        self._convert = convert
        self._lock = asyncio.Lock()
        weakref.finalize(self, driver.schedule_callback, self._cursor.close)

    async def __anext__(self) -> T:
        async with self._lock:
            try:
                item = await self._cursor.read_item()
            except Exception:
                self.close()
                raise
        if item is None:
            self.close()
            raise StopAsyncIteration
        return self._convert(item)

    def close(self) -> None:
        self._cursor.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.close()
