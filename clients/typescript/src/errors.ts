/** The SDK's errors. Only the code `outcome_unknown` leaves open whether a request took effect. */

import type { Records, State } from "./records.js";
import type { DelegationInfo, Refusal } from "./wire/types.js";

export class LeaseholdError extends Error {
  constructor(
    /** The stable name that the command line and the HTTP API also use. */
    readonly code: string,
    message: string,
  ) {
    super(message);
    this.name = new.target.name;
  }
}

/** The ledger, an executor or the SDK refused a request, which changed nothing. */
export class RefusedError extends LeaseholdError {
  constructor(readonly refusal: Refusal) {
    super(refusal.type === "not_leader" ? "unavailable" : refusal.type, describeRefusal(refusal));
  }
}

function describeRefusal({ type, value }: Refusal): string {
  if (type === "delegated")
    return `key ${JSON.stringify(value.key)} is locked by delegation ${String(value.delegation)}`;
  if (type === "too_large")
    return `${value.subject} is ${String(value.size)}, above the limit of ${String(value.limit)}`;
  if (type === "name_conflict")
    return `the name ${JSON.stringify(value.name)} belongs to delegation ${String(value.delegation)}, which has other keys`;
  if (type === "gap")
    return `the requested position is no longer retained; the oldest is ${String(value.oldest)}`;
  if (value === null) return type;
  const stringify = (_: string, field: unknown): unknown =>
    typeof field === "bigint" ? String(field) : field;
  return `${type}: ${typeof value === "string" ? value : JSON.stringify(value, stringify)}`;
}

export function createInvalidError(message: string): RefusedError {
  return new RefusedError({ type: "invalid", value: message });
}

export function hasCode(error: unknown, ...codes: string[]): error is LeaseholdError {
  return error instanceof LeaseholdError && codes.includes(error.code);
}

/** `Client.resolveTransaction` determines the outcome. */
export class OutcomeUnknownError extends LeaseholdError {
  constructor(
    readonly transactionId: string,
    readonly validUntilHeight: number,
  ) {
    super(
      "outcome_unknown",
      `transaction ${transactionId} got no answer before the timeout, and may take effect until height ${String(validUntilHeight)}`,
    );
  }
}

export class RolledBackError extends LeaseholdError {
  constructor(
    /** The state that was kept, from which the application continues. */
    readonly state: State,
  ) {
    super(
      "rolled_back",
      `delegation ${String(state.delegation)} was rolled back to sequence ${String(state.sequence)}`,
    );
  }
}

/**
 * A rollback that the handle learned of after the ledger had dropped the checkpoint, 10 minutes
 * after the revert. The handle closes. The ledger's records may have changed since.
 */
export class CheckpointExpiredError extends LeaseholdError {
  constructor(readonly delegation: DelegationInfo) {
    super(
      "rolled_back",
      `delegation ${String(delegation.assignment.number)} was rolled back to sequence ${String(delegation.committedSequence)}, and the ledger no longer retains that state`,
    );
  }
}

/** The delegation ended, and the handle has no successor to continue on. */
export class EndedError extends LeaseholdError {
  constructor(readonly delegation: DelegationInfo) {
    super(
      "stale_delegation",
      `delegation ${String(delegation.assignment.number)} is no longer active`,
    );
  }
}

/** The ledger changed a resumable delegation's records, so it cannot continue. */
export class ConflictError extends LeaseholdError {
  constructor(
    readonly changedKeys: readonly string[],
    /** All of the delegation's records, as the ledger has them after the change. */
    readonly records: Records,
  ) {
    super(
      "resume_conflict",
      `the delegation cannot be resumed, because these keys changed: ${JSON.stringify(changedKeys)}`,
    );
  }
}
