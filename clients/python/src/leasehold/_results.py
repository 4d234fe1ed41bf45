"""The values that the ledger returns."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Literal

from ._records import Records
from ._values import Fields, create_dataclass


@dataclass(frozen=True, slots=True)
class DelegationInfo:
    """A delegation as the ledger has it."""

    number: int
    name: str
    executor: str
    region: str | None
    standby: str | None
    """The attached standby. While it is None, a failure of the executor rolls back."""
    committed_sequence: int
    end_reason: (
        Literal["finished", "timed_out", "moved", "revoked", "lease_expired", "program_failed"]
        | None
    )
    """None while the delegation is active."""
    is_reverted: bool
    """True if no final checkpoint arrived."""
    program_error: str | None
    """Why its program has failed, or why its ticks were not applied as of the last checkpoint."""
    upgrade_error: str | None
    """Why the last replacement of its program has failed."""
    details: Fields = field(repr=False)
    """Every field, including those without an attribute."""

    @property
    def is_active(self) -> bool:
        return self.end_reason is None


def read_delegation_info(fields: Fields) -> DelegationInfo:
    end = fields["end"] or {"reason": None, "is_reverted": False}
    return create_dataclass(
        DelegationInfo,
        fields,
        number=fields["assignment"]["number"],
        end_reason=end["reason"],
        is_reverted=end["is_reverted"],
        details=fields,
    )


@dataclass(frozen=True, slots=True)
class OutcomeEntry:
    """How a name ended. Each name has exactly one."""

    cursor: int
    height: int
    owner: int
    name: str
    number: int
    """The last delegation with this name."""
    outcome: Literal["finished", "timed_out", "abandoned"]
    result: bytes | None
    """The result of the finish."""
    details: Fields = field(repr=False)
    """Every field, including those without an attribute."""


def read_outcome_entry(fields: Fields) -> OutcomeEntry:
    outcome = fields["outcome"]["type"]
    result = fields["outcome"]["value"] if outcome == "finished" else None
    return create_dataclass(OutcomeEntry, fields, outcome=outcome, result=result, details=fields)


@dataclass(frozen=True, slots=True)
class WatchBlock:
    """What one block changed within a watch's filter."""

    height: int
    records: Records
    delegations: Sequence[DelegationInfo]


def read_watch_block(fields: Fields) -> WatchBlock:
    delegations = [read_delegation_info(item) for item in fields["delegations"]]
    return WatchBlock(fields["height"], Records(fields["records"]), delegations)


@dataclass(frozen=True, slots=True)
class Change:
    """One record of the settled view after a block. Without a value and a held credit, it has left."""

    height: int
    sealed_unix_ms: int | None
    """The leader's wall clock. None with the cause `existing`."""
    key: str
    value: bytes | None
    version: str | None
    delegation: int | None
    """The first delegation of the lineage that locks the record."""
    held_credit: int
    cause: Literal[
        "existing",
        "write",
        "lock",
        "return",
        "revert",
        "release",
        "checkpoint",
        "payment",
        "cleanup",
        "private",
        "public",
    ]
    principal: int | None
    """The ID of a write's signer, or of the owner of the delegation that caused the change."""


@dataclass(frozen=True, slots=True)
class ChangeBatch:
    """All changes of one block under a prefix, or a part of the records with which a feed begins."""

    height: int | None
    """The `after_height` with which a new feed continues. None while more existing records follow."""
    changes: Sequence[Change]


def read_changes(fields: Fields) -> list[Change]:
    return [create_dataclass(Change, change) for change in fields["changes"]]


def read_change_batch(fields: Fields) -> ChangeBatch:
    return ChangeBatch(fields["height"], read_changes(fields))
