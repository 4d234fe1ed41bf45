"""The ledger's methods, and those that open handles."""

import asyncio
import os
from collections.abc import AsyncIterator, Iterable, Sequence
from typing import Any, Final, Self, Unpack

from . import _results as results
from ._delegation import Delegation
from ._driver import CLIENT_TARGET, Driver
from ._errors import (
    LeaseholdError,
    OutcomeUnknownError,
    create_invalid_error,
    create_unknown_outcome_error,
)
from ._handle_state import HandleState
from ._history import History
from ._options import DelegateOptions, HandleOptions, convert_options
from ._recording import FrameDecoder, RecordingFrame
from ._records import Records
from ._results import Change, ChangeBatch, DelegationInfo, OutcomeEntry, WatchBlock
from ._stream import Stream
from ._transaction import Transaction, encode_transaction
from ._values import Fields

# An uncommitted transaction's Python objects count against `buffer_bytes`.
_HANDLE_ARGUMENTS: Final = {"pack_updates": True, "transaction_overhead_bytes": 512}


class Client:
    """A set of connections to one deployment, for the event loop that creates it.

    A cancelled request may still take effect, as after OutcomeUnknownError.
    """

    def __init__(
        self,
        profile: str | os.PathLike[str] | None = None,
        *,
        chain_id: str | None = None,
        url: str | None = None,
        voters: Sequence[str] | None = None,
        replicas: Sequence[str] | None = None,
        archives: Sequence[str] | None = None,
        relays: Sequence[str] | None = None,
        ca: str | os.PathLike[str] | None = None,
        ca_pem: str | None = None,
        key: str | None = None,
        token: str | None = None,
        timeout_s: float | None = None,
    ) -> None:
        """Takes either `profile`, or `chain_id` with `url` or `voters`. It connects on demand.

        Args:
            profile: The path of a profile, which names the nodes and may name a key.
            url: That of a proxy or a load balancer, instead of the lists of addresses.
            voters: The `host:port` of each voter, by index. Likewise for the other nodes.
            ca: The path of the certificate authority. With it, every connection uses TLS.
            ca_pem: Its text, in place of `ca`.
            key: The contents of a key file. Without one the client can read, and join with a token.
            token: Reads and watches present it instead of the key, to see its private records.
            timeout_s: Limits a ledger request with its retries, and the opening of a handle.
                30 s by default.
        """
        self._driver = Driver(
            {
                "profile": profile and os.fspath(profile),
                "chain_id": chain_id,
                "url": url,
                "voters": voters,
                "replicas": replicas,
                "archives": archives,
                "relays": relays,
                "ca": ca and os.fspath(ca),
                "ca_pem": ca_pem,
                "key": key,
                "token": token,
                "timeout_s": timeout_s,
            }
        )

    async def read(self, keys: Iterable[str], *, min_height: int | None = None) -> Records:
        """Reads `keys` at one height. The read is linearizable unless it has `min_height`."""
        return Records(await self._call_method("read", keys=keys, min_height=min_height))

    def list_records(self, prefix: str) -> Stream[Records]:
        """Yields pages of the records with `prefix` in key order, all at one height."""
        return Stream(self._driver, "list_records", {"prefix": prefix}, Records)

    async def write(self, transaction: Transaction) -> str:
        """Writes atomically and waits for finality. Returns the version of the changed records."""
        return str(await self._call_method("write", transaction=encode_transaction(transaction)))

    async def resolve_transaction(self, error: OutcomeUnknownError) -> dict[str, Any] | None:
        """Returns the receipt of a request whose error is resolvable, or None if it had no effect."""
        if not error.is_resolvable:
            raise ValueError(f"{error!r} has no transaction ID: repeat the call instead")
        arguments = {name: error.details[name] for name in ("transaction_id", "valid_until_height")}
        receipt: Fields | None = await self._call_method("resolve_transaction", **arguments)
        return receipt

    async def wait_until_writable(self, keys: Iterable[str]) -> Records:
        """Waits, without a timeout, until no delegation locks any of `keys`. Returns their values."""
        return Records(await self._call_method("wait_until_writable", keys=keys))

    def watch(
        self,
        prefix: str | None = None,
        *,
        delegation: int | None = None,
        after_height: int | None = None,
    ) -> Stream[WatchBlock]:
        """Yields every block after `after_height`, or from now on. Fails with `gap` rather than skip.

        It follows either the records with `prefix`, or `delegation` and its successors.
        """
        arguments = {"prefix": prefix, "delegation": delegation, "after_height": after_height}
        return Stream(self._driver, "watch", arguments, results.read_watch_block)

    def follow_outcomes(
        self, *, after_cursor: int | None = None, owner: int | None = None
    ) -> Stream[OutcomeEntry]:
        """Yields each name's one outcome after `after_cursor`, or from the oldest that is retained."""
        arguments = {"after_cursor": after_cursor, "owner": owner}
        return Stream(self._driver, "follow_outcomes", arguments, results.read_outcome_entry)

    def follow_changes(
        self, prefix: str, *, after_height: int | None = None
    ) -> Stream[ChangeBatch]:
        """Yields every settled change under `prefix` once, in whole blocks, from any archive.

        Without `after_height` it begins with the existing records. Fails with `gap` rather than skip.
        """
        arguments = {"prefix": prefix, "after_height": after_height}
        return Stream(self._driver, "follow_changes", arguments, results.read_change_batch)

    def read_history(self, key: str, *, after_height: int | None = None) -> AsyncIterator[Change]:
        """Yields the changes of `key` after `after_height`, or all that are retained, oldest first."""
        return History(
            lambda height: self._call_method("read_history", key=key, after_height=height),
            after_height,
        )

    def read_recording(
        self,
        name: str = "",
        *,
        token: str | None = None,
        follow: bool = False,
        from_latest: bool = False,
    ) -> Stream[RecordingFrame]:
        """Yields the start and every committed transaction of a delegation that has `record`.

        Args:
            name: It may be empty with a token.
            token: Reads as its holder, in place of the client's key or token.
            follow: Waits for later transactions until the name has an outcome.
            from_latest: Begins with the last state that the reader may see.
        """
        arguments = {"name": name, "token": token, "follow": follow, "from_latest": from_latest}
        arguments["pack_updates"] = True
        return Stream(self._driver, "read_recording", arguments, FrameDecoder().read_frame)

    async def delegate(self, name: str, **options: Unpack[DelegateOptions]) -> Delegation:
        """Locks the keys and opens a handle. It is idempotent on `name`, so a retry charges no fee."""
        arguments = convert_options("delegate", options, DelegateOptions)
        return await self._open_handle("delegate", arguments | {"name": name})

    async def attach(
        self, name_or_number: str | int, **options: Unpack[HandleOptions]
    ) -> Delegation:
        """Opens a delegation of this key, and fences the slot's previous holder."""
        arguments = convert_options("attach", options, HandleOptions)
        return await self._open_handle("attach", arguments | {"delegation": name_or_number})

    async def join(self, token: str, **options: Unpack[HandleOptions]) -> Delegation:
        """Opens a handle as a player or a spectator. It needs no key."""
        arguments = convert_options("join", options, HandleOptions)
        return await self._open_handle("join", arguments | {"token": token})

    async def get_delegation(self, name_or_number: str | int) -> DelegationInfo:
        """A name selects this key's latest delegation that has it."""
        fields = await self._call_method("get_delegation", delegation=name_or_number)
        return results.read_delegation_info(fields)

    async def list_delegations(self) -> list[DelegationInfo]:
        """Returns this key's active and resumable delegations."""
        return list(map(results.read_delegation_info, await self._call_method("list_delegations")))

    async def deploy_program(self, module: bytes) -> str:
        """Stores a WebAssembly program on the ledger, unless it is there already. Returns its hash."""
        return str(await self._call_method("deploy_program", module=module))

    async def remove_program(self, program: str) -> None:
        """Removes the program with that hash, which no delegation may use, and frees its quota."""
        await self._call_method("remove_program", hash=program)

    async def resume(
        self, delegation: int, *, program: str | None = None, fuel: int | None = None
    ) -> int:
        """Starts the successor of a resumable delegation, and returns its number."""
        successor = await self._call_method(
            "resume", delegation=delegation, program=program, fuel=fuel
        )
        return int(successor["number"])

    async def retire_names(self, prefix: str) -> None:
        """Refuses every new name of this key's principal with `prefix`, for good, which frees quota."""
        await self._call_method("retire_names", prefix=prefix)

    async def issue_reader_token(self, *, validity_s: float | None = None) -> str:
        """Returns a bearer token that reads this key's private records, for an hour by default."""
        return str(await self._call_method("issue_reader_token", validity_s=validity_s))

    async def get_owner_id(self) -> int:
        """Returns the ID of the principal that has this client's key."""
        return int(await self._call_method("get_owner_id"))

    async def get_height(self) -> int:
        return int(await self._call_method("get_height"))

    def close(self) -> None:
        """Closes every handle and connection. Unanswered requests fail with OutcomeUnknownError."""
        self._driver.close(create_invalid_error("the client is closed"))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.close()
        self._driver.finish_closing()

    async def _call_method(self, method: str, **arguments: object) -> Any:
        return await self._driver.call(CLIENT_TARGET, method, **arguments)

    async def _open_handle(self, method: str, arguments: Fields) -> Delegation:
        driver = self._driver
        handle_id, future = driver.start_call(CLIENT_TARGET, method, arguments | _HANDLE_ARGUMENTS)
        handle = driver.listeners[handle_id] = HandleState(handle_id)
        try:
            await future
        except (asyncio.CancelledError, LeaseholdError):
            driver.release(handle_id)
            raise
        if driver.close_reason is not None:
            raise create_unknown_outcome_error(driver.close_reason)
        handle.is_opening = False
        return Delegation(driver, handle)
