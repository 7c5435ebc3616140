// Package hardware makes a validator process behave like a slower or more distant machine, for tests
// and benchmarks. It owns the hardware and network profiles, and the limiter that enforces them from
// inside the process, without privileges. Protocol code cannot import it, and only observes its effects.
//
// # The limits file
//
// Validator I reads validators/I/limits.json at its start and on SIGWINCH. This works in any development cluster,
// with or without profiles. A missing file or key means no limit. An invalid file fails the start; on a reload it is
// logged and changes nothing.
//
//   - cpu_cores: 0.001 to 1,024; CPU seconds per second, for the whole process.
//   - download_mbps, upload_mbps: 0.01 to 1,000,000; Shared by peers and clients. Counts TLS records, but not TCP/IP
//     headers.
//   - send_delay_ns: 1 ms to 1 minute; Added to everything that the validator sends to peers.
//   - network, network_seed: "wan"; The network profile and the seed of its positions.
//   - class: Only a label.
//
// # How limits are enforced
//
// CPU. The limiter compares the process's CPU clock with the time that the emulated machine would have needed. While
// the process is ahead by more than 0.5 ms of CPU time, client connections sleep, and so do the event loops, both
// before they take on work and before they send a message. Idle time earns no burst: at 0.15 cores, the reply to a
// request that costs 3 ms leaves after 20 ms.
//
// A long computation runs at full speed and is paid for afterwards. A real machine would preempt it, so each event
// loop meanwhile gets 1/(waiting goroutines + 2) of the limit. Background work and the TLS and system calls of peer
// connections count against the limit too; peer connections and the client listeners sleep only when the unpaid CPU
// time reaches 1 s, or 5 s of the limit if that is less. A process can exceed its limit by that much in any
// interval: at 0.03 cores, by half over 10 s and by 8% over a minute. Loading the keys and the root chain at the
// start is free. A loop with Task.HasPriority counts only peers' handshakes as waiting goroutines.
//
// Bandwidth. Connections take turns on the link, for 10 ms or 1,500 bytes at a time, whichever is more.
//
// Delay. The sender queues its bytes, up to 4 MiB for each connection, and a dial also pays for the TCP handshake.
// There is no loss, jitter, slow start or disk limit.
package hardware
