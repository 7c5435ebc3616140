# merchant4-5, public4-11: the TypeScript seller exited if the application had answered first, and failed under HTTP/2

**Found by** an independent tester (a model), at format 4.

**Symptom.** With a timeout middleware, the process ended with `ERR_HTTP_HEADERS_SENT`. Under `node:http2`, each request got 503.

**Cause.** The middleware wrote to the response after an `await` without a check, in a promise without a handler. It also relied on a return value and a field that only `node:http` has.

**Fix.** Each write checks whether the response has ended, and such a request is free. An exception of the handler ends its request and goes to `onError`. The state of an HTTP/2 response is read from its stream.

**Tests.** The first two tests of `paidserver.test.js`.
