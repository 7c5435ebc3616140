package archive

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

const (
	// holderCount is the number of holders in a committee. If half of the validators accept no connections and
	// the faulty fifth all do, 40% of the candidates are faulty, and all holders with probability below 0.4^16 = 4e-7.
	holderCount = 16
	// relayCount is the number of validators through which a holder that accepts no connections is reached.
	relayCount = 6
)

func isReachable(root *rootchain.State, id protocol.ValidatorID) bool {
	return int(id) < len(root.Validators) && root.Validators[id].PeerAddress != ""
}

func isSeated(root *rootchain.State, id protocol.ValidatorID) bool {
	return int(id) < len(root.Validators) && root.Validators[id].Membership.Status == rootchain.Seated
}

// selectHolders draws the holders of term's committee, which the beacon has seeded. Members that accept no
// connections are drawn only if the others are too few.
func selectHolders(root *rootchain.State, term *rootchain.Term) []protocol.ValidatorID {
	seed := term.Committee.Hash()
	binary.BigEndian.PutUint64(seed[:], uint64(term.Epoch))
	var reachable, unreachable []protocol.ValidatorID
	for _, seat := range rand.New(rand.NewChaCha8(seed)).Perm(term.Committee.Size()) {
		if id := term.Committee.Members[seat]; isReachable(root, id) {
			reachable = append(reachable, id)
		} else {
			unreachable = append(unreachable, id)
		}
	}
	return slices.Clone(append(reachable, unreachable...)[:min(holderCount, term.Committee.Size())])
}

// drawPeers returns up to count distinct seated validators that accept connections.
func drawPeers(root *rootchain.State, random *rand.Rand, count int) (ids []protocol.ValidatorID) {
	for _, index := range random.Perm(len(root.Validators)) {
		if id := protocol.ValidatorID(index); isReachable(root, id) && isSeated(root, id) {
			if ids = append(ids, id); len(ids) == count {
				break
			}
		}
	}
	return ids
}

// selectRelays returns the validators to which holder stays connected if it accepts no connections.
func selectRelays(root *rootchain.State, holder protocol.ValidatorID) []protocol.ValidatorID {
	return drawPeers(root, rand.New(rand.NewPCG(uint64(holder), 0)), relayCount)
}

// listFirstHops returns holder if this validator can send to it directly, and otherwise its relays.
func (e *environment) listFirstHops(holder protocol.ValidatorID) []protocol.ValidatorID {
	if !isReachable(e.root, holder) {
		if relays := selectRelays(e.root, holder); !slices.Contains(relays, e.Self) {
			return relays
		}
	}
	return []protocol.ValidatorID{holder}
}
