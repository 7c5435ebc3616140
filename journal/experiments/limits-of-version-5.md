# Version 5 at its limits, on 1,000 processes

## Questions

One machine holds about 100 throttled validators, so it has neither a root with check groups nor 40 committees. These questions need 24 machines:

1. Do the changes that gained in simulation lower the p50 and the worst committee's p99 of `wide` at 60,000/s, also with a tenth killed?
2. Does the network recover within 10 s after a quarter of its machines return, and after an overload?
3. What do payments below the account price cost at that size?
