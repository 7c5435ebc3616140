/** A node's answer is older than what the client needs. It may be genuine, so the call can be repeated. */
export class BehindError extends Error {
  override name = "BehindError";
}

export function assertCurrent(condition: unknown, message: string): asserts condition {
  if (!condition) throw new BehindError(message);
}
