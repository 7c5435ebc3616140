/** Lets concurrent callers share one call. The call ends when the last of them has aborted. */
export class SharedCall<T> {
  private current?: { promise: Promise<T>; controller: AbortController; callerCount: number };

  /** Waits for the running call, or starts call. Throws the call's error, or the reason of signal if other callers remain. */
  joinCall(call: (signal: AbortSignal) => Promise<T>, signal: AbortSignal): Promise<T> {
    signal.throwIfAborted();
    if (!this.current) {
      const controller = new AbortController();
      const promise: Promise<T> = call(controller.signal).finally(() => {
        if (this.current?.promise === promise) this.current = undefined;
      });
      this.current = { promise, controller, callerCount: 0 };
    }
    const { current } = this;
    current.callerCount++;
    return new Promise((resolve, reject) => {
      const leaveCall = () => {
        if (--current.callerCount > 0) return reject(signal.reason as Error);
        if (this.current === current) this.current = undefined;
        current.controller.abort(signal.reason); // Its error then names the last failure.
      };
      signal.addEventListener("abort", leaveCall);
      current.promise.then(resolve, reject).finally(() => signal.removeEventListener("abort", leaveCall));
    });
  }
}
