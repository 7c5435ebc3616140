package protocol

import (
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

// Heartbeat shows that a validator is running although none of its votes arrives in time (S15). It
// names no epoch or root height, so a validator can sign one however far it lags.
type Heartbeat struct {
	Validator ValidatorID
	Timestamp Timestamp // Must be recent, and follow that of the validator's last recorded heartbeat.
	Signature [64]byte  // By the identity key of Validator.
}

// Code implements codec.Value.
func (h *Heartbeat) Code(c *codec.Codec) {
	h.codeSignedFields(c)
	c.Fixed(h.Signature[:])
}

func (h *Heartbeat) codeSignedFields(c *codec.Codec) {
	codec.Uint(c, &h.Validator)
	codec.Uint(c, &h.Timestamp)
}

// Sign sets Signature.
func (h *Heartbeat) Sign(network NetworkID, identity *SigningKey) {
	h.Signature = identity.Sign(network.encodeMessage(messageHeartbeat, h.codeSignedFields))
}

// Verify checks Signature against the validator's registered identity.
func (h *Heartbeat) Verify(network NetworkID, identity Address) error {
	if !crypto.VerifySignature(identity, network.encodeMessage(messageHeartbeat, h.codeSignedFields), h.Signature) {
		return fmt.Errorf("heartbeat of validator %d: %w", h.Validator, ErrInvalidSignature)
	}
	return nil
}
