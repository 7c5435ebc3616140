# feeds6-3: feeds took every connection of a gateway

- **Found by** an independent tester (a model). The fix of U16 had caused it.
- **Symptom:** behind an HTTP/1.1 proxy, 4,096 idle feeds made payments and `/ready` fail with `busy`.
- **Cause:** the limit of feeds was that of connections, and each HTTP/1.1 feed occupies one.
- **Fix:** HTTP/1.1 feeds also have a limit of a third of the connection budget. With its overdraft and its waiting calls, they take at most three quarters of the admitted connections.
- **Cost** (computed): over HTTP/1.1, a gateway serves 2,304 clients with one feed each, and one client gets 768 feeds. Both are lower with an open-file limit under 18,432.
- **Limit:** HTTP/2 feeds keep the limit of 4,096. HTTP/2 clients that each open their own connection can still fill the connection table, with or without feeds.
- **Test:** `TestHTTP1FeedsLeaveAThirdOfTheConnections`.
