"""A handle on a delegation."""

import asyncio
import weakref
from collections.abc import Iterable
from typing import Any, Self, Unpack

from ._driver import Driver
from ._errors import LeaseholdError
from ._events import ConnectionState, EventQueue
from ._handle_state import HandleState
from ._options import Payment, TokenOptions, TokenRule, convert_options
from ._pending import Applied, Committed
from ._records import State
from ._transaction import Transaction, create_program_call, encode_transaction
from ._values import Data, encode_data


def _release_when_closed(driver: Driver, handle: HandleState) -> None:
    handle.closed.add_done_callback(lambda _: driver.release(handle.id))


class Delegation:
    """One writer slot, or an observer, of a delegation. It reconnects and follows successors.

    Leaving `async with` disposes it. Otherwise it stays open until it or its client closes.
    """

    def __init__(self, driver: Driver, handle: HandleState) -> None:
        self._driver = driver
        self._handle = handle
        self.events: EventQueue = handle.events
        """`async for event in handle.events` ends after the ClosedEvent."""
        weakref.finalize(self, driver.schedule_callback, _release_when_closed, driver, handle)

    @property
    def number(self) -> int:
        """The number of the delegation that the handle is on. A successor changes it."""
        return self._handle.notice_state.delegation

    @property
    def state(self) -> State:
        """The state at the last open or rollback. `subscribe` keeps it current, ahead of `events`."""
        return self._handle.get_state()

    @property
    def connection_state(self) -> ConnectionState:
        return self._handle.connection_state

    @property
    def connected_slots(self) -> frozenset[int]:
        """The other slots whose holders are connected, ahead of `events`."""
        return self._handle.connected_slots

    def apply(self, transaction: Transaction) -> asyncio.Future[Applied]:
        """Submits `transaction` at once, so calls pipeline in order without being awaited.

        The future has no timeout. Cancelling it ends the wait, and not the transaction.
        """
        return self._submit_transaction(transaction, None)

    def call(self, data: Data) -> asyncio.Future[Applied]:
        """Passes `data` to the delegation's program, as a transaction. The result has its reply."""
        return self.apply(create_program_call(data))

    async def send_message(
        self, payload: Data, *, slots: Iterable[int] | None = None, observers: bool | None = None
    ) -> None:
        """Sends `payload` to the connected recipients, and returns when the executor has passed it on.

        By default it goes to all slots, and to the observers unless `slots` is given. It is never
        queued or repeated.
        """
        data = encode_data(payload)
        await self._call_method("send_message", payload=data, slots=slots, observers=observers)

    async def add_keys(
        self,
        keys: Iterable[str],
        *,
        transaction: Transaction | None = None,
        fees: Iterable[Payment] = (),
        refunds: Iterable[Payment] = (),
        request_id: str | None = None,
    ) -> None:
        """Locks more keys in one ledger transaction, and returns once a checkpoint has them.

        Equal requests that change a balance run once, so a second join with the same fee needs a
        new `request_id`.
        """
        await self._call_method(
            "add_keys",
            keys=keys,
            transaction=None if transaction is None else encode_transaction(transaction),
            fees=fees,
            refunds=refunds,
            request_id=request_id,
        )

    async def release_keys(self, keys: Iterable[str]) -> Committed:
        """Takes `keys` out of the delegation, and returns once they are writable on the ledger."""
        if isinstance(keys, str):
            raise TypeError(f"keys must be an iterable of keys, not the string {keys!r}")
        transaction = Transaction()
        for key in keys:
            transaction.release(key)
        return await (await self.apply(transaction)).wait_until_committed()

    async def finish(self, transaction: Transaction | None = None, result: Data = b"") -> Committed:
        """Applies a last transaction, stores `result` in the outcome and hands the records back."""
        transaction = Transaction() if transaction is None else transaction
        applied = await self._submit_transaction(transaction, encode_data(result))
        return await applied.wait_until_committed()

    def request_checkpoint(self) -> None:
        """Requests a checkpoint of the submitted transactions ahead of the interval."""
        self._call_method_now("request_checkpoint")

    async def read(self) -> State:
        """Reads the applied state, which includes every transaction that was acknowledged before."""
        return await self._fetch_state("read")

    def acknowledge_rollback(self) -> State | None:
        """Returns the state that a rollback kept, and accepts transactions again.

        The refusal until then keeps transactions that were computed from lost state off the successor.
        """
        fields = self._call_method_now("acknowledge_rollback")
        return None if fields is None else self._handle.accept_kept_state(fields)

    async def resume(self) -> State:
        """Resumes the delegation if it has ended. Raises ConflictError if its records changed."""
        return await self._fetch_state("resume")

    async def extend(self, duration_s: float) -> None:
        """Makes the delegation end after `duration_s` from now."""
        await self._call_method("extend", duration_s=duration_s)

    async def revoke(self) -> None:
        """Takes the records back and waits until they are writable. The delegation is resumable."""
        await self._call_method("revoke")

    async def abandon(self) -> None:
        """Revokes the delegation if it is active, and gives its name the outcome `abandoned`."""
        await self._call_method("abandon")

    async def replace_program(self, program: str) -> None:
        """Switches to the deployed program with that hash, without unlocking a record."""
        await self._call_method("replace_program", hash=program)

    def issue_token(
        self, slot: int, rules: Iterable[TokenRule] = (), **options: Unpack[TokenOptions]
    ) -> str:
        """Signs a token with which a player opens `slot`. It allows guards, and what `rules` list."""
        arguments = convert_options("issue_token", options, TokenOptions)
        return str(self._call_method_now("issue_token", slot=slot, rules=rules, **arguments))

    def issue_observer_token(
        self,
        *,
        validity_s: float | None = None,
        delay_s: float | None = None,
        may_read_private: bool = False,
    ) -> str:
        """Signs a token with which a spectator reads and subscribes. It lasts an hour by default.

        With `delay_s`, which needs `record`, it sees only committed states of that age, through
        a relay. It sees private records too, so they need a delay or `may_read_private`.
        """
        return str(
            self._call_method_now(
                "issue_observer_token",
                validity_s=validity_s,
                delay_s=delay_s,
                may_read_private=may_read_private,
            )
        )

    async def renew_token(self, token: str) -> None:
        """Replaces the token of a joined handle without a reconnect. After an error it keeps its own."""
        await self._call_method("renew_token", token=token)

    async def close_slots(self, slots: Iterable[int]) -> None:
        """Invalidates every token for `slots`, and disconnects their holders."""
        await self._call_method("close_slots", slots=slots)

    async def reset_slot(self, slot: int, generation: int | None = None) -> int:
        """Frees `slot` for a new player: its tokens so far end, and their holder is disconnected.

        It ends `generation`, or else the present one, and returns the next. Ending one again
        changes nothing.
        """
        return int(await self._call_method("reset_slot", slot=slot, generation=generation))

    def close(self) -> None:
        """Releases the slot, and leaves the delegation active. Sent transactions get their outcomes."""
        if not self._handle.closed.done():
            self._call_method_now("close")

    async def wait_closed(self) -> LeaseholdError:
        """Returns the reason once the handle has closed and every transaction has its outcome."""
        return await asyncio.shield(self._handle.closed)

    def dispose(self) -> None:
        """As `close`, but at once: uncommitted transactions fail with OutcomeUnknownError."""
        self._driver.release(self._handle.id)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.dispose()

    async def _call_method(self, method: str, **arguments: object) -> Any:
        return await self._driver.call(self._handle.id, method, **arguments)

    async def _fetch_state(self, method: str) -> State:
        """Repeats the call if a rollback has outdated its result before this task continues."""
        while True:
            rolled_back = self._handle.rolled_back
            state = State(await self._call_method(method))
            if (
                self._handle.rolled_back == rolled_back
                or self._handle.rolled_back < state.delegation
            ):
                return state

    def _call_method_now(self, method: str, **arguments: object) -> Any:
        return self._driver.call_now(self._handle.id, method, **arguments)

    def _submit_transaction(
        self, transaction: Transaction, result: bytes | None
    ) -> asyncio.Future[Applied]:
        future: asyncio.Future[Applied] = self._driver.loop.create_future()
        try:
            number = self._driver.submit(self._handle.id, encode_transaction(transaction), result)
        except LeaseholdError as error:
            self._driver.report_refusal(future, error)
        else:
            self._handle.pending.add_transaction(number, future)
            # A finalizer or a signal handler has disposed the handle since the submission.
            if self._handle.closed.done():
                self._handle.fail_transactions()
        return future
