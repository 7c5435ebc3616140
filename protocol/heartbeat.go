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
	Identity  Address // A heartbeat ceases to apply when the registry has another one for Validator.
	// Signal is Release.GetSignal of the newest rules that the validator knows.
	Signal    RuleSet
	Timestamp Timestamp // Must be recent, and follow that of the validator's last recorded heartbeat.
	Signature [64]byte  // By Identity.
}

// Code implements codec.Value.
func (h *Heartbeat) Code(c *codec.Codec) {
	h.codeSignedFields(c)
	c.Fixed(h.Signature[:])
}

func (h *Heartbeat) codeSignedFields(c *codec.Codec) {
	codec.Uint(c, &h.Validator)
	h.Identity.Code(c)
	h.Signal.Code(c)
	codec.Uint(c, &h.Timestamp)
}

// Sign sets Identity and Signature.
func (h *Heartbeat) Sign(network NetworkID, identity *SigningKey) {
	h.Identity = identity.Public()
	h.Signature = identity.Sign(network.encodeMessage(messageHeartbeat, h.codeSignedFields))
}

// Verify checks Signature against the validator's registered identity.
func (h *Heartbeat) Verify(network NetworkID, identity Address) error {
	if h.Identity != identity || !crypto.VerifySignature(identity, network.encodeMessage(messageHeartbeat, h.codeSignedFields), h.Signature) {
		return fmt.Errorf("heartbeat of validator %d: %w", h.Validator, ErrInvalidSignature)
	}
	return nil
}
