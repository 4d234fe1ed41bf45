/** Refuses a misspelt option, which would silently have no effect. */

import { createInvalidError } from "./errors.js";
import type { AddKeysOptions, ClientOptions, DelegateOptions, TokenOptions } from "./options.js";

type OptionName =
  keyof (AddKeysOptions & ClientOptions & DelegateOptions & TokenOptions) | "minHeight";

/** One object may serve several methods, so each accepts the names of all. */
const OPTION_NAMES: Record<OptionName, 0> = {
  autoResume: 0,
  autoRevoke: 0,
  bufferBytes: 0,
  bytesPerSecond: 0,
  chainId: 0,
  checkpointIntervalMs: 0,
  createSocket: 0,
  durationMs: 0,
  executor: 0,
  fees: 0,
  filterOnly: 0,
  fuel: 0,
  key: 0,
  keys: 0,
  ledgerUrls: 0,
  maxBytes: 0,
  mayCall: 0,
  mayFinish: 0,
  minHeight: 0,
  operations: 0,
  prefixes: 0,
  privatePrefixes: 0,
  program: 0,
  randomSeed: 0,
  readable: 0,
  reassign: 0,
  refunds: 0,
  region: 0,
  remainders: 0,
  remoteStandby: 0,
  replay: 0,
  replayTimeoutMs: 0,
  requestId: 0,
  rules: 0,
  slot: 0,
  standby: 0,
  subscribe: 0,
  temporary: 0,
  tickMs: 0,
  timeoutMs: 0,
  token: 0,
  transaction: 0,
  transactionsPerSecond: 0,
  validityMs: 0,
  weight: 0,
};

export function checkOptions<T extends object>(options: T, names: object = OPTION_NAMES): T {
  for (const [name, value] of Object.entries(options)) {
    if (value !== undefined && !(name in names))
      throw createInvalidError(`the option "${name}" is unknown`);
  }
  return options;
}
