import { MAX_ROOT_AGE_MS, type NetworkClock } from "./clock.js";
import type { Connection } from "./connection.js";

/** A survey asks the second sample only if the first has no recent root block. */
const SAMPLE_SIZES = [8, 64];
const POLL_TIMEOUT_MS = 4_000;

interface SurveyTarget {
  clock: NetworkClock;
  getEpoch: () => number;
  /** Verifies the node's newest root block. */
  fetchRoot: (connection: Connection, signal: AbortSignal) => Promise<void>;
}

/**
 * Finds the newest root block among several nodes. A valid proof can be old: a node that is cut off or has exited still
 * proves its last root block. Only another node's proof shows that.
 */
export class Survey {
  private running?: Promise<void>;
  private endTimeMs?: number;

  constructor(private readonly target: SurveyTarget) {}

  /** Returns a check, for the end of a read that starts now, of whether its answer is the client's first or is not recent. */
  createCheck(): () => boolean {
    const { endTimeMs } = this;
    return () => endTimeMs === undefined || !(this.hasRecentRoot() || performance.now() - endTimeMs < MAX_ROOT_AGE_MS);
  }

  /** Concurrent calls share one survey, which ends by its own timeouts. signal ends only the caller's wait. */
  pollNodes(connections: Connection[], signal: AbortSignal): Promise<void> {
    const running = (this.running ??= this.pollSamples(connections).finally(() => (this.running = undefined)));
    return new Promise((resolve) => {
      const finishWait = () => {
        signal.removeEventListener("abort", finishWait);
        resolve();
      };
      signal.addEventListener("abort", finishWait);
      void running.finally(finishWait);
      if (signal.aborted) finishWait();
    });
  }

  private hasRecentRoot(): boolean {
    return this.target.clock.computeAgeMs() <= MAX_ROOT_AGE_MS;
  }

  private async pollSamples([...remaining]: Connection[]): Promise<void> {
    for (const size of SAMPLE_SIZES) {
      const sample = Array.from({ length: size }).flatMap(() => remaining.splice(Math.floor(Math.random() * remaining.length), 1));
      // Following the epochs from an old node's to the current one can take many timeouts.
      let epoch;
      do {
        epoch = this.target.getEpoch();
        await this.pollSample(sample);
      } while (!this.hasRecentRoot() && this.target.getEpoch() > epoch);
      if (this.hasRecentRoot()) break;
    }
    this.endTimeMs = performance.now();
  }

  /** Once it has a recent root block, it does not wait for the slowest third. */
  private async pollSample(sample: Connection[]): Promise<void> {
    const calls = new AbortController();
    const timer = setTimeout(() => calls.abort(), POLL_TIMEOUT_MS);
    const pending = new Set<Promise<unknown>>();
    for (const connection of sample) {
      const call: Promise<unknown> = Promise.allSettled([this.target.fetchRoot(connection, calls.signal)]).then(() => pending.delete(call));
      pending.add(call);
    }
    while (pending.size > (this.hasRecentRoot() ? sample.length / 3 : 0)) await Promise.race(pending);
    clearTimeout(timer);
    calls.abort();
  }
}
