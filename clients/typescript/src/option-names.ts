/** Refuses an option that its method does not have, and which would silently have no effect. */

import { createInvalidError } from "./errors.js";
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
  validityMs: 0,
};

export const TOKEN_OPTIONS: OptionNames<TokenOptions> = {
  bytesPerSecond: 0,
  filterOnly: 0,
  keys: 0,
  maxBytes: 0,
  mayCall: 0,
  mayFinish: 0,
  maySend: 0,
  operations: 0,
  readable: 0,
  rules: 0,
  transactionsPerSecond: 0,
  validityMs: 0,
};

export function checkOptions<T extends object>(options: T, names: object, method: string): T {
  for (const [name, value] of Object.entries(options)) {
    if (value !== undefined && !Object.hasOwn(names, name))
      throw createInvalidError(`the option "${name}" is unknown to ${method}`);
  }
  return options;
}

/** The index of a method's parameter that takes options, their names if limited, and its other type. */
type OptionParameter = readonly [index: number, names?: object, otherType?: "number"];
type Method = (...parameters: unknown[]) => unknown;

function isPlainObject(value: unknown): value is object {
  return value instanceof Object && Object.getPrototypeOf(value) === Object.prototype;
}

/**
 * Makes each method of `prototype` check its options. JavaScript drops surplus arguments, so any
 * other plain object counts as options too, of which none is known.
 */
export function guardMethods<T extends object>(
  prototype: T,
  optionParameters: Partial<Record<keyof T, OptionParameter>>,
): void {
  for (const [name, { value }] of Object.entries(Object.getOwnPropertyDescriptors(prototype))) {
    if (typeof value !== "function" || name === "constructor") continue;
    const method = value as Method;
    const isAsync = Object.prototype.toString.call(method) === "[object AsyncFunction]";
    const [optionIndex, names, otherType] = optionParameters[name as keyof T] ?? [];
    const checkParameter = (parameter: unknown, index: number): void => {
      if (index !== optionIndex) {
        if (isPlainObject(parameter)) checkOptions(parameter, {}, name);
      } else if (names && parameter !== undefined && typeof parameter !== otherType) {
        if (typeof parameter !== "object" || parameter === null)
          throw createInvalidError(`the options of ${name} must be an object`);
        checkOptions(parameter, names, name);
      }
    };
    const guardedMethod: Method = function (this: T, ...parameters) {
      try {
        parameters.forEach(checkParameter);
      } catch (error) {
        if (isAsync) return Promise.reject(error as Error);
        throw error;
      }
      return method.apply(this, parameters);
    };
    Object.defineProperty(prototype, name, { value: guardedMethod });
  }
}
