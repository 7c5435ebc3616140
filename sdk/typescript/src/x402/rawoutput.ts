/// <reference types="node" />
// Intercepts the output of a handler that bypasses the methods of its response, as a WebSocket library does.
import { accessSync, constants, fstatSync, statSync, type PathLike, type Stats } from "node:fs";
import type { FileHandle } from "node:fs/promises";
import type { OutgoingHttpHeaders } from "node:http";
import type { ServerHttp2Stream, ServerStreamFileResponseOptionsWithError } from "node:http2";
import type { Socket } from "node:net";

export type Method = (...parameters: unknown[]) => unknown;

const STATUS_LINE = /^HTTP\/1\.[01] (\d{3})/;
const STATUS_LINE_SIZE = "HTTP/1.1 200".length;

/** Returns the function that restores the method. */
export function wrapMethod<Target extends object>(target: Target, name: keyof Target & string, wrapper: (original: Method, parameters: unknown[]) => unknown): () => void {
  const methods = target as Record<string, Method>;
  const original = methods[name] as Method;
  const bound = original.bind(target);
  methods[name] = (...parameters) => wrapper(bound, parameters);
  return () => void (methods[name] = original);
}

/**
 * Passes the first successful output on socket to sendOutput, and returns the function that ends the interception. An error status
 * does not end the request, because node:http writes one itself after invalid input, while the handler still runs.
 */
export function interceptSocket(socket: Socket, sendOutput: (send: () => unknown) => unknown): () => void {
  let hasFailed = false;
  const restorers = (["write", "end"] as const).map((name) =>
    wrapMethod(socket, name, (original, parameters) => {
      const [chunk] = parameters;
      if (hasFailed || !(typeof chunk === "string" || chunk instanceof Uint8Array) || chunk.length === 0) return original(...parameters);
      const prefix = typeof chunk === "string" ? chunk : String.fromCharCode(...chunk.subarray(0, STATUS_LINE_SIZE));
      const status = Number(STATUS_LINE.exec(prefix)?.[1] ?? 200);
      hasFailed = status >= 400;
      if (hasFailed || (status < 200 && status !== 101)) return original(...parameters);
      return sendOutput(() => original(...parameters)) ?? (name === "end" && socket);
    }),
  );
  return () => restorers.forEach((restoreMethod) => restoreMethod());
}

/** Passes each header of stream to sendHeaders, which may change it. A file's header is passed only once the file is known to be readable. */
export function interceptStream(stream: ServerHttp2Stream, sendHeaders: (headers: OutgoingHttpHeaders, send: () => unknown) => unknown): void {
  wrapMethod(stream, "respond", (respond, [original, ...rest]) => {
    const headers = (Array.isArray(original) ? convertHeaderList(original as string[]) : { ...(original as object) }) as OutgoingHttpHeaders;
    sendHeaders(headers, () => respond(headers, ...rest));
  });
  for (const name of ["respondWithFile", "respondWithFD"] as const) {
    wrapMethod(stream, name, (respond, [file, headers, options]) => {
      const { statCheck: checkFile, onError: handleError = (error) => stream.destroy(error), offset = 0, length = -1 } = (options ?? {}) as ServerStreamFileResponseOptionsWithError;
      const statCheck: NonNullable<typeof checkFile> = (...parameters) => {
        stream.off("close", checkUnsentFile);
        return (checkFile?.apply(stream, parameters) as unknown) !== false && sendHeaders(parameters[1], () => true) === true;
      };
      const onError: typeof handleError = (error) => {
        stream.off("close", checkUnsentFile);
        handleError(error);
      };
      // node:http2 calls neither callback on a closed stream.
      const checkUnsentFile = (): void => {
        try {
          const stats = readFileStats(file as PathLike | FileHandle | number);
          if (!stats.isDirectory()) statCheck(stats, { ...(headers as object) }, { offset, length });
        } catch {
          // The file is unreadable, or checkFile has thrown, so there is no header to pass.
        }
      };
      try {
        respond(file, headers, { ...(options as object), statCheck, onError });
      } catch (error) {
        if (isClosedStreamError(error)) checkUnsentFile();
        throw error;
      }
      stream.prependOnceListener("close", checkUnsentFile); // A listener of the handler may close the descriptor.
    });
  }
}

export function isClosedStreamError(error: unknown): boolean {
  return (error as NodeJS.ErrnoException | undefined)?.code === "ERR_HTTP2_INVALID_STREAM";
}

/** Throws if file is unreadable. */
function readFileStats(file: PathLike | FileHandle | number): Stats {
  if (typeof file === "number") return fstatSync(file);
  if (typeof file === "object" && "fd" in file) return fstatSync(file.fd);
  accessSync(file, constants.R_OK);
  return statSync(file);
}

/** Takes alternating names and values. */
function convertHeaderList(list: string[]): Record<string, unknown> {
  const headers: Record<string, unknown> = {};
  for (let index = 0; index < list.length; index += 2) {
    const name = String(list[index]);
    headers[name] = Object.hasOwn(headers, name) ? [headers[name], list[index + 1]].flat() : list[index + 1];
  }
  return headers;
}
