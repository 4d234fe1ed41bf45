/** Promise helpers. */

export interface Deferred<T> {
  promise: Promise<T>;
  resolve: (value: T) => void;
  reject: (error: Error) => void;
}

/** A rejection that nobody awaits is not an unhandled one: the handle also reports it as an event. */
export function createDeferred<T>(): Deferred<T> {
  const deferred = {} as Deferred<T>;
  deferred.promise = new Promise((resolve, reject) => {
    deferred.resolve = resolve;
    deferred.reject = reject;
  });
  deferred.promise.catch(() => undefined);
  return deferred;
}

export function sleep(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/** Resolves to `undefined` if `promise` takes longer than `timeoutMs`. */
export async function raceTimeout<T>(
  promise: Promise<T>,
  timeoutMs: number,
): Promise<T | undefined> {
  const timeout = createDeferred<undefined>();
  const timer = setTimeout(timeout.resolve, timeoutMs, undefined);
  try {
    return await Promise.race([promise, timeout.promise]);
  } finally {
    clearTimeout(timer);
  }
}

/**
 * Collects the items of concurrent calls, and passes them to `processItems` together. It returns
 * one result per item.
 */
export function createBatcher<I, R>(
  maxItems: number,
  processItems: (items: I[]) => Promise<readonly R[]>,
): (item: I) => Promise<R> {
  const BATCH_DELAY_MS = 5;
  let open: { items: I[]; results: Promise<readonly R[]> } | undefined;
  return async (item) => {
    if (!open || open.items.length === maxItems) {
      const items: I[] = [];
      const results = sleep(BATCH_DELAY_MS).then(() => {
        if (open?.items === items) open = undefined;
        return processItems(items);
      });
      open = { items, results };
    }
    const index = open.items.push(item) - 1;
    return (await open.results)[index] as R;
  };
}
