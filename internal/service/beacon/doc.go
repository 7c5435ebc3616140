// Package beacon owns a validator's part in the epoch seed: a threshold BLS signature of the epoch
// number, which is unique and which nobody can compute before a threshold of key holders have released
// their shares. The key comes from a distributed key generation over the root chain.
//
// # The seed (S14)
//
// The seed for epoch e + 1 is the threshold signature of that number. A holder signs its share only when the closing
// block of epoch e - 1 is final locally, and sends it to the upcoming leaders after each block until the seed is
// final. A leader interpolates the seed in the background and checks it against the group key. If that fails, it
// checks each share and interpolates from valid ones. There is no fallback seed: without enough shares the epoch
// stays open and payments continue.
//
// # The key
//
// No one deals the beacon key. The root draws beacon_size holders (the committee size, at most 100) from its
// members, and they generate it with operations:
//
//  1. Each holder submits a Feldman sharing of a random secret, with every share encrypted to its holder's voting
//     key. The root records the first 55%, so at least one is honest. Root voters check that each dealer has signed
//     with its secret, so that no dealing can cancel the others. In a renewal, holders deal in seat order, from an
//     eighth of the epoch on.
//  2. Each holder checks each share when it is final. For a bad one it reveals the decryption point. The root then
//     removes that dealing and bans its dealer. Complaints have at least an eighth of an epoch.
//  3. The holders sign a confirmation message with the sum of the remaining dealings. Only then can the key replace
//     the old one, at the next closing block.
//
// One root leader's run can outlast the time for complaints. So a holder also sends its complaints to the upcoming
// leaders, which relay them to all holders. A holder withholds its share of the confirmation while it knows a valid
// complaint that is not recorded.
//
// A generation starts at genesis, when the key is 3 epochs old, and when a seed is 2 epoch durations overdue; in the
// last case the new key signs that seed, once 8 to 23 root runs have lacked it. A step that takes 2 epoch durations restarts
// the generation with new holders. The dealings stay in the root state, so a holder with an empty disk recovers its
// share from its voting key. Deadlines count Parameters.ShortEpochDuration as the length of an epoch.
package beacon
