# The Go client is one package for each job

**Problem.** A review (by a model) found that `Client` had 62 methods in 22 files, and that the public package also held the gateway's proxy.

**Choice.** `internal/client/{nodepool,verifier,reader,submitter}` import each other only in that order. The public `Client` signs, and delegates the rest. The
proxy is `internal/service/ledgerproxy`. A gateway uses a reader alone, and so starts no submitter.

Embedding the reader in `Client` would have saved about 25 delegating methods. It was not built, because it would publish the reader's fields and
hide the methods from the package's documentation.

**Cost.** Measured on 3 cores with AVX-512, alternating: `go test ./client -run '^$' -bench Submit -benchtime 60000x -benchmem`. The window of the benchmark sets its rate, so the
allocations say more than the time.

| | µs per transfer | Bytes | Allocations |
|---|---|---|---|
| Before (7a378481) | 76.9 / 77.1 / 76.9 | 9,091 / 8,945 / 8,927 | 26 |
| After | 77.8 / 77.0 / 76.7 | 8,996 / 8,854 / 8,977 | 26 |
