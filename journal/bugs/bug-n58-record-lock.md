# N58: pay waited for a locked record without a limit

Found by an independent tester (a model) of the payer's commands.

## Symptom

Under `flock RECORD`, `pay` ignored `--timeout` and SIGTERM (`record-lock-hang.sh`).

## Cause

It took a blocking lock on the record itself.

## Fix

The record is no longer locked, so that command pays. The waits for the payer's lock and for the temporary file end with the
command's context.

## Cost

A waiting command polls every 5 ms.

## Tests

`TestLockWaitEndsWithItsContext`.

## N58: a 404 ends both feeds, and TypeScript falls behind

Found by an independent tester (a model). A proxy's 404 ended them, and 100 payments/s outran TypeScript.

**Cause.** 404 meant a validator's URL, and each block's certificate was verified again.

**Fix.** Both feeds retry a 404. The first rule for recognizing a validator was wrong ([lead-7](bug-lead-7-repeated-404-ends-feed.md)). Certificates are cached.

**Test.** `TestFeedReconnectsAfterAProxyAnswers404` fails on b671b9f, and "a root certificate is verified once for all of its blocks" without the cache. `faultyproxy.test.js` also answers 404 to both feeds.

**Open.** The feed still verifies one signature for each root block. At 7c46a28 and eb96e66, `typescript-feed-falls-behind.py` failed in 3 of 4 runs, with 3,803-3,911 of 4,000 events.
In the three runs that were examined, the feed used a whole core. Earlier, it failed in 6 of 6 runs on a saturated machine, and passed on an idle one. Verifying a page's certificates as one batch was not tried, for lack of time.
The expected failure is "known bug N58" in `feed.test.js`.

Format 4 closes this: the feed proves root blocks by their ancestry ([complete histories](../decisions/complete-histories.md)).
