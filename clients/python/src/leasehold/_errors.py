"""The SDK's errors. Only OutcomeUnknownError leaves open whether a request took effect."""

from collections.abc import Sequence
from typing import Final

from ._records import Records, State
from ._results import DelegationInfo, read_delegation_info
from ._values import Fields


class LeaseholdError(Exception):
    def __init__(self, details: Fields) -> None:
        super().__init__(details)
        self.details = details
        """Every field of the error."""
        self.code: str = details["code"]
        """The stable name that the command line and the HTTP API also use."""

    def __str__(self) -> str:
        return str(self.details["message"])

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self.code!r}, {str(self)!r})"


class RefusedError(LeaseholdError):
    """The ledger, an executor or the SDK refused a request, which changed nothing."""


class OutcomeUnknownError(LeaseholdError):
    @property
    def is_resolvable(self) -> bool:
        """Whether `Client.resolve_transaction` can determine the outcome."""
        return "transaction_id" in self.details


class RolledBackError(LeaseholdError):
    @property
    def state(self) -> State | None:
        """The state that was kept, unless the ledger no longer has it."""
        return State(self.details["state"]) if "state" in self.details else None


class EndedError(LeaseholdError):
    """The delegation ended, and the handle has no successor to continue on."""

    @property
    def delegation(self) -> DelegationInfo:
        return read_delegation_info(self.details["delegation"])


class ConflictError(LeaseholdError):
    """The ledger changed a resumable delegation's records, so it cannot continue."""

    @property
    def changed_keys(self) -> Sequence[str]:
        return list(self.details["changed_keys"])

    @property
    def records(self) -> Records:
        """All of the delegation's records, as the ledger has them after the change."""
        return Records(self.details["records"])


_CLASSES_BY_CODE: Final = {"outcome_unknown": OutcomeUnknownError, "rolled_back": RolledBackError}
_CLASSES_BY_TYPE: Final = {"refused": RefusedError, "ended": EndedError, "conflict": ConflictError}


def read_error(details: Fields) -> LeaseholdError:
    default_class = _CLASSES_BY_TYPE.get(details["type"], LeaseholdError)
    return _CLASSES_BY_CODE.get(details["code"], default_class)(details)


def create_invalid_error(message: str) -> LeaseholdError:
    refusal = {"type": "invalid", "value": message}
    return read_error(
        {"type": "refused", "code": "invalid", "message": message, "refusal": refusal}
    )


def create_unknown_outcome_error(reason: LeaseholdError) -> LeaseholdError:
    message = f"the outcome is unknown, because {reason}"
    return read_error({"type": "other", "code": "outcome_unknown", "message": message})
