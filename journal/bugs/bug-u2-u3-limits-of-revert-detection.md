# U2 and U3: what remains of the detection of a revert

A review of the journal (a model) listed these. One had a fix. The others are arguments, and none of those was reproduced.

| Case | Result |
|---|---|
| A stored `--new-network` removed the timeouts after a revert to the genesis | **Fixed.** The flag must name the parent process, which only the command that has created the genesis can do. It also ends with the process's first run. `TestStoredNewNetworkFlagHasNoEffect` shows it. It costs nothing. |
| U2: a quorum that was confirmed while no holder was reachable signs a result that a cheater uses later | **No recheck can prevent it.** At that time the quorum may also finalize a block, and a cheater that collects its votes can keep the certificate and show it later. So the second chain exists from the moment at which the assumption failed. A later holder still stops each member that gets its proof before a new block. |
| A snapshot of memory with a clock gap under 10 s | **Undetectable at the limit.** With its clock restored too, the process has exactly the inputs of one that was never stopped. A lower threshold only moves the limit, and makes each slow `fsync` a restart. |
| A disk snapshot keeps `first-start` or a resume permit valid | **No weaker than any other disk snapshot.** Either file only lets the validator count its data as intact, which a snapshot of a running validator does anyway. It still needs two thirds of the seats, and waits for each connected holder. A permit that expires would not change that. |
