// Package probe owns the measurement of capacity. During its term, a shard leader times each member's
// answers to a ping and to a challenge of fixed cost. The difference is free of distance and of
// relays, and the leader reports it to the root chain.
//
// A leader probes its members one after another, each twice a term and at most every 1.5 s:
//
//  1. The leader times a ping, a challenge and another ping.
//  2. The member answers the challenge with a chain of SHA-256 hashes keyed by the leader's nonce, and sends
//     reputation.ProbeSize bytes of it. The leader recomputes 16 random segments.
//  3. The leader's reports on sample blocks commit each member's delay to the root chain, in units of 0.1 ms.
//
// The delay is the term's shortest challenge time minus its shortest ping time. No answer within LeaderTimeout, or a
// wrong one, counts as the longest delay. Capacity is the upper median, over distinct leaders, of the latest rate
// that each reported. Leaders that found no member fast are left out. The measurement has these limits:
//
//   - While liars are a minority of a validator's leaders, its capacity stays between two honest measurements. They
//     can still shift it within that range.
//   - A member that delays its pings looks faster than it is. Capacity therefore only excludes the slowest (L2), and
//     the assignment's risk bound holds for any scores.
//   - Load delays the answers, so a busy committee looks slower than it is.
//   - Download bandwidth and disk speed are not measured.
package probe
