package protocol_test

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

// drawSpecifiedRoot transcribes the pseudocode in the package comment.
func drawSpecifiedRoot(genesis *protocol.Genesis) []protocol.ValidatorID {
	network, label := genesis.NetworkID(), binary.BigEndian.AppendUint64(nil, 1)
	epochSeed := crypto.Sum(24, network[:])
	rootSeed := crypto.Sum(25, epochSeed[:], label)
	random := rand.NewChaCha8(crypto.Sum(25, rootSeed[:], label))

	var ids []protocol.ValidatorID
	for id := range genesis.Validators {
		ids = append(ids, protocol.ValidatorID(id))
	}
	for index := range genesis.Parameters.GetRootSize(len(ids)) {
		offset, _ := bits.Mul64(random.Uint64(), uint64(len(ids)-index))
		ids[index], ids[index+int(offset)] = ids[index+int(offset)], ids[index]
	}
	return slices.Sorted(slices.Values(ids[:genesis.Parameters.GetRootSize(len(ids))]))
}

func TestS10FirstRootCommitteeMatchesSpecification(t *testing.T) {
	const shardCount = 4
	for _, validatorCount := range []int{20, 420, 4000} {
		genesis := &protocol.Genesis{
			Parameters: protocol.DefaultParameters(validatorCount, shardCount, time.Minute),
			Validators: make([]protocol.ValidatorInfo, validatorCount),
			Shards:     make([]protocol.GenesisShard, shardCount),
		}
		require.Equal(t, drawSpecifiedRoot(genesis), schedule.NewGenesisState(genesis).Assignment.Root.Members)
	}
}
