package node

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

func TestValidatorReleasedInGenesisStartsWithoutALookup(t *testing.T) {
	identity := &Identity{Genesis: new(protocol.Genesis), Keys: keys.GenerateValidator()}
	identity.Genesis.Validators = []protocol.ValidatorInfo{keys.GenerateValidator().BuildInfo("", "")}
	identity.Genesis.Membership.Released = []protocol.ValidatorInfo{identity.Keys.BuildInfo("", "")}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	peers, err := loadPeerDirectory(ctx, new(Config), identity, storagetest.NewMemoryFS(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.Len(t, peers.endpoints, 2)
	require.EqualValues(t, 1, identity.ID)
}
