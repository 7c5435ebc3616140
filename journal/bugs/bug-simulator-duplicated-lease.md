# The simulator delivered a lease of a replaced key

**Found by** `simulate --changes`, seed 900183, at 8c0c3394: a validator with new keys refused a lease report of an honest witness. The product has no part in it.

**Cause.** A real connection ends with the keys that it has authenticated, so the simulator drops leases across a key change. It read the keys from the machine, which changes them in the event in which the old process
signs its last lease. An exemption of four link delays covered that lease, and a duplicated packet arrived later.

**Fix.** Each process keeps its keys, and the exemption is gone, so the check is stricter. The seed then passes, and its trace shows the late packet being dropped.
