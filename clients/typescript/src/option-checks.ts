/** Refuses an option that its method does not have, and which would silently have no effect. */

import { createInvalidError } from "./errors.js";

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
