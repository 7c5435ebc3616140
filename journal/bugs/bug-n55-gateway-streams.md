# N55, N48 and N54: a gateway's connections

Found by an independent tester (a model), testing limits and the environment. Streams got HTTP 505 or never ended, an unread response blocked the stop, and a backlog never passed a slow link.

**Cause.** A forwarded `Upgrade` header or a pause caused a lasting fallback to HTTP/1.1. The proxy could not close a caller's body. The dashboard had no write timeout. Pages held 1 MiB.

**Fix.** The header is dropped, a probe ends a needless fallback, and the transport closes the body. The dashboard has the timeout and does not hold the store open. Pages end at 128 KiB.

**Cost and limits.** More pages, and one probe for each fallback.

**Tests.** Each fails without its part of the fix: `TestStreamEndsWhenTheValidatorEndsIt`, `TestForwardedCallHasThePasswordAndNoUpgrade`, `TestFallbackToHTTP1EndsOnceTheNodeAnswersHTTP2` and
`TestPageCrossesASlowLinkWithinTheWriteTimeout`. `TestUnreadDashboardResponseDoesNotDelayTheStop` fails only if the server's write timeout is removed too, because that alone ends the wait after 10 s.
