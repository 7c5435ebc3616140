package node

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/platform/storage"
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

func TestJoinerWithAStoredLookupIsCheckedLikeAFounder(t *testing.T) {
	registered, disk := keys.GenerateValidator(), storagetest.NewMemoryFS()
	lookup := &storedLookup{entry: registered.BuildInfo("", "")}
	lookup.endpoints = append(lookup.endpoints, getEndpoint(&lookup.entry))
	require.NoError(t, storage.WriteFile(disk, peerFileName, codec.Encode(lookup)))
	loadDirectory := func(config *Config, secrets *keys.Validator) error {
		_, err := loadPeerDirectory(t.Context(), config, &Identity{Genesis: new(protocol.Genesis), Keys: secrets}, disk, slog.New(slog.DiscardHandler))
		return err
	}
	require.NoError(t, loadDirectory(new(Config), registered))
	require.ErrorContains(t, loadDirectory(new(Config), &keys.Validator{Identity: registered.Identity, Voting: keys.GenerateValidator().Voting}), "another voting key")
	require.ErrorContains(t, loadDirectory(&Config{PeerListenAddress: "127.0.0.1:7000"}, registered), "set peer_address")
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

func TestJoinerStopsIfALaterRegistryLacksItsID(t *testing.T) {
	newState := func(validatorCount int, height protocol.RootHeight) *rootchain.State {
		state := rootchaintest.NewNetwork(1, validatorCount, protocol.DefaultParameters(validatorCount, 1, time.Minute)).NewGenesisState()
		state.Height = height
		return state
	}
	ctx, cancel := context.WithCancelCause(t.Context())
	n := &node{identity: &Identity{ID: 4, Keys: keys.GenerateValidator()}, peers: new(peerDirectory), loops: &loopGroup{cancel: cancel}}
	n.peers.updateFrom(newState(5, 10))
	n.updatePeers(newState(4, 9))
	require.NoError(t, context.Cause(ctx), "a state from before the join")
	n.updatePeers(newState(4, 11))
	require.ErrorContains(t, context.Cause(ctx), "the registry of root height 11 lacks ID 4")
}

func TestS16PeersAcceptAnExitedValidatorUntilItsArchiveExpires(t *testing.T) {
	state := &rootchain.State{Validators: []rootchain.Validator{{Membership: rootchain.Membership{Status: rootchain.Exited, SeatEpoch: 1, SeatEndTime: 1}}}}
	state.Epoch, state.Timestamp = 20, 2
	require.True(t, rootchain.IsRevoked(state, 0))
	var peers peerDirectory
	peers.updateFrom(state)
	require.False(t, peers.endpoints[0].IsRevoked)
	state.Timestamp = state.Timestamp.Add(protocol.HistoryDuration)
	peers.updateFrom(state)
	require.True(t, peers.endpoints[0].IsRevoked)
}

func TestOtherIdentityAtTheOwnIDNamesEachPossibleCause(t *testing.T) {
	n := &node{config: new(Config), identity: &Identity{Keys: keys.GenerateValidator()}}
	entry := &rootchain.Validator{ValidatorInfo: keys.GenerateValidator().BuildInfo("", "")}
	require.ErrorContains(t, n.handleOtherIdentity(entry), "lost chain")
	entry.RetiredKeys = &rootchain.OnlineKeys{Identity: n.identity.Keys.Identity.Public()}
	require.ErrorContains(t, n.handleOtherIdentity(entry), "from a later backup")
}
