// The records of a payer's journal, in the format of the Go client.
import { concatBytes, equalBytes } from "@noble/curves/utils.js";
import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { hex, utf8 } from "@scure/base";

import type { Boundary, OrderDebit } from "./debitlog.js";
import { decodeValue, encodeBytes, encodeList, encodeUint, type Reader } from "./encoding.js";
import { deriveSecret, ID_SIZE, type Signer } from "./keys.js";
import { convertResult } from "./status.js";
import { encodeTransfer, readTransfer } from "./transfer.js";

const RECORD_VERSION = 1;
const MAX_RECORD_ENTRIES = 512;
/** The time for which debits wait to share a record. */
const FLUSH_DELAY_MS = 1_000;

/**
 * A disposable cache of one payer's debits, which saves a later Payer their download. Its records carry a MAC from the payer's key,
 * so one that is lost, damaged, repeated or foreign costs only time.
 */
export interface Journal {
  /** Returns the arguments of earlier appendRecord calls, in any order. */
  readRecords: () => Promise<Uint8Array[]> | Uint8Array[];
  appendRecord: (record: Uint8Array) => Promise<void> | void;
}

interface Entries {
  boundaries: Boundary[];
  debits: OrderDebit[];
}

/** Batches the entries of a journal. */
export class JournalWriter {
  private macKey?: Uint8Array;
  private readonly pending: Entries = { boundaries: [], debits: [] };
  private timer?: ReturnType<typeof setTimeout>;
  private writing = Promise.resolve();
  private failure?: { error: unknown };

  /** getRootBlock returns a root block at which every entry so far is final. */
  constructor(
    private readonly journal: Journal,
    private readonly key: Signer,
    private readonly networkId: string,
    private readonly getRootBlock: () => string,
  ) {}

  private async getMacKey(): Promise<Uint8Array> {
    return (this.macKey ??= await deriveSecret(this.key, "salvora order journal"));
  }

  /** Returns the authentic records of this network. */
  async readRecords(): Promise<(Entries & { rootBlock: string })[]> {
    try {
      const macKey = await this.getMacKey();
      return (await this.journal.readRecords()).flatMap((data) => {
        const [encoding, mac] = [data.subarray(0, -sha256.outputLen), data.subarray(-sha256.outputLen)];
        const record = equalBytes(mac, hmac(sha256, macKey, encoding)) && encoding[0] === RECORD_VERSION && decodeValue(encoding, readRecord);
        return record && record.networkId === this.networkId ? [record] : [];
      });
    } catch (error) {
      this.failure ??= { error };
      return [];
    }
  }

  addEntries({ boundaries = [], debits = [] }: Partial<Entries>): void {
    this.pending.boundaries.push(...boundaries);
    for (const debit of debits) this.pending.debits.push(debit);
    if (boundaries.length + debits.length > 0) this.timer ??= setTimeout(() => void this.writeRecords(), FLUSH_DELAY_MS);
  }

  /** Writes the pending entries, and throws the journal's first error. */
  async flushRecords(): Promise<void> {
    await this.writeRecords();
    if (this.failure) throw this.failure.error;
  }

  private writeRecords(): Promise<void> {
    clearTimeout(this.timer);
    this.timer = undefined;
    for (const { boundaries, debits } = this.pending; boundaries.length + debits.length > 0; ) {
      const encoding = concatBytes(
        Uint8Array.of(RECORD_VERSION),
        hex.decode(this.networkId),
        encodeBytes(utf8.decode(this.getRootBlock())),
        encodeList(boundaries.splice(0, MAX_RECORD_ENTRIES).map(({ count, timestampMs }) => concatBytes(encodeUint(count), encodeUint(timestampMs)))),
        encodeList(debits.splice(0, MAX_RECORD_ENTRIES).map(encodeDebit)),
      );
      const appendRecord = async () => this.journal.appendRecord(concatBytes(encoding, hmac(sha256, await this.getMacKey(), encoding)));
      this.writing = this.writing.then(appendRecord).catch((error: unknown) => void (this.failure ??= { error }));
    }
    return this.writing;
  }
}

function encodeDebit({ transfer, index, status, timestampMs }: OrderDebit): Uint8Array {
  return concatBytes(encodeTransfer(transfer), encodeUint(index), encodeUint(status === "committed" ? 0 : 1), encodeUint(timestampMs));
}

function readRecord(reader: Reader) {
  reader.readVersion("order journal record", RECORD_VERSION);
  return {
    networkId: hex.encode(reader.readFixed(ID_SIZE)),
    rootBlock: utf8.encode(reader.readBytes()),
    boundaries: reader.readList(() => ({ count: reader.readUint(), timestampMs: reader.readUint() })),
    debits: reader.readList(() => ({ transfer: readTransfer(reader), index: reader.readUint(), status: convertResult(reader.readEnum(1)), timestampMs: reader.readUint() })),
  };
}
