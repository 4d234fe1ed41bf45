export { Client, type ClientOptions, type DelegateOptions, type WatchBlock } from "./client.js";
export type { Delegation, TokenOptions } from "./delegation.js";
export {
  CheckpointExpiredError,
  ConflictError,
  EndedError,
  LeaseholdError,
  OutcomeUnknownError,
  RefusedError,
  RolledBackError,
} from "./errors.js";
export type { HandleEvent, HandleOptions } from "./handle.js";
export type { Applied, Committed } from "./pipeline.js";
export type { Records, State } from "./records.js";
export { Transaction, type Value } from "./transaction.js";
export type { LeaseInfo, OutcomeEntry, Receipt } from "./wire/ledger.js";
export type { Assignment, DelegationInfo, Refusal } from "./wire/types.js";
