package beacon

import (
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// holder is this validator's part in one key, and is idle if it has no seat there. It stores nothing:
// after a restart it opens its shares again from the root state.
type holder struct {
	config      *Config
	onComplaint func()
	key         *rootchain.BeaconKey

	hasDealt   bool
	isOpening  bool
	shares     map[protocol.ValidatorID]*crypto.BLSSecretKey // By dealer; nil for an invalid share.
	complaints []*rootchain.KeyComplaint
}

func (h *holder) observeKey(state *rootchain.State, key *rootchain.BeaconKey) {
	h.key = key
	self := h.config.Signer.ID()
	seat, isHolder := key.Holders.FindSeat(self)
	if !isHolder || key.Holders.Keys[seat] != h.config.Signer.GetVotingKey() { // The shares of retired keys are lost.
		return
	}
	if !key.IsDealt && !h.hasDealt && !slices.Contains(key.Dealers, self) && isDealingDue(state, key, seat) {
		h.hasDealt = true
		h.submitDealing(key)
	}
	h.openShares(seat)
}

// isDealingDue spreads the turns of a renewal, which starts at an epoch switch, from an eighth to seven
// eighths of the handover. The last holders then usually need not deal at all.
func isDealingDue(state *rootchain.State, key *rootchain.BeaconKey, seat int) bool {
	duration := rootchain.GetHandoverDuration(state)
	return state.Beacon == nil ||
		state.Timestamp.Sub(state.EpochStart) >= duration/8+duration*3/4/time.Duration(key.Holders.Size())*time.Duration(seat)
}

func (h *holder) submitDealing(key *rootchain.BeaconKey) {
	config, action := h.config, &rootchain.KeyDealing{Number: key.Number, HoldersHash: key.Holders.Hash()}
	var seed [32]byte
	for index := range seed {
		seed[index] = byte(config.Loop.Random().Uint32())
	}
	var err error
	config.Loop.RunBackground(func() {
		context := config.Network.DealingMessage(key.Number, config.Signer.ID())
		action.Dealing, err = crypto.NewDealing(seed, context, key.GetThreshold(), key.Holders.Keys)
	}, func() {
		if err != nil {
			config.Loop.Logger().Error("cannot deal a beacon key", "key", key.Number, "error", err)
			return
		}
		config.submit(action)
	})
}

// openShares checks each dealing as soon as it is final. Checking them all after the last one would take
// 0.1 s of CPU time on every holder at once.
func (h *holder) openShares(seat int) {
	key, config, opened := h.key, h.config, h.shares
	isNew := func(dealer protocol.ValidatorID) bool {
		_, isOpened := opened[dealer]
		return !isOpened
	}
	if h.isOpening || !slices.ContainsFunc(key.Dealers, isNew) {
		return
	}
	h.isOpening = true
	shares := make(map[protocol.ValidatorID]*crypto.BLSSecretKey)
	maps.Copy(shares, opened)
	var complaints []*rootchain.KeyComplaint
	config.Loop.RunBackground(func() {
		for index, dealer := range key.Dealers {
			if !isNew(dealer) {
				continue
			}
			share, evidence := config.Signer.OpenShare(key.Dealings[index], config.Network.DealingMessage(key.Number, dealer), seat)
			shares[dealer] = share
			if share == nil {
				complaints = append(complaints, &rootchain.KeyComplaint{Number: key.Number, Dealer: dealer, Evidence: evidence})
			}
		}
	}, func() {
		h.shares, h.isOpening = shares, false
		if len(complaints) > 0 {
			h.complaints = append(h.complaints, complaints...)
			h.onComplaint()
		}
		h.openShares(seat)
	})
}

func (h *holder) computeKeyShare() (*crypto.BLSSecretKey, bool) {
	shares := make([]*crypto.BLSSecretKey, len(h.key.Dealers))
	for index, dealer := range h.key.Dealers {
		shares[index] = h.shares[dealer]
	}
	if len(shares) == 0 || slices.Contains(shares, nil) {
		return nil, false
	}
	return crypto.SumShares(shares), true
}
