// Package beacon owns the epoch seed: a threshold BLS signature of the epoch number, which is unique
// and which nobody can compute before a threshold of key holders have released their shares.
package beacon

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/codec"
	"github.com/salvora/salvora/internal/crypto"
	"github.com/salvora/salvora/internal/host"
	"github.com/salvora/salvora/protocol"
)

// Share is a holder's signature of BeaconMessage(Epoch), sent to a root leader.
type Share struct {
	Epoch     protocol.Epoch
	Signature crypto.BLSSignature
}

// Kind implements host.Message.
func (*Share) Kind() host.Kind { return host.KindBaseBeacon }

// Code implements codec.Value.
func (s *Share) Code(c *codec.Codec) {
	codec.Uint(c, &s.Epoch)
	s.Signature.Code(c)
}

// Beacon releases one validator's shares and collects those of the other holders.
type Beacon struct {
	loop     host.Host
	network  protocol.NetworkID
	bls      crypto.BLS
	keyShare *crypto.BLSSecretKey
	round    *round // nil while no seed is outstanding.
}

// round is the progress toward one epoch's seed.
type round struct {
	epoch        protocol.Epoch
	key          protocol.BeaconKey
	ownShare     *Share
	received     protocol.Bitmap // A holder's first share stands, even if it proves invalid.
	shares       []heldShare
	isRecovering bool
	seed         *crypto.BLSSignature
}

// New returns a beacon without an open round. keyShare is nil unless the validator is a holder.
func New(loop host.Host, network protocol.NetworkID, keyShare *crypto.BLSSecretKey) *Beacon {
	b := &Beacon{loop: loop, network: network, bls: crypto.NewBLS(), keyShare: keyShare}
	host.Handle(loop, b.handleShare)
	return b
}

// OpenRound starts or continues the round for the seed of epoch. The block that froze the scores for
// that epoch's assignment must be final, or the seed could be used to steer them (S12, S14).
func (b *Beacon) OpenRound(epoch protocol.Epoch, key protocol.BeaconKey) {
	if b.round == nil || b.round.epoch != epoch {
		b.round = &round{epoch: epoch, key: key, received: protocol.NewBitmap(key.Holders.Size())}
	}
}

// CloseRound discards the round, once its seed is in a final block.
func (b *Beacon) CloseRound() { b.round = nil }

// ReleaseShare sends this validator's share to leaders, if it is a holder and a round is open.
func (b *Beacon) ReleaseShare(leaders []protocol.ValidatorID) {
	r := b.round
	if r == nil || b.keyShare == nil {
		return
	}
	if r.ownShare == nil {
		r.ownShare = &Share{Epoch: r.epoch, Signature: b.keyShare.Sign(b.network.BeaconMessage(r.epoch))}
	}
	b.loop.Send(r.ownShare, leaders...)
}

// PollSeed returns the verified seed of the open round, or nil. Given enough shares it starts the
// recovery in the background, so only a leader that proposes pays for it, and no proposal waits.
func (b *Beacon) PollSeed() *crypto.BLSSignature {
	r := b.round
	if r == nil {
		return nil
	}
	if r.seed == nil && !r.isRecovering && len(r.shares) >= r.key.Threshold {
		var seed *crypto.BLSSignature
		key, message, shares := r.key, b.network.BeaconMessage(r.epoch), r.shares
		r.isRecovering, r.shares = true, nil
		b.loop.RunBackground(
			func() { seed, shares = recoverSeed(b.bls, &key, message, shares) },
			func() { r.isRecovering, r.seed, r.shares = false, seed, slices.Concat(shares, r.shares) },
		)
	}
	return r.seed
}

func (b *Beacon) handleShare(from protocol.ValidatorID, share *Share) error {
	r := b.round
	if r == nil || r.epoch != share.Epoch {
		return nil // One side lags. Holders resend after every block.
	}
	seat, isHolder := r.key.Holders.FindSeat(from)
	if !isHolder {
		return fmt.Errorf("validator %d holds no beacon key share for epoch %d", from, share.Epoch)
	}
	if !r.received.Has(seat) {
		r.received.Set(seat)
		r.shares = append(r.shares, heldShare{seat: seat, signature: share.Signature})
	}
	return nil
}
