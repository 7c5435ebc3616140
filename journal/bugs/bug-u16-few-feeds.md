# U16: a gateway served only a few hundred feeds

- **Found by** an independent tester (a model).
- **Symptom:** of 2,000 feeds, about 300 ran, and the rest got `busy`. One client got 128.
- **Cause:** the limit was 256, and each feed read the store 20 times a second, also when idle.
- **Fix:** a stored block wakes only the feeds of its accounts, and the others read once a second for their heartbeat. The limit is 4,096, and 64 feeds read at a time.
- **Measured** (once, one client, 2 shards, idle JSON feeds): 128 feeds took 0.14 cores and take 0.04. 2,000 feeds are all served, with 0.29 cores.
- **Cost:** events that a backfiller adds reach a feed up to 1 s later. Each feed that is never read holds one page for 10 s, now up to 4,096 of them.
  A verifying feed still reads its account each second, which counts toward its client's rate limit; thousands of those were not run.
- **Tests:** `TestOneClientGetsAPaymentOnEachOf600Feeds`, `TestBlockNotifiesOnlyTheFeedsOfItsAccounts`.
