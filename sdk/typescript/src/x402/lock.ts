/// <reference types="node" />
import { createHash, randomBytes } from "node:crypto";
import { once } from "node:events";
import { open, readdir, readFile, readlink, realpath, rm } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { join } from "node:path";

const SOCKET_PREFIX = "lock-";
/** The smallest sun_path of the supported systems, without its terminator. Node.js truncates a longer path. */
const MAX_SOCKET_PATH_SIZE = 103;

/** Reports whether a process, which may be paused, owns the socket at path. */
async function hasListener(path: string): Promise<boolean> {
  const socket = connect(path);
  return once(socket, "connect")
    .then(() => true, ({ code }: NodeJS.ErrnoException) => code !== "ECONNREFUSED" && code !== "ENOENT")
    .finally(() => socket.destroy());
}

/** Reports whether a server of format 4, whose lock is a file with its process id, has the log open. */
async function hasEarlierServer(directory: string, logName: string): Promise<boolean> {
  const descriptors = `/proc/${Number(await readFile(join(directory, "lock"), "utf8").catch(() => "0"))}/fd`;
  const names = await readdir(descriptors).catch(() => []);
  return (await Promise.all(names.map((name) => readlink(join(descriptors, name)).catch(() => "")))).includes(join(directory, logName));
}

/**
 * Locks a directory against the processes of one machine, also in other containers, and returns the function that unlocks it.
 * The lock is a listening socket, which the kernel closes with its process. Each process listens before it looks for the
 * others, so of two concurrent calls at least one fails.
 */
export async function lockDirectory(path: string, logName: string): Promise<() => Promise<void>> {
  const [directory, ownName] = [await realpath(path), SOCKET_PREFIX + randomBytes(6).toString("hex")];
  const handle = process.platform === "linux" ? await open(directory) : undefined;
  const getAddress = (name: string) => join(handle ? `/proc/self/fd/${handle.fd}` : directory, name);
  const address = process.platform === "win32" ? `\\\\?\\pipe\\salvora-${createHash("sha256").update(directory).digest("hex")}` : getAddress(ownName);
  const server = createServer((socket) => socket.destroy()).unref();
  const unlockDirectory = async () => {
    await new Promise((resolve) => server.close(resolve)); // It removes the socket's file.
    await handle?.close();
  };
  try {
    if (Buffer.byteLength(address) > MAX_SOCKET_PATH_SIZE) throw new RangeError(`the path of the lock ${address} exceeds ${MAX_SOCKET_PATH_SIZE} bytes`);
    await once(server.listen({ path: address, exclusive: true }), "listening");
    const others = (await readdir(directory)).filter((name) => name.startsWith(SOCKET_PREFIX) && name !== ownName);
    const listeners = await Promise.all(others.map((name) => hasListener(getAddress(name))));
    if (listeners.includes(true) || (await hasEarlierServer(directory, logName))) throw new Error(`another server uses the vouchers in ${directory}`);
    await Promise.all([...others, "lock"].map((name) => rm(join(directory, name), { force: true })));
    return unlockDirectory;
  } catch (error) {
    await unlockDirectory();
    throw error;
  }
}
