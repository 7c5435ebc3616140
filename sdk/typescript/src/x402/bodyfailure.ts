/** Returns copy with the properties of original that the constructor of Response cannot set. */
function copyOrigin(copy: Response, original: Response): Response {
  const { url, redirected, type } = original;
  const clone = () => copyOrigin(Response.prototype.clone.call(copy), original);
  return Object.defineProperties(copy, { url: { value: url }, redirected: { value: redirected }, type: { value: type }, clone: { value: clone } });
}

/**
 * Returns an equal response that calls onFailure if a read of its body fails. It reads only when its caller does, so
 * fetch can still release the connection of a response that is never read.
 */
export function observeBodyFailure(response: Response, onFailure: () => void): Response {
  const { body } = response;
  if (!(body instanceof ReadableStream)) return response;
  let reader: ReadableStreamDefaultReader<Uint8Array> | undefined;
  const source: UnderlyingDefaultSource<Uint8Array> = {
    async pull(controller) {
      const { done, value } = await (reader ??= body.getReader()).read().catch((error: unknown) => {
        onFailure();
        throw error;
      });
      if (done) controller.close();
      else controller.enqueue(value);
    },
    cancel: (reason) => (reader ?? body).cancel(reason),
  };
  return copyOrigin(new Response(new ReadableStream(source, { highWaterMark: 0 }), response), response);
}
