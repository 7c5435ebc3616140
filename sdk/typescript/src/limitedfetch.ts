// Bounds what a node can make the client buffer. Connect's web transport has no such option.
import { Code, ConnectError } from "@connectrpc/connect";

/** The Go client has the same limit. */
const MAX_MESSAGE_BYTES = 16 << 20;
/** A flag byte and a big-endian length precede each message of a stream. */
const ENVELOPE_HEADER_BYTES = 5;

type ChunkCheck = (chunk: Uint8Array) => void;

/** A fetch that follows no redirect to another host, and whose body fails at a message over MAX_MESSAGE_BYTES. */
export async function fetchWithLimits(input: Parameters<typeof fetch>[0], options?: RequestInit, onChunk?: () => void): Promise<Response> {
  const isStream = new Headers(options?.headers).get("Content-Type")?.startsWith("application/connect+");
  const checkChunk = isStream ? createStreamCheck() : createUnaryCheck();
  const response = await fetch(input, { ...options, redirect: "manual" });
  if (!response.body) return response;
  const limiter = new TransformStream<Uint8Array, Uint8Array>({
    transform(chunk, controller) {
      checkChunk(chunk);
      onChunk?.();
      controller.enqueue(chunk);
    },
  });
  return new Response(response.body.pipeThrough(limiter), response);
}

function createUnaryCheck(): ChunkCheck {
  let byteCount = 0;
  return (chunk) => {
    byteCount += chunk.length;
    assertMessageSize(byteCount);
  };
}

/** Checks each declared length before Connect allocates it. A header may span chunks. */
function createStreamCheck(): ChunkCheck {
  const header = new Uint8Array(ENVELOPE_HEADER_BYTES);
  let headerLength = 0;
  let offset = 0; // Of the next header byte, from the start of the next chunk.
  return (chunk) => {
    while (offset < chunk.length) {
      const part = chunk.subarray(offset, offset + header.length - headerLength);
      header.set(part, headerLength);
      offset += part.length;
      headerLength = (headerLength + part.length) % header.length;
      if (headerLength === 0) {
        const byteCount = new DataView(header.buffer).getUint32(1);
        assertMessageSize(byteCount);
        offset += byteCount;
      }
    }
    offset -= chunk.length;
  };
}

function assertMessageSize(byteCount: number): void {
  if (byteCount > MAX_MESSAGE_BYTES) throw new ConnectError(`the node's message exceeds ${MAX_MESSAGE_BYTES} bytes`, Code.ResourceExhausted);
}
