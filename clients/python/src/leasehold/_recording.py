"""The frames of a recorded delegation."""

from collections.abc import Sequence
from dataclasses import dataclass

from ._records import State, apply_update
from ._values import Fields, create_dataclass


@dataclass(frozen=True, slots=True)
class RecordingFrame:
    """The first state of a read, or the state after a committed transaction or addition of keys."""

    sequence: int
    state: State
    changed_keys: Sequence[str]
    """All keys in the first frame, and after missed transactions."""
    time_ms: int
    """Since the start of the match, without the pauses between delegations."""
    writer: int | None
    """The slot that submitted the transaction, if one did."""
    input: bytes | None
    """Of a call of the program, if the reader may see that slot's inputs."""
    missed_count: int
    """The transactions since the previous frame that no archive has. `state` includes them."""


class FrameDecoder:
    """Applies each packed frame to the state of the previous one."""

    _state: State

    def read_frame(self, fields: Fields) -> RecordingFrame:
        if fields["state"] is None:
            self._state, changed_keys = apply_update(self._state, fields | {"keys": None})
            self._state.delegation = fields["delegation"]
        else:
            self._state, changed_keys = State(fields["state"]), fields["changed_keys"]
        return create_dataclass(
            RecordingFrame, fields, state=self._state, changed_keys=changed_keys
        )
