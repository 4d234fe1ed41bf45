export { Client, type RecordingFrame, type WatchBlock } from "./client.js";
export type { Delegation } from "./delegation.js";
export {
  CheckpointExpiredError,
  ConflictError,
  EndedError,
  OutcomeUnknownError,
  RolledBackError,
} from "./outcome-errors.js";
export { LeaseholdError, RefusedError } from "./errors.js";
export type { ConnectionState, HandleEvent } from "./handle.js";
export type * from "./options.js";
export type { CreditHold, Records, State } from "./records.js";
export { Transaction, type Value } from "./transaction.js";
export type * from "./types.js";
