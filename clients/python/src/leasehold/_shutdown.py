"""Delays a process's exit until its clients have returned the fees of cancelled `delegate` calls."""

import atexit
import multiprocessing
import os
import threading
from typing import Final, Protocol

from . import _native as native

# The interpreter handles signals only between two native calls.
_POLL_INTERVAL_MS: Final = 100


class OpenDriver(Protocol):
    def close_at_exit(self) -> None: ...


_drivers: Final[set[OpenDriver]] = set()
_finalized_process_ids: Final[set[int]] = set()

if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_drivers.clear)


def register_driver(driver: OpenDriver) -> None:
    _drivers.add(driver)
    # A forked worker leaves through `os._exit`, which skips `atexit`.
    if (
        multiprocessing.parent_process() is not None
        and multiprocessing.get_start_method(allow_none=True) != "spawn"
        and os.getpid() not in _finalized_process_ids
    ):
        from multiprocessing.util import Finalize

        _finalized_process_ids.add(os.getpid())
        Finalize(None, threading.Thread(target=_finish_worker, daemon=False).start, exitpriority=0)


def unregister_driver(driver: OpenDriver) -> None:
    _drivers.discard(driver)


def close_all_clients() -> None:
    """Closes every client, and waits until the matches of cancelled `delegate` calls are abandoned.

    It runs at exit. Call it before `os._exit`.
    """
    for driver in list(_drivers):
        driver.close_at_exit()
    while not native.wait_for_freed_clients(_POLL_INTERVAL_MS):
        pass


def _finish_worker() -> None:
    """The worker's other threads may still use their clients. Its exit waits for this one too."""
    for thread in threading.enumerate():
        if not thread.daemon and thread is not threading.current_thread():
            thread.join()
    close_all_clients()


atexit.register(close_all_clients)
