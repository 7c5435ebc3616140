# A kill could charge a Go seller's unsent response and its repetition

- **Found** as a case that 9d5fc95b left open.
- **Symptom.** `net/http` sends a short response after the handler has returned. If the seller was killed in between, and another request of that hold had just been recorded, the buyer paid for the lost response and again for its repetition.
- **Cause.** The end of a request removed its voucher from the repeatable ones at once, and only the write of that change was delayed. Any other record of the hold made it durable.
- **Fix.** The removal itself is delayed. Until then the running server refuses the voucher, and each record keeps it repeatable. This covers a hold's latest 16 responses, for 1-2 s.
- **Rejected without a build.** A flush before the end of the request would be exact for HTTP/1.1, but it needs a `Content-Length` that an outer middleware may falsify, and many wrappers of the writer cannot flush. Under HTTP/2 it sends the body without its end, so a kill would truncate a response that is no longer repeatable.
  Keeping all responses of the last second would put hundreds into each record of a busy hold.
- **Cost.** A busy hold's records grow by up to 16 entries of about 21 bytes. After a kill, a dishonest buyer can repeat up to 16 served requests of each hold for free.
- **Limit.** `net/http` reports no end of a response. One that is still unsent after 1 s, or after 16 later ones of its hold have ended, counts as lost by the network.
- **Test.** `TestRecordsOfOtherRequestsLeaveAnUnsentResponseRepeatable` fails without the fix.
