package rootchain

import (
	"fmt"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// The checks in this file let an observer repeat, from epoch-opening states alone, what validators
// derived from the blocks.

// GetSeedSignature returns the latest beacon signature, which in an opening state seeded Assignment.
func (s *State) GetSeedSignature() crypto.BLSSignature { return s.seedSignature }

// VerifyAssignmentSeed checks that signature is the beacon's for the epoch, and seeded its assignment.
func (s *State) VerifyAssignmentSeed(signature crypto.BLSSignature) error {
	if deriveSeed(signature[:]) != s.Assignment.Seed {
		return fmt.Errorf("the signature is not the seed of epoch %d", s.Epoch)
	}
	return verifyBeaconSignature(s, s.seedKey, s.Epoch, signature)
}

func verifyBeaconSignature(s *State, key crypto.BLSPublicKey, epoch protocol.Epoch, signature crypto.BLSSignature) error {
	if err := crypto.VerifyThresholdSignature(key, s.Network.BeaconMessage(epoch), signature); err != nil {
		return fmt.Errorf("seed of epoch %d: %w", epoch, err)
	}
	return nil
}

// VerifyScores checks that each validator's score follows from Evidence, its ProbationEpochs and its Penalty.
func (s *State) VerifyScores() error {
	for id, expected := range computeScores(s) {
		if actual := s.Validators[id].Score; actual != expected {
			return fmt.Errorf("validator %d has score %+v in epoch %d, expected %+v from its evidence", id, actual, s.Epoch, expected)
		}
	}
	return nil
}

// VerifyNextAssignment checks that next follows from its seed and the scores of s (P5).
func (s *State) VerifyNextAssignment(next *Assignment) error {
	if actual, expected := next.Hash(), computeNextAssignment(s, next.Seed).Hash(); actual != expected {
		return fmt.Errorf("assignment of epoch %d has hash %s, expected %s from the state of epoch %d", next.Epoch, actual, expected, s.Epoch)
	}
	return nil
}
