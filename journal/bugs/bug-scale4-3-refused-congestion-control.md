# scale4-3: the shipped service silently ran without BBR

**Found by** an independent tester (a model), on 25 machines with packet loss. With 0.5% loss, the worst p99 was 1.5 s under BBR and 3.2-5.1 s under CUBIC; with 1%, CUBIC reached 25 s (measured, one run each).

**Cause.** Linux lets a process without privileges select only the algorithms in `net.ipv4.tcp_allowed_congestion_control`, which are Reno and the system's default. The unit has no capabilities, and the validator dropped the error of `setsockopt`.

**Fix.** The unit loads `tcp_bbr`, and one command that runs as root before the validator appends it to that list. The system's default stays, and the validator has no new privilege.
At its start, the validator tries the algorithm on one socket, and logs a warning if it is refused.

**Rejected.** `CAP_NET_ADMIN` would let the validator change the host's network. Files in `sysctl.d` and `modules-load.d` need two more installation steps, and would replace the operator's list.

**Checked.** `TestRefusedCongestionControlIsReportedAndKeepsConnections`; `systemd-analyze verify`; and the unit's command on a copy of the list. The unit was not started under systemd.
CUBIC itself is no faster than before.
