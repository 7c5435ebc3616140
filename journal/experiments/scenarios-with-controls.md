# Three scenarios of version 5, with d197c9fd as the control

## Questions

The development machine lost 15-37% of its time to other tenants, so that a root block took up to 4 s in a scenario of 25 validators. It also has fewer than the 40 cores of `hot-shard`.

1. Does `slow-service-fifth-small` pass as often as with d197c9fd, now that a long term counts as several?
2. Do `hot-shard` and `flooding-payer` fail because of version 5, or because of their machines?
