/// <reference types="node" />
import { renameSync, writeSync } from "node:fs";
import { mkdir, open, readdir, readFile, rm, type FileHandle } from "node:fs/promises";
import { dirname, join, resolve } from "node:path";

import { lockDirectory } from "./lock.js";
import type { SessionRecord } from "./session.js";

/** The size of the log from which it is replaced by the latest records. */
const MIN_COMPACTION_SIZE = 16 << 20;
const LOG_NAME = "vouchers.jsonl";

async function syncDirectory(path: string): Promise<void> {
  const directory = await open(path);
  await directory.sync().finally(() => directory.close());
}

function writeLines(file: FileHandle, lines: string): void {
  const size = writeSync(file.fd, lines);
  if (size !== lines.length) throw new Error(`a write of ${lines.length} bytes of vouchers has ended after ${size}`);
}

/**
 * Keeps the latest record of each hold in a log of JSON lines. The records that arrive during one fsync share the next.
 * After a failed write the kernel may have dropped the data, so it fails every call until flushRecords has written all records again.
 */
export class SessionStore {
  private readonly latest = new Map<string, string>();
  private file?: FileHandle;
  private size = 0;
  private compactedSize = 0;
  /** The lines that have arrived during the running compaction. */
  private backlog?: string;
  private lastSync = Promise.resolve();
  private nextSync?: Promise<void>;
  private hasUnsyncedLines = false;
  private failure?: Error;
  private needsRetry = false;
  private closing?: Promise<void>;

  private constructor(
    private readonly directory: string,
    private readonly unlockDirectory: () => Promise<void>,
  ) {}

  /** Locks directory, and returns its records. */
  static async open(path: string): Promise<{ store: SessionStore; records: SessionRecord[] }> {
    const directory = resolve(path);
    await mkdir(directory, { recursive: true });
    await syncDirectory(dirname(directory));
    const names = await readdir(directory);
    if (names.includes("vouchers") && !names.includes(LOG_NAME)) {
      throw new Error(`${directory} has the vouchers of a Go server, which only such a server can capture; expected the directory of a TypeScript server, or a new one`);
    }
    const store = new SessionStore(directory, await lockDirectory(directory, LOG_NAME));
    try {
      return { store, records: await store.loadRecords() };
    } catch (error) {
      await store.unlockDirectory();
      throw error;
    }
  }

  private getPath(name: string): string {
    return join(this.directory, name);
  }

  /** Skips the lines that a power loss or a failed write has torn. Each line is whole by itself. */
  private async loadRecords(): Promise<SessionRecord[]> {
    const records = new Map<string, SessionRecord>();
    const text = await readFile(this.getPath(LOG_NAME), "utf8").catch((error: NodeJS.ErrnoException) => (error.code === "ENOENT" ? "" : Promise.reject(error)));
    for (const line of text.split("\n").slice(0, -1)) {
      try {
        const record = JSON.parse(line) as SessionRecord;
        records.set(record.hold, record);
        this.latest.set(record.hold, `${line}\n`);
      } catch {
        continue;
      }
    }
    await this.compactLog();
    return [...records.values()];
  }

  /** Makes record survive a kill, or returns the failure. The caller must then write the record that a restart may find instead. */
  writeRecord(record: SessionRecord): Error | undefined {
    const line = `${JSON.stringify(record)}\n`;
    this.latest.set(record.hold, line);
    if (this.backlog !== undefined) this.backlog += line;
    try {
      if (!this.failure && this.file) writeLines(this.file, line);
      [this.size, this.hasUnsyncedLines] = [this.size + line.length, true];
    } catch (error) {
      this.failure = error as Error;
    }
    return this.failure;
  }

  /** Takes effect with a later compaction. Until then, a restart finds the record again. */
  deleteRecord(hold: string): void {
    this.latest.delete(hold);
  }

  /** Makes every written record survive a power loss. */
  syncRecords(): Promise<void> {
    const runSync = async () => {
      const needsCompaction = this.failure ? this.needsRetry : this.size > MIN_COMPACTION_SIZE + 2 * this.compactedSize;
      [this.nextSync, this.needsRetry, this.hasUnsyncedLines] = [undefined, false, false];
      try {
        if (needsCompaction) await this.compactLog();
        else if (!this.failure) await this.file?.datasync();
      } catch (error) {
        this.failure = error as Error;
      }
      if (this.failure) throw this.failure;
    };
    return (this.nextSync ??= this.lastSync = this.lastSync.then(runSync, runSync));
  }

  /** Is syncRecords, except that it repairs the log after a failure. */
  async flushRecords(): Promise<void> {
    if (this.closing || !(this.failure || this.hasUnsyncedLines)) return;
    this.needsRetry = true;
    await this.syncRecords();
  }

  /** The old log takes each record until the new one replaces it. */
  private async compactLog(): Promise<void> {
    const path = this.getPath("vouchers.new");
    let unused: FileHandle | undefined = await open(path, "w");
    try {
      const [file, text] = [unused, [...this.latest.values()].join("")];
      this.backlog = "";
      await file.writeFile(text);
      await file.sync();
      writeLines(file, this.backlog);
      renameSync(path, this.getPath(LOG_NAME));
      [unused, this.file, this.failure, this.size, this.compactedSize] = [this.file, file, undefined, text.length + this.backlog.length, text.length];
    } finally {
      this.backlog = undefined;
      await unused?.close();
      await rm(path, { force: true });
    }
    await syncDirectory(this.directory);
  }

  close(): Promise<void> {
    this.needsRetry ||= !this.closing;
    return (this.closing ??= this.syncRecords().finally(async () => {
      this.failure = new Error("the server is closed");
      await this.lastSync.catch(() => undefined);
      await this.file?.close();
      await this.unlockDirectory();
    }));
  }
}
