//go:build !purego

package edbatch

import (
	"encoding/binary"
	"math/bits"
)

// hashLaneCount is the number of 64-bit lanes in an AVX2 register.
const hashLaneCount = 4

// hashBlocksAVX2 takes one padded message for each lane in the first 16 words of schedule, and leaves their SHA-512 digests in the first 8.
//
//go:noescape
func hashBlocksAVX2(schedule *[80][hashLaneCount]uint64)

// computeChallenges has the result of computeChallengesPortably.
func computeChallenges(challenges []challenge, entries []Entry) {
	var schedule [80][hashLaneCount]uint64
	for ; IsSupported() && len(entries) > 1; entries = entries[min(hashLaneCount, len(entries)):] {
		group := entries[:min(hashLaneCount, len(entries))]
		for lane := range group {
			input := group[lane].encodeChallengeInput()
			for word := range len(input) / 8 {
				schedule[word][lane] = binary.BigEndian.Uint64(input[8*word:])
			}
			schedule[len(input)/8][lane], schedule[15][lane] = 1<<63, 8*uint64(len(input))
		}
		hashBlocksAVX2(&schedule)
		for lane := range group {
			for word := range challenges[lane] {
				challenges[lane][word] = bits.ReverseBytes64(schedule[word][lane])
			}
		}
		challenges = challenges[len(group):]
	}
	computeChallengesPortably(challenges, entries)
}
