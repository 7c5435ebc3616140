//go:build !amd64 || purego

package edbatch

// IsSupported reports false: this build has no assembly kernels.
func IsSupported() bool { return false }

// IsFaster reports false, like IsSupported.
func IsFaster(int) bool { return false }

// Verify accepts no batch in this build.
func Verify([]Entry, []Hint) bool { return false }

// SetXSums reports false, like IsSupported.
func SetXSums([]Entry) bool { return false }

func computeChallenges(challenges []challenge, entries []Entry) {
	computeChallengesPortably(challenges, entries)
}
