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

func TestFounderWhoseAddressKindHasChangedNeedsPeerAddress(t *testing.T) {
	identity := &Identity{Genesis: new(protocol.Genesis), Keys: keys.GenerateValidator()}
	identity.Genesis.Validators = []protocol.ValidatorInfo{identity.Keys.BuildInfo("", "")}
	config := &Config{PeerListenAddress: "127.0.0.1:7000"}
	loadDirectory := func() error {
		_, err := loadPeerDirectory(t.Context(), config, identity, storagetest.NewMemoryFS(), slog.New(slog.DiscardHandler))
		return err
	}
	require.ErrorContains(t, loadDirectory(), "set peer_address")
	config.PeerAddress = &config.PeerListenAddress
	require.NoError(t, loadDirectory())
}
