package beacon

import (
	"slices"

	"github.com/salvora/salvora/internal/crypto"
	"github.com/salvora/salvora/internal/rootchain"
	"github.com/salvora/salvora/protocol"
)

// holder is this validator's part in one key, and is idle if it has no seat there. It stores nothing:
// after a restart it opens its shares again from the root state.
type holder struct {
	config *Config
	key    *rootchain.BeaconKey

	hasDealt  bool
	isOpening bool
	shares    map[protocol.ValidatorID]*crypto.BLSSecretKey // By dealer; nil for an invalid share.
}

func (h *holder) observeKey(key *rootchain.BeaconKey) {
	h.key = key
	self := h.config.Signer.ID()
	seat, isHolder := key.Holders.FindSeat(self)
	switch {
	case !isHolder:
	case key.IsDealt && !h.isOpening:
		h.isOpening = true
		h.openShares(key, seat)
	case !key.IsDealt && !h.hasDealt && !slices.Contains(key.Dealers, self):
		h.hasDealt = true
		h.submitDealing(key)
	}
}

func (h *holder) submitDealing(key *rootchain.BeaconKey) {
	config, action := h.config, &rootchain.KeyDealing{Number: key.Number}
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

func (h *holder) openShares(key *rootchain.BeaconKey, seat int) {
	config, shares := h.config, make(map[protocol.ValidatorID]*crypto.BLSSecretKey)
	var complaints []*rootchain.KeyComplaint
	config.Loop.RunBackground(func() {
		for index, dealer := range key.Dealers {
			share, evidence := config.Signer.OpenShare(key.Dealings[index], config.Network.DealingMessage(key.Number, dealer), seat)
			if shares[dealer] = share; share == nil {
				complaints = append(complaints, &rootchain.KeyComplaint{Number: key.Number, Dealer: dealer, Evidence: evidence})
			}
		}
	}, func() {
		h.shares = shares
		// Only a few operations of one sender can be pending, so each holder starts with different ones.
		for _, index := range config.Loop.Random().Perm(len(complaints)) {
			config.submit(complaints[index])
		}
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
