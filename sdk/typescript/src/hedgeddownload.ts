// Reads a payer's debits from several sources, of which any can be silent. Go's hedgedDownload has the same rule.
import type { Boundary } from "./debitlog.js";

const POLL_INTERVAL_MS = 50;

/** Returns once the download is complete, or throws. It must end with signal. */
export type DebitSource = (signal: AbortSignal) => Promise<void>;

interface DownloadOptions {
  /** In the order of preference. */
  sources: DebitSource[];
  hedgeDelayMs: number;
  isComplete: () => boolean;
  /** Returns the last missing debit, and the time after which all debits are known. */
  getProgress: () => Boundary;
}

interface SourceState {
  read: DebitSource;
  attemptCount: number;
  /** At the start of the latest attempt. */
  lastMissing?: bigint;
  /** Is set while it runs, and never rejects. */
  attempt?: Promise<void>;
  error?: unknown;
}

/**
 * Reads one source at a time while that makes progress. After each hedgeDelayMs without any, it starts another one and cancels none,
 * so that a silent source delays no other, and a slow one gets the time that it needs. Returns the latest error of each source.
 */
export async function runHedgedDownload({ sources, hedgeDelayMs, isComplete, getProgress }: DownloadOptions, signal: AbortSignal): Promise<unknown[]> {
  const states = sources.map((read): SourceState => ({ read, attemptCount: 0 }));
  const controller = new AbortController();
  const sourceSignal = AbortSignal.any([signal, controller.signal]);
  const listAttempts = () => states.map(({ attempt }) => attempt).filter((attempt) => attempt !== undefined);
  let wakeLoop: (() => void) | undefined;
  const timer = setInterval(() => wakeLoop?.(), POLL_INTERVAL_MS);
  const startAttempt = (state: SourceState, lastMissing: bigint) => {
    [state.lastMissing, state.attemptCount] = [lastMissing, state.attemptCount + 1];
    state.attempt = state
      .read(sourceSignal)
      .catch((error: unknown) => void (state.error = error))
      .finally(() => {
        state.attempt = undefined;
        wakeLoop?.();
      });
  };
  try {
    for (let progress = getProgress(), progressTimeMs = performance.now(); !isComplete() && !signal.aborted; ) {
      const latest = getProgress();
      if (latest.count !== progress.count || latest.timestampMs !== progress.timestampMs) [progress, progressTimeMs] = [latest, performance.now()];
      // Another source may have filled the gap at which an attempt has failed.
      const [due] = states.filter(({ attempt, lastMissing }) => !attempt && lastMissing !== latest.count).sort((first, second) => first.attemptCount - second.attemptCount);
      const isIdle = listAttempts().length === 0;
      if (!due && isIdle) break;
      if (due && (isIdle || performance.now() - progressTimeMs >= hedgeDelayMs)) {
        progressTimeMs = performance.now();
        startAttempt(due, latest.count);
      } else await new Promise<void>((resolve) => (wakeLoop = resolve));
    }
    if (signal.aborted) await Promise.all(listAttempts()); // Their errors name the last failures.
    return states.map(({ error }) => error).filter((error) => error !== undefined);
  } finally {
    clearInterval(timer);
    controller.abort();
  }
}
