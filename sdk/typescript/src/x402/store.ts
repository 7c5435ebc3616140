/// <reference types="node" />
import { writeSync } from "node:fs";
import { mkdir, open, readFile, rename, rm, writeFile, type FileHandle } from "node:fs/promises";
import { dirname, join, resolve } from "node:path";

import type { SessionRecord } from "./session.js";

/** The size of the log from which it is replaced by the latest records. */
const MIN_COMPACTION_SIZE = 16 << 20;

/** The directories that this process has locked. */
const lockedDirectories = new Set<string>();

function hasCode(error: unknown, code: string): boolean {
  return (error as NodeJS.ErrnoException).code === code;
}

async function readIfExists(path: string): Promise<string> {
  return readFile(path, "utf8").catch((error: unknown) => (hasCode(error, "ENOENT") ? "" : Promise.reject(error as Error)));
}

async function syncDirectory(path: string): Promise<void> {
  const directory = await open(path);
  await directory.sync().finally(() => directory.close());
}

function isRunning(pid: number): boolean {
  try {
    return pid > 0 && pid !== process.pid && process.kill(pid, 0);
  } catch (error) {
    return hasCode(error, "EPERM");
  }
}

/**
 * Keeps the latest record of each hold in a log of JSON lines. The records that arrive during one fsync share the next.
 * After a failed write it fails every call, because the kernel may have dropped the data.
 */
export class SessionStore {
  private readonly latest = new Map<string, string>();
  private file?: FileHandle;
  private size = 0;
  private compactedSize = 0;
  /** The lines that arrive while a compaction has no file open. */
  private backlog = "";
  private lastSync = Promise.resolve();
  private nextSync?: Promise<void>;
  private failure?: Error;

  private constructor(private readonly directory: string) {}

  /** Locks directory, and returns its records. The lock is a process id, so it sees only the processes of one machine or container. */
  static async open(path: string): Promise<{ store: SessionStore; records: SessionRecord[] }> {
    const store = new SessionStore(resolve(path));
    await mkdir(store.directory, { recursive: true });
    await syncDirectory(dirname(store.directory));
    const owner = Number(await readIfExists(store.getPath("lock")));
    if (lockedDirectories.has(store.directory) || isRunning(owner)) throw new Error(`process ${owner} uses the vouchers; if it is no server, delete ${store.getPath("lock")}`);
    lockedDirectories.add(store.directory);
    try {
      await writeFile(store.getPath("lock"), String(process.pid));
      return { store, records: await store.loadRecords() };
    } catch (error) {
      lockedDirectories.delete(store.directory);
      throw error;
    }
  }

  private getPath(name: string): string {
    return join(this.directory, name);
  }

  /** Skips the lines that a power loss has torn. Each line is whole by itself. */
  private async loadRecords(): Promise<SessionRecord[]> {
    const records = new Map<string, SessionRecord>();
    for (const line of (await readIfExists(this.getPath("vouchers.jsonl"))).split("\n")) {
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

  /** Makes record survive a kill. syncRecords reports a failure. */
  writeRecord(record: SessionRecord): void {
    const line = `${JSON.stringify(record)}\n`;
    this.latest.set(record.hold, line);
    this.appendLines(line);
  }

  /** Takes effect with a later compaction. Until then, a restart finds the record again. */
  deleteRecord(hold: string): void {
    this.latest.delete(hold);
  }

  private appendLines(lines: string): void {
    if (this.failure) return;
    try {
      if (!this.file) this.backlog += lines;
      else if (writeSync(this.file.fd, lines) !== lines.length) throw new Error(`a write to ${this.directory} was cut short`);
      this.size += lines.length;
    } catch (error) {
      this.failure = error as Error;
    }
  }

  /** Makes every written record survive a power loss. */
  syncRecords(): Promise<void> {
    const runSync = async () => {
      this.nextSync = undefined;
      try {
        if (!this.failure) await (this.size > MIN_COMPACTION_SIZE + 2 * this.compactedSize ? this.compactLog() : this.file?.datasync());
      } catch (error) {
        this.failure = error as Error;
      }
      if (this.failure) throw this.failure;
    };
    return (this.nextSync ??= this.lastSync = this.lastSync.then(runSync, runSync));
  }

  private async compactLog(): Promise<void> {
    const [previous, text] = [this.file, [...this.latest.values()].join("")];
    this.file = undefined;
    await previous?.close();
    const file = await open(this.getPath("vouchers.new"), "w");
    await file.writeFile(text);
    await file.sync();
    await rename(this.getPath("vouchers.new"), this.getPath("vouchers.jsonl"));
    await syncDirectory(this.directory);
    const { backlog } = this;
    [this.file, this.size, this.compactedSize, this.backlog] = [file, text.length, text.length, ""];
    this.appendLines(backlog);
  }

  async close(): Promise<void> {
    await this.syncRecords().finally(async () => {
      this.failure ??= new Error("the server is closed");
      await this.file?.close();
      await rm(this.getPath("lock"), { force: true });
      lockedDirectories.delete(this.directory);
    });
  }
}
