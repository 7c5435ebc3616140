// The records of a payer's journal, in the format of the Go client.
import { concatBytes } from "@noble/curves/utils.js";
import { hex, utf8 } from "@scure/base";

import { parseRootReference } from "./ancestry.js";
import { awaitWithSignal, runWithTimeout } from "./cancellation.js";
import type { Boundary, OrderDebit } from "./debitlog.js";
import { decodeValue, encodeBytes, encodeList, encodeUint, type Reader } from "./encoding.js";
import { ID_SIZE, type Signer } from "./keys.js";
import { createRecordAuthenticator, type RecordAuthenticator } from "./recordauthenticator.js";
import { convertResult } from "./status.js";
import { encodeTransfer, readTransfer } from "./transfer.js";

const RECORD_VERSION = 2;
const MAX_RECORD_ENTRIES = 512;
/** The time for which debits wait to share a record. */
const FLUSH_DELAY_MS = 1_000;
/** Bounds the wait for one call of the journal, with the signatures that it needs. */
const CALL_TIMEOUT_MS = 30_000;

/**
 * A disposable cache of one payer's debits, which saves a later Payer their download. Its records are authenticated by the payer's key,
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

interface JournalRecord extends Entries {
  rootBlock: string;
  /** The root blocks of other records that the writer has verified to be in the chain of this one. Version 1 has none. */
  ancestors?: string[];
}

/**
 * Returns the root blocks of records that none of them names as an ancestor. A chain that has those has all records. The newest root block
 * alone would not show that: its writer may have read the journal before another one appended a record of a lost chain. The records of
 * version 1 count as one chain.
 */
export function listTips(records: JournalRecord[]): string[] {
  const unlinked = records.filter(({ ancestors }) => !ancestors).map(({ rootBlock }) => parseRootReferenceWithText(rootBlock));
  const newestUnlinked = unlinked.sort((first, second) => Number(first.timestampMs - second.timestampMs)).slice(-1);
  const tips = new Set([...records.filter(({ ancestors }) => ancestors), ...newestUnlinked].map(({ rootBlock }) => rootBlock));
  for (const { rootBlock, ancestors = [] } of records) for (const ancestor of ancestors) if (ancestor !== rootBlock) tips.delete(ancestor);
  return [...tips];
}

function parseRootReferenceWithText(rootBlock: string) {
  return { rootBlock, ...parseRootReference(rootBlock) };
}

/** Batches the entries of a journal. */
export class JournalWriter {
  private authenticator?: RecordAuthenticator;
  private readonly pending: Entries = { boundaries: [], debits: [] };
  /** The root blocks that the next record names: the checked ones of other writers, and the previous record's. */
  private ancestors: string[] = [];
  private timer?: ReturnType<typeof setTimeout>;
  /** The read whose result no caller has got. boundedRecords fails after CALL_TIMEOUT_MS. */
  private read?: { records: Promise<JournalRecord[]>; boundedRecords: Promise<JournalRecord[]> };
  private writing = Promise.resolve();
  private failure?: { error: unknown };

  /** getRootBlock returns a root block at which every entry so far is final. */
  constructor(
    private readonly journal: Journal,
    private readonly key: Signer,
    private readonly networkId: string,
    private readonly getRootBlock: () => string,
  ) {}

  private async getAuthenticator(): Promise<RecordAuthenticator> {
    return (this.authenticator ??= await createRecordAuthenticator(this.key));
  }

  /** Returns the authentic records of this network. flushRecords throws the journal's error too. After a timeout, it fails at once until the journal has answered. */
  async readRecords(signal: AbortSignal): Promise<JournalRecord[]> {
    if (!this.read) {
      const records = this.openRecords();
      this.read = { records, boundedRecords: awaitWithTimeout(records) };
      this.read.boundedRecords.catch((error: unknown) => void (this.failure ??= { error }));
      records.catch(() => (this.read = undefined));
    }
    const records = await awaitWithSignal(Promise.race([this.read.records, this.read.boundedRecords]), signal);
    this.read = undefined;
    return records;
  }

  private async openRecords(): Promise<JournalRecord[]> {
    const { openRecord } = await this.getAuthenticator();
    return (await this.journal.readRecords()).flatMap((data) => {
      const encoding = openRecord(data);
      const record = encoding && Number(encoding[0]) <= RECORD_VERSION && decodeValue(encoding, readRecord);
      return record && record.networkId === this.networkId ? [record] : [];
    });
  }

  /** Takes root blocks that are in the client's chain. */
  addAncestors(rootBlocks: string[]): void {
    this.ancestors = [...this.ancestors, ...rootBlocks].slice(-MAX_RECORD_ENTRIES);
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
      const rootBlock = this.getRootBlock();
      const encoding = concatBytes(
        Uint8Array.of(RECORD_VERSION),
        hex.decode(this.networkId),
        encodeText(rootBlock),
        encodeList(boundaries.splice(0, MAX_RECORD_ENTRIES).map(({ count, timestampMs }) => concatBytes(encodeUint(count), encodeUint(timestampMs)))),
        encodeList(debits.splice(0, MAX_RECORD_ENTRIES).map(encodeDebit)),
        encodeList(this.ancestors.map(encodeText)),
      );
      this.ancestors = [rootBlock];
      const appendRecord = async () => this.journal.appendRecord(await (await this.getAuthenticator()).sealRecord(encoding));
      this.writing = this.writing.then(() => awaitWithTimeout(appendRecord())).catch((error: unknown) => void (this.failure ??= { error }));
    }
    return this.writing;
  }
}

function awaitWithTimeout<T>(promise: Promise<T>): Promise<T> {
  return runWithTimeout(CALL_TIMEOUT_MS, undefined, (signal) => awaitWithSignal(promise, signal));
}

function encodeText(text: string): Uint8Array {
  return encodeBytes(utf8.decode(text));
}

function encodeDebit({ transfer, index, status, timestampMs }: OrderDebit): Uint8Array {
  return concatBytes(encodeTransfer(transfer), encodeUint(index), encodeUint(status === "committed" ? 0 : 1), encodeUint(timestampMs));
}

function readRecord(reader: Reader) {
  const version = reader.readEnum(RECORD_VERSION);
  return {
    networkId: hex.encode(reader.readFixed(ID_SIZE)),
    rootBlock: utf8.encode(reader.readBytes()),
    boundaries: reader.readList(() => ({ count: reader.readUint(), timestampMs: reader.readUint() })),
    debits: reader.readList(() => ({ transfer: readTransfer(reader), index: reader.readUint(), status: convertResult(reader.readEnum(1)), timestampMs: reader.readUint() })),
    ...(version === RECORD_VERSION && { ancestors: reader.readList(() => utf8.encode(reader.readBytes())) }),
  };
}
