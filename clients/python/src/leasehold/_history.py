"""Iterates over the pages of a key's history."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable

from ._results import Change, read_changes
from ._values import Fields


class History(AsyncIterator[Change]):
    """A cancelled wait skips no change. It would end a generator, as if the history were complete."""

    def __init__(
        self, read_page: Callable[[int | None], Awaitable[Fields]], after_height: int | None
    ) -> None:
        self._read_page = read_page
        self._after_height = after_height
        self._has_more = True
        self._changes: deque[Change] = deque()
        self._lock = asyncio.Lock()

    async def __anext__(self) -> Change:
        async with self._lock:
            while not self._changes:
                if not self._has_more:
                    raise StopAsyncIteration
                page = await self._read_page(self._after_height)
                self._changes.extend(read_changes(page))
                self._after_height = page["next_after"]
                self._has_more = self._after_height is not None
            return self._changes.popleft()
