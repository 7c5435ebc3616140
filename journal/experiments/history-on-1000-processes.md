# History checks of version 5 on 1,000 processes

## Questions

One machine holds about 100 throttled validators, so it has neither a root with check groups nor 40 committees. These questions need 24 machines:

1. Does the history check pass on `wide` with a fee and an account price, through the kill of a tenth with the root leader, a quarter cut off for 70 s, and a power loss? What expires, and what is the worst committee's p99 in each phase?
2. Does it pass in `cheating-fifth` and `slow-service-fifth`? What are the worst p99 and the attackers' share of the terms?
3. At 60,000/s without a fault, what is the worst p99 around epoch switches, against d197c9fd on the same machines?
