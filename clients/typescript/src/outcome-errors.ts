/** The errors that describe an outcome, and the conversion of any error that the core reports. */

import { LeaseholdError, RefusedError } from "./errors.js";
import { Records, State, type RecordsFields, type StateFields } from "./records.js";
import type { DelegationInfo, Refusal } from "./types.js";

/** `Client.resolveTransaction` determines the outcome. */
export class OutcomeUnknownError extends LeaseholdError {
  declare readonly transactionId: string;
  declare readonly validUntilHeight: number;
}

export class RolledBackError extends LeaseholdError {
  /** The state that was kept, from which the application continues. */
  declare readonly state: State;
}

/**
 * A rollback that the handle learned of after the ledger had dropped the checkpoint, 10 minutes
 * after the revert. The handle closes. The ledger's records may have changed since.
 */
export class CheckpointExpiredError extends LeaseholdError {
  declare readonly delegationNumber: number;
  declare readonly sequence: number;
}

/** The delegation ended, and the handle has no successor to continue on. */
export class EndedError extends LeaseholdError {
  declare readonly delegation: DelegationInfo;
}

/** The ledger changed a resumable delegation's records, so it cannot continue. */
export class ConflictError extends LeaseholdError {
  declare readonly changedKeys: readonly string[];
  /** All of the delegation's records, as the ledger has them after the change. */
  declare readonly records: Records;
}

const ERROR_CLASSES = {
  refused: RefusedError,
  outcome_unknown: OutcomeUnknownError,
  rolled_back: RolledBackError,
  checkpoint_expired: CheckpointExpiredError,
  ended: EndedError,
  conflict: ConflictError,
  other: LeaseholdError,
};

/** An error as the core reports it. Its further fields become those of the class. */
export interface ErrorFields {
  type: keyof typeof ERROR_CLASSES;
  code: string;
  message: string;
  refusal?: Refusal;
  state?: StateFields;
  records?: RecordsFields;
}

export function createError({ type, code, message, ...details }: ErrorFields): LeaseholdError {
  const { state, records } = details;
  return Object.assign(
    new ERROR_CLASSES[type](code, message),
    details,
    state && { state: new State(state) },
    records && { records: new Records(records) },
  );
}
