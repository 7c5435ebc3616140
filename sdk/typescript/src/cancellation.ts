import { checkKeys } from "./arguments.js";

/** It outlasts a transfer's validity, so a working network always proves an outcome in time. */
export const DEFAULT_TIMEOUT_MS = 60_000;

export interface CallOptions {
  /** The default aborts after 60 s without progress. */
  signal?: AbortSignal;
}

/** Returns the signal of a call, or one that aborts after timeoutMs. It refuses any other option. */
export function getSignal(options: CallOptions, timeoutMs = DEFAULT_TIMEOUT_MS): AbortSignal {
  checkCallOptions(options);
  return options.signal ?? AbortSignal.timeout(timeoutMs);
}

export function checkCallOptions(options: CallOptions, ...otherKeys: string[]): void {
  if (options instanceof AbortSignal) throw new TypeError("options is an AbortSignal, expected { signal }");
  checkKeys("options", options, ["signal", ...otherKeys]);
}

/** Returns the result of promise, or throws the reason of signal as soon as that aborts. */
export function awaitWithSignal<T>(promise: Promise<T>, signal?: AbortSignal): Promise<T> {
  if (!signal) return promise;
  return new Promise((resolve, reject) => {
    const abortWait = () => reject(signal.reason as Error);
    if (signal.aborted) abortWait();
    signal.addEventListener("abort", abortWait);
    promise.then(resolve, reject).finally(() => signal.removeEventListener("abort", abortWait));
  });
}

/** Runs call with a signal that aborts with parent, after timeoutMs, and when call has ended. */
export async function runWithTimeout<T>(timeoutMs: number, parent: AbortSignal | undefined, call: (signal: AbortSignal) => Promise<T>): Promise<T> {
  parent?.throwIfAborted();
  const controller = new AbortController();
  const abortCall = () => controller.abort(parent?.reason);
  const timer = setTimeout(() => controller.abort(new DOMException(`the timeout of ${timeoutMs} ms has expired`, "TimeoutError")), timeoutMs);
  parent?.addEventListener("abort", abortCall);
  try {
    return await call(controller.signal);
  } finally {
    clearTimeout(timer);
    parent?.removeEventListener("abort", abortCall);
    controller.abort();
  }
}
