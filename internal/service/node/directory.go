package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/platform/transport"
	"github.com/salvora/salvora/protocol"
)

// peerFileName is the file in the data directory that holds the result of the first lookup.
const peerFileName = "peers"

// peerDirectory is the identity and peer address of every validator at one root height.
type peerDirectory struct {
	height    protocol.RootHeight
	endpoints []transport.Endpoint // By validator ID.
}

// storedLookup is the content of the file peerFileName.
type storedLookup struct {
	peerDirectory
	entry protocol.ValidatorInfo // This validator's own.
}

// Code implements codec.Value.
func (l *storedLookup) Code(c *codec.Codec) {
	c.Version("peer directory", 2)
	codec.Uint(c, &l.height)
	codec.ListFunc(c, &l.endpoints, protocol.MaxValidators, func(c *codec.Codec, endpoint *transport.Endpoint) {
		endpoint.Identity.Code(c)
		c.Text(&endpoint.Address, protocol.MaxEndpointSize)
	})
	l.entry.Code(c)
}

func getEndpoint(info *protocol.ValidatorInfo) transport.Endpoint {
	return transport.Endpoint{Identity: info.Identity, Address: info.PeerAddress}
}

// updateFrom replaces endpoints, and reports true, if state is newer and its registry differs.
func (d *peerDirectory) updateFrom(state *rootchain.State) bool {
	registry := state.Validators
	getEntry := func(id int) transport.Endpoint {
		endpoint := getEndpoint(&registry[id].ValidatorInfo)
		endpoint.IsRevoked = rootchain.IsConnectionRefused(state, protocol.ValidatorID(id))
		return endpoint
	}
	isCurrent := len(registry) == len(d.endpoints)
	for id := 0; isCurrent && id < len(registry); id++ {
		isCurrent = d.endpoints[id] == getEntry(id)
	}
	if isCurrent || state.Height < d.height {
		return false
	}
	d.height, d.endpoints = state.Height, make([]transport.Endpoint, len(registry))
	for id := range registry {
		d.endpoints[id] = getEntry(id)
	}
	return true
}

// findID returns the ID of identity, or -1.
func (d *peerDirectory) findID(identity protocol.Address) int {
	return slices.IndexFunc(d.endpoints, func(endpoint transport.Endpoint) bool { return endpoint.Identity == identity })
}

// loadPeerDirectory returns a directory that lists identity, and sets identity.ID and identity.Keys. A
// validator that is not in the genesis finds both as a light client (S10).
func loadPeerDirectory(ctx context.Context, config *Config, identity *Identity, data storage.FS, logger *slog.Logger) (*peerDirectory, error) {
	lookup, err := findRegistration(ctx, config, identity, data, logger)
	if err != nil {
		return nil, err
	}
	identity.Keys = identity.getKeyFiles().Find(lookup.entry.Identity)
	identity.ID = protocol.ValidatorID(max(lookup.findID(lookup.entry.Identity), 0))
	return &lookup.peerDirectory, identity.checkRegistration(config, lookup.entry)
}

// findRegistration reads the stored lookup, the genesis or the network, whichever is the first to list one of the key files.
func findRegistration(ctx context.Context, config *Config, identity *Identity, data storage.FS, logger *slog.Logger) (*storedLookup, error) {
	stored, err := storage.ReadFile(data, peerFileName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, storage.ErrCorrupt) {
		return nil, err
	}
	files, lookup := identity.getKeyFiles(), new(storedLookup)
	if err == nil && codec.Decode(stored, lookup) == nil && files.Find(lookup.entry.Identity) != nil {
		return lookup, nil
	}
	lookup, registry := new(storedLookup), identity.Genesis.ListRegistry()
	for _, info := range registry {
		lookup.endpoints = append(lookup.endpoints, getEndpoint(&info))
	}
	if secrets := files.Select(func(address protocol.Address) bool { return lookup.findID(address) >= 0 }); secrets != nil {
		lookup.entry = registry[lookup.findID(secrets.Identity.Public())]
		return lookup, nil
	}
	if lookup, err = awaitRegistration(ctx, config, identity, data, logger); err != nil {
		return nil, fmt.Errorf("key_file: no validator in %s has the keys in %s, and the lookup failed: %w", config.GenesisFile, config.KeyFile, err)
	}
	return lookup, storage.WriteFile(data, peerFileName, codec.Encode(lookup))
}

// awaitRegistration asks APIs and peers. It needs no proof of the heads, because a halted root may need this validator's vote to resume.
func awaitRegistration(ctx context.Context, config *Config, identity *Identity, data storage.FS, logger *slog.Logger) (*storedLookup, error) {
	ledgerClient, err := config.NewClient(identity.Genesis, 0) // Refuses a malformed or empty list of URLs.
	if err != nil {
		return nil, err
	}
	ledgerClient.Close()
	logger.Info(`waiting for the registry to list this validator; "salvora validator join" registers it`, "identity", protocol.Address(identity.Keys.Identity.Public()))
	lookupCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var lookup *storedLookup
	discovery := peerDiscovery{genesis: identity.Genesis, urls: config.listBootstrapURLs(identity.Genesis)}
	stop, err := startJoiner(ctx, config, identity, data, &discovery, logger, func(state *rootchain.State) {
		if secrets := identity.getKeyFiles().SelectRegistered(state); secrets != nil {
			id, _ := state.FindIdentity(secrets.Identity.Public())
			lookup = &storedLookup{entry: state.Validators[id].ValidatorInfo}
			lookup.updateFrom(state)
			cancel()
		}
	})
	if err != nil {
		return nil, err
	}
	err = discovery.pollStates(lookupCtx, logger)
	if stop(); lookup == nil {
		return nil, err
	}
	return lookup, nil
}
