import { assertCurrent } from "./behind.js";
import type { HeaderProof } from "./headers.js";
import { getSettledPosition, listCredited } from "./settlement.js";

/** Remembers one client's verified reads and writes, so that its later reads reflect them (S11). */
export class Session {
  private rootHeight = 0n;
  /** The stream position after the newest write, by destination and then by source. */
  private readonly positions: bigint[][] = [];

  /** Returns the lowest root height of the answer to a read that starts now. */
  getRootHeight(): bigint {
    return this.rootHeight;
  }

  raiseRootHeight(height: bigint): void {
    this.rootHeight = selectLarger(this.rootHeight, height);
  }

  /** destinationMask is that of an outcome in or before header. */
  recordProof({ header, root }: Pick<HeaderProof, "header" | "root">, destinationMask = 0n): void {
    this.raiseRootHeight(root.header.height);
    for (const [destination, position] of listCredited(header, destinationMask)) {
      const bySource = (this.positions[destination] ??= []);
      bySource[header.shard] = selectLarger(bySource[header.shard] ?? 0n, position);
    }
  }

  /** Returns a check that the head of an account's owner reflects all that has been recorded so far. A slot move carries all earlier credits with it. */
  createCheck(needsCredits = true): (head: HeaderProof) => void {
    const { rootHeight } = this;
    const positions = needsCredits ? structuredClone(this.positions) : [];
    return (head) => {
      const { header, root } = head;
      const hasCredits = positions[header.shard]?.every((position, source) => getSettledPosition(head, source) >= position) ?? true;
      assertCurrent(
        hasCredits && root.header.height >= rootHeight,
        `shard ${header.shard} at root height ${root.header.height} is behind this client's earlier reads or writes`,
      );
    };
  }
}

function selectLarger(first: bigint, second: bigint): bigint {
  return first > second ? first : second;
}
