/** The SDK's errors. Only the code `outcome_unknown` leaves open whether a request took effect. */

import type { Refusal } from "./types.js";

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
  declare readonly refusal: Refusal;
}

export function createInvalidError(message: string): LeaseholdError {
  const refusal = { type: "invalid", value: message } as const;
  return Object.assign(new RefusedError("invalid", message), { refusal });
}
