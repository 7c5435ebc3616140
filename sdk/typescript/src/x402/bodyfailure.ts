interface NodeProcess {
  getBuiltinModule?(id: "node:stream"): { finished(stream: ReadableStream, callback: (error?: unknown) => void): void } | undefined;
}

/**
 * Calls onFailure if body fails, without locking, reading or replacing it. Only Node.js has that operation, so elsewhere it does nothing.
 * onFailure must not refer to the Response, because fetch releases the connection of an unread one when it is garbage.
 */
export function observeBodyFailure(body: Response["body"], onFailure: () => void): void {
  if (!(body instanceof ReadableStream)) return;
  try {
    (globalThis as { process?: NodeProcess }).process?.getBuiltinModule?.("node:stream")?.finished(body, (error) => {
      if (error !== undefined) onFailure();
    });
  } catch {
    // Another runtime's node:stream may refuse a ReadableStream. The caller must still get its paid response.
  }
}
