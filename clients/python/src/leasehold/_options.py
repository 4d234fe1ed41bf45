"""The arguments of handles and tokens. An absent option has its default, as has None but for `slot`."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Literal, Self, TypeAlias, TypedDict

from ._transaction import Transaction, encode_transaction
from ._values import Fields, convert_duration, order_items


@dataclass(frozen=True, slots=True)
class Payment:
    """An amount that moves between the integers at offset 0 of two records."""

    source: str
    target: str
    amount: int


@dataclass(frozen=True, slots=True)
class Remainder:
    """Lets the temporary records under `prefix` be paid. `target` gets what is left in them."""

    prefix: str
    target: str


@dataclass(frozen=True, slots=True)
class KeySet:
    """The records with one of these keys, or whose key starts with one of these prefixes."""

    keys: Sequence[str] = ()
    prefixes: Sequence[str] = ()


Keys: TypeAlias = KeySet | Iterable[str] | str


def convert_key_set(keys: Keys) -> KeySet:
    if isinstance(keys, KeySet):
        return keys
    return KeySet((keys,) if isinstance(keys, str) else tuple(order_items(keys)))


@dataclass(frozen=True, slots=True)
class TokenRule:
    """One kind of change that a token allows on some records. Its class methods create one."""

    allow: Literal["patch", "put", "delete", "release", "increase", "decrease", "transfer"]
    keys: Sequence[str] = ()
    prefixes: Sequence[str] = ()
    start: int | None = None
    end: int | None = None
    offset: int | None = None
    to: KeySet | None = None
    target_offset: int | None = None

    @classmethod
    def _create_rule(cls, allow: Any, keys: Keys, **details: Any) -> Self:
        key_set = convert_key_set(keys)
        return cls(allow, key_set.keys, key_set.prefixes, **details)

    @classmethod
    def patch(cls, keys: Keys, start: int = 0, end: int | None = None) -> Self:
        """Allows patches of the bytes from `start` to before `end`."""
        return cls._create_rule("patch", keys, start=start, end=end)

    @classmethod
    def put(cls, keys: Keys) -> Self:
        return cls._create_rule("put", keys)

    @classmethod
    def delete(cls, keys: Keys) -> Self:
        return cls._create_rule("delete", keys)

    @classmethod
    def release(cls, keys: Keys) -> Self:
        return cls._create_rule("release", keys)

    @classmethod
    def increase(cls, keys: Keys, offset: int = 0) -> Self:
        return cls._create_rule("increase", keys, offset=offset)

    @classmethod
    def decrease(cls, keys: Keys, offset: int = 0) -> Self:
        return cls._create_rule("decrease", keys, offset=offset)

    @classmethod
    def transfer(
        cls, sources: Keys, targets: Keys, offset: int = 0, target_offset: int = 0
    ) -> Self:
        """Allows transfers in this direction only."""
        to = convert_key_set(targets)
        return cls._create_rule(
            "transfer", sources, to=to, offset=offset, target_offset=target_offset
        )


class TokenOptions(TypedDict, total=False):
    readable: Keys | None
    """The records that the holder sees. The others look absent. All by default."""
    filter_only: bool
    """Allows `readable` to hide public records, which anyone can still read on the ledger."""
    may_read_private: bool
    """Shows every private record. A delegation with any needs this or `readable`."""
    may_finish: bool
    may_call: bool
    """Allows inputs to the delegation's program."""
    may_send: bool
    """Allows messages. They count toward the rates as transactions do."""
    max_bytes: int | None
    """The total size to which the holder may grow its records. 16 KiB by default."""
    transactions_per_second: int | None
    """250 by default. Transactions beyond a rate wait in the holder's handle."""
    bytes_per_second: int | None
    """256 KiB by default."""
    validity_s: float | None
    """One hour by default."""


class HandleOptions(TypedDict, total=False):
    slot: int | None
    """The writer slot, 0 by default. None means `read_only`. A token names its own."""
    read_only: bool
    """Opens no writer slot, and so fences nobody."""
    subscribe: bool
    """Keeps `Delegation.state` current with every writer's transactions."""
    update_interval_s: float | None
    """The executor may hold other writers' updates for this long, 0 by default, to save packets."""
    auto_resume: bool | None
    """Resumes the delegation when it reverts. Needs the owner's key."""
    auto_revoke: bool | None
    """Revokes the delegation if its executor is unreachable. On by default."""
    replay: bool | None
    """Submits rolled-back transactions again on the successor. Implies `auto_resume`."""
    replay_timeout_s: float | None
    """Without a successor after this long, 60 s by default, a replay becomes a rollback."""
    buffer_bytes: int | None
    """Transactions fail with `overloaded` while this much, 4 MiB by default, is uncommitted."""
    max_queue_delay_s: float | None
    """A transaction that the handle could not send within this time fails with `unavailable`."""


class DelegateOptions(HandleOptions, total=False):
    keys: Iterable[str]
    """The keys to lock, absent ones too."""
    prefixes: Iterable[str]
    """Locks every key under these, so that transactions can create and delete such records."""
    temporary: Iterable[str]
    """As `prefixes`, and the ledger deletes their records with the outcome. None may exist yet."""
    remainders: Iterable[Remainder]
    """The temporary records that hold money."""
    private_prefixes: Iterable[str]
    """Until the outcome, only the owner, and tokens that allow it, read the records under these."""
    public: Keys | None
    """Makes every other record private too, also later ones."""
    program: str | None
    """The hash that `Client.deploy_program` returned."""
    tick_period_s: float | None
    """The period of the program's timer. It has none by default."""
    random_seed: int | None
    """A public seed for the program's random numbers, which anyone can then predict."""
    fuel: int | None
    """The fuel of each call: 1,000,000 by default, and at most the chain's `max_call_fuel`."""
    transaction: Transaction | None
    """Runs atomically with the lock. It may also name undelegated records, without locking them."""
    fees: Iterable[Payment]
    """Paid with the lock, and returned if the delegation times out or is abandoned."""
    refunds: Iterable[Payment]
    """Paid from locked records, once, if the delegation times out or is abandoned."""
    executor: str | None
    """The executor that must take the delegation. The least loaded by default."""
    region: str | None
    """The delegation and its successors stay there while it has capacity."""
    standby: bool
    """Replicates the delegation to a second executor, so that the failure of one loses nothing."""
    remote_standby: bool
    """Allows a standby in another region while the primary's has none."""
    reassign: bool
    """Has the ledger start a successor when the executor's lease expires, with no writer between."""
    recovery_timeout_s: float | None
    """How long after a revert the executor may take to commit. 0 by default, or 8 s with a standby."""
    record: bool
    """Has the archives store every committed transaction, for `Client.read_recording`."""
    duration_s: float | None
    """30 minutes by default."""
    checkpoint_interval_s: float | None
    """1 s by default."""
    weight: int | None
    """From 1 to 8: that many times the checkpoint rate when the ledger is overloaded."""


def convert_options(method: str, options: Mapping[str, Any], declaration: type) -> Fields:
    """Returns the native arguments for the `options` of `method`, which `declaration` lists."""
    fields: Fields = {}
    for name, value in options.items():
        if name not in declaration.__annotations__:
            raise TypeError(f"{method}() got an unexpected keyword argument {name!r}")
        if value is None:
            continue
        if name == "tick_period_s":
            fields["tick_ns"] = convert_duration(name, value, 10**9)
        elif name == "transaction":
            fields[name] = encode_transaction(value)
        else:
            fields[name] = convert_key_set(value) if name in ("public", "readable") else value
    if method != "join" and options.get("slot", 0) is None:
        fields["read_only"] = True
    return fields
