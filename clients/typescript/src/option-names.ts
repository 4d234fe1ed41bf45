/** The options that each method has. */

import type {
  AddKeysOptions,
  ClientOptions,
  DelegateOptions,
  HandleOptions,
  JoinOptions,
  LockOptions,
  MessageOptions,
  ObserverTokenOptions,
  ProgramChange,
  RecordingOptions,
  TokenOptions,
} from "./options.js";

/** The compiler checks that such a list has each option of `T`, and no other. */
export type OptionNames<T> = Record<keyof T, 0>;

export const CLIENT_OPTIONS: OptionNames<ClientOptions> = {
  archiveUrls: 0,
  relays: 0,
  chainId: 0,
  createSocket: 0,
  key: 0,
  ledgerUrls: 0,
  timeoutMs: 0,
  token: 0,
};

export const JOIN_OPTIONS: OptionNames<JoinOptions> = {
  autoRevoke: 0,
  bufferBytes: 0,
  maxQueueDelayMs: 0,
  subscribe: 0,
  updateIntervalMs: 0,
};

export const HANDLE_OPTIONS: OptionNames<HandleOptions> = {
  ...JOIN_OPTIONS,
  autoResume: 0,
  replay: 0,
  replayTimeoutMs: 0,
  slot: 0,
};

const LOCK_OPTIONS: OptionNames<LockOptions> = { fees: 0, refunds: 0, transaction: 0 };

export const ADD_KEYS_OPTIONS: OptionNames<AddKeysOptions> = { ...LOCK_OPTIONS, requestId: 0 };

export const MESSAGE_OPTIONS: OptionNames<MessageOptions> = { observers: 0, slots: 0 };

export const PROGRAM_CHANGE_OPTIONS: OptionNames<ProgramChange> = { fuel: 0, program: 0 };

export const RECORDING_OPTIONS: OptionNames<RecordingOptions> = {
  follow: 0,
  fromLatest: 0,
  token: 0,
};

export const DELEGATE_OPTIONS: OptionNames<DelegateOptions> = {
  ...HANDLE_OPTIONS,
  ...LOCK_OPTIONS,
  ...PROGRAM_CHANGE_OPTIONS,
  checkpointIntervalMs: 0,
  durationMs: 0,
  executor: 0,
  keys: 0,
  prefixes: 0,
  privatePrefixes: 0,
  public: 0,
  randomSeed: 0,
  reassign: 0,
  record: 0,
  recoveryTimeoutMs: 0,
  region: 0,
  remainders: 0,
  remoteStandby: 0,
  standby: 0,
  temporary: 0,
  tickMs: 0,
  weight: 0,
};

export const OBSERVER_TOKEN_OPTIONS: OptionNames<ObserverTokenOptions> = {
  delayMs: 0,
  mayReadPrivate: 0,
  validityMs: 0,
};

export const TOKEN_OPTIONS: OptionNames<TokenOptions> = {
  bytesPerSecond: 0,
  filterOnly: 0,
  keys: 0,
  maxBytes: 0,
  mayCall: 0,
  mayFinish: 0,
  mayReadPrivate: 0,
  maySend: 0,
  operations: 0,
  readable: 0,
  rules: 0,
  transactionsPerSecond: 0,
  validityMs: 0,
};
