// Package validator wires the protocol cores into one validator, for a process or for the simulator.
package validator

import (
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/internal/service/ancestry"
	"github.com/salvora/salvora/internal/service/archive"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/probe"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// Config holds the dependencies of a Validator.
type Config struct {
	// Separate loops keep block execution from delaying root votes, and reads from delaying either.
	RootLoop, ShardLoop, QueryLoop host.Host
	// HeartbeatLoop, if set, sends the heartbeats that exempt missed votes (S15) in place of RootLoop.
	HeartbeatLoop host.Host

	FS          storage.FS
	Machine     restart.Machine
	Genesis     *protocol.Genesis
	ID          protocol.ValidatorID
	Keys        *keys.Validator
	Addresses   Addresses
	BLS         crypto.BLS
	LoadGenesis func(protocol.ShardID) (*ledger.State, error)
	// Release holds the protocol versions that the validator runs.
	Release protocol.Release
	// RootGenesis, if set, replaces the root state that New derives from Genesis.
	RootGenesis *rootchain.State
	// ProbeDifficulty is probe.Config.Difficulty.
	ProbeDifficulty int
	// MaxArchiveBytes is archive.Config.MaxBytes.
	MaxArchiveBytes uint64
	// OnUpdate, if set, receives each final root state on RootLoop.
	OnUpdate func(*rootchain.Update)
	// OnCommit is that of rootnode.Config.
	OnCommit func(*rootchain.Update)
	// OnAddressHint is that of rootnode.Config.
	OnAddressHint func(id protocol.ValidatorID, peerAddress string)
	// OnProbes is that of rootnode.Config.
	OnProbes func(*host.Probes)
	// IsCopyMovable and ExcludedSources are those of rootnode.Config.
	IsCopyMovable   bool
	ExcludedSources []protocol.ValidatorID
	// OnFinal, if set, receives each final shard state on ShardLoop.
	OnFinal func(*ledger.Execution)
	// HasConnection is that of shard.Config and rootnode.Config.
	HasConnection func(protocol.ValidatorID) bool
	// OnStage is that of shard.Config.
	OnStage func(shard.Stage, time.Duration)
}

// Validator holds the cores. Each may be used only on its own loop.
type Validator struct {
	Root    *rootnode.Node
	Shards  *shard.Manager
	Query   *query.Service
	Ingress *ingress.Service // Runs on the query loop.
	Archive *archive.Service // Runs on the query loop.

	Ancestry *ancestry.Service // Runs on the query loop.
}

// New recovers a validator from config.FS. Call it before the loops run; it starts when they do.
func New(config Config) (*Validator, error) {
	v := &Validator{}
	ledgerConfig := ledger.NewConfig(config.Genesis)
	ledgerConfig.Release = config.Release
	signer := voting.NewSigner(config.BLS, ledgerConfig.Network, config.ID, config.Keys.Identity, config.Keys.Voting)
	config.Keys = nil // Only signer keeps them.
	queryConfig := v.buildQueryConfig(&config, ledgerConfig)
	v.Query = query.New(queryConfig)
	v.Ingress = ingress.New(v.buildIngressConfig(&config, ledgerConfig))
	v.Ancestry = ancestry.New(ancestry.Config{Loop: config.QueryLoop, FS: config.FS, Self: config.ID, Horizon: protocol.AncestryHorizon})
	// On the shard loop, a probe would wait for blocks, and measure the load instead of the machine.
	probes := probe.NewService(probe.Config{
		Loop: config.RootLoop, Self: config.ID, Parameters: ledgerConfig.Parameters, Difficulty: config.ProbeDifficulty,
	})
	var err error
	v.Archive, err = archive.New(v.buildArchiveConfig(&config, ledgerConfig, signer))
	if err != nil {
		return nil, err
	}
	v.Shards, err = shard.New(v.buildShardConfig(&config, ledgerConfig, signer, probes))
	if err != nil {
		return nil, err
	}
	if config.RootGenesis == nil {
		config.RootGenesis = schedule.NewGenesisState(config.Genesis)
	}
	heartbeats := startHeartbeatService(&config, signer, func(action rootchain.Action) error { return v.Root.SubmitAction(action) })
	v.Root, err = rootnode.New(rootnode.Config{
		Loop:          config.RootLoop,
		FS:            config.FS,
		Machine:       config.Machine,
		Genesis:       config.RootGenesis,
		Release:       config.Release,
		Signer:        signer,
		PeerAddress:   config.Addresses.ApplyTo(protocol.ValidatorInfo{}).PeerAddress,
		OnCommit:      config.OnCommit,
		HasConnection: config.HasConnection,
		OnAddressHint: config.OnAddressHint,
		OnProbes:      config.OnProbes,
		OnWait:        func(description string) { config.QueryLoop.Post(func() { v.Query.ObserveRootWait(description) }) },
		IsCopyMovable: config.IsCopyMovable, ExcludedSources: config.ExcludedSources,
		FindAncestor: func(state *rootchain.State, height protocol.RootHeight, source protocol.ValidatorID, done func(protocol.Hash, bool)) {
			config.QueryLoop.Post(func() {
				v.Ancestry.FindAncestor(state, height, source, func(hash protocol.Hash, isFound bool) {
					config.RootLoop.Post(func() { done(hash, isFound) })
				})
			})
		},
		RequestAncestor: func(header *protocol.RootHeader, height protocol.RootHeight, peer protocol.ValidatorID, done func(protocol.Hash)) {
			config.QueryLoop.Post(func() {
				v.Ancestry.RequestAncestor(header, height, peer, func(hash protocol.Hash) { config.RootLoop.Post(func() { done(hash) }) })
			})
		},
		OnUpdate: func(update *rootchain.Update) {
			config.QueryLoop.Post(func() {
				v.Ancestry.ObserveRoot(update.State)
				v.Query.ObserveRoot(update)
				v.Archive.ObserveRoot(update)
			})
			config.ShardLoop.Post(func() { v.Shards.ObserveRoot(update) })
			probes.ObserveRoot(update.State)
			heartbeats.observeRoot(update.State)
			v.maintainRegistration(&config, signer, update)
			if config.OnUpdate != nil {
				config.OnUpdate(update)
			}
		},
	})
	if err != nil {
		return nil, fmt.Errorf("recover the root chain: %w", err)
	}
	config.RootLoop.Post(v.Root.Start)
	return v, nil
}

// buildQueryConfig posts each call of the query service to the shard loop.
func (v *Validator) buildQueryConfig(config *Config, ledgerConfig *ledger.Config) query.Config {
	return query.Config{
		Loop:       config.QueryLoop,
		Self:       config.ID,
		Network:    ledgerConfig.Network,
		Parameters: ledgerConfig.Parameters,
		ReadFinalBlocks: func(id protocol.ShardID, from protocol.Height, maxBytes int, done func([]*protocol.ShardBlock)) {
			config.ShardLoop.Post(func() { done(v.Shards.ReadFinalBlocks(id, from, maxBytes)) })
		},
		FindState: func(id protocol.ShardID, hash protocol.Hash, done func(*ledger.State)) {
			config.ShardLoop.Post(func() { done(v.Shards.FindState(id, hash)) })
		},
	}
}

// buildArchiveConfig posts each call of the archive to the shard loop.
func (v *Validator) buildArchiveConfig(config *Config, ledgerConfig *ledger.Config, signer *voting.Signer) archive.Config {
	return archive.Config{
		Loop: config.QueryLoop, FS: config.FS, Self: config.ID, Parameters: ledgerConfig.Parameters, MaxBytes: config.MaxArchiveBytes,
		SignConfirmation: signer.SignArchiveConfirmation,
		RetainBlocks: func(id protocol.ShardID, isRetained func(protocol.Height) bool, maxBytes uint64) {
			config.ShardLoop.Post(func() { v.Shards.RetainBlocks(id, isRetained, maxBytes) })
		},
		ReadAncestors: func(child *protocol.ShardHeader, maxCount, maxBytes int, done func(*protocol.ShardHeader, []*protocol.ShardBlock)) {
			config.ShardLoop.Post(func() { done(v.Shards.ReadAncestors(child, maxCount, maxBytes)) })
		},
		VerifyRootProof: func(proof *protocol.RootProof) error {
			committee := config.RootGenesis.Assignment.Root
			if epoch := proof.Header.Epoch; epoch > 0 {
				transitions := v.Root.GetTransitions(epoch-1, 1)
				if len(transitions) == 0 {
					return fmt.Errorf("the root committee of epoch %d is unknown", epoch)
				}
				committee = &transitions[0].Next
			}
			return proof.Verify(config.BLS, ledgerConfig.Network, committee)
		},
	}
}

func (v *Validator) buildIngressConfig(config *Config, ledgerConfig *ledger.Config) ingress.Config {
	return ingress.Config{
		Loop: config.QueryLoop, Self: config.ID, Network: ledgerConfig.Network, Parameters: ledgerConfig.Parameters, View: v.Query,
		OnLateService: func(timeout protocol.Timeout) { config.ShardLoop.Post(func() { v.Shards.ReportLateService(timeout) }) },
	}
}

// buildShardConfig posts each call of the shard manager to the root loop or the query loop.
func (v *Validator) buildShardConfig(config *Config, ledgerConfig *ledger.Config, signer *voting.Signer, probes *probe.Service) shard.Config {
	return shard.Config{
		Loop:          config.ShardLoop,
		HeartbeatLoop: config.RootLoop,
		FS:            config.FS,
		Ledger:        ledgerConfig,
		Signer:        signer,
		HasConnection: config.HasConnection,
		LoadGenesis: func(id protocol.ShardID) (*ledger.State, error) {
			state, err := config.LoadGenesis(id)
			if err != nil {
				return nil, err
			}
			return state.WithConfig(ledgerConfig), nil
		},
		SubmitToRoot: func(items *protocol.RootBody) { config.RootLoop.Post(func() { v.Root.Submit(items) }) },
		OnLight: func(id protocol.ShardID, isLight bool) {
			config.QueryLoop.Post(func() {
				v.Query.ObserveLight(id, isLight)
				v.Archive.ObserveLight(id, isLight)
			})
		},
		FetchProbeDelays: func(committee *protocol.Committee, done func([]uint16)) {
			config.RootLoop.Post(func() {
				delays := probes.GetDelays(committee)
				config.ShardLoop.Post(func() { done(delays) })
			})
		},
		SubmitAction: func(action rootchain.Action) {
			config.RootLoop.Post(func() {
				if err := v.Root.SubmitAction(action); err != nil {
					config.RootLoop.Logger().Debug("dropped a proof of misbehavior", "error", err)
				}
			})
		},
		OnFinal: func(execution *ledger.Execution) {
			config.QueryLoop.Post(func() {
				v.Query.ObserveFinal(execution)
				v.Archive.ObserveFinal(execution.State.Header(), execution.Block)
			})
			if config.OnFinal != nil {
				config.OnFinal(execution)
			}
		},
		OnStage:    config.OnStage,
		OnProposed: func(block ingress.ProposedBlock) { config.QueryLoop.Post(func() { v.Ingress.ObserveProposed(block) }) },
		OnTakeover: func(timeout protocol.Timeout) { config.QueryLoop.Post(func() { v.Ingress.ObserveTakeover(timeout) }) },
		OnClose:    func(id protocol.ShardID) { config.QueryLoop.Post(func() { v.Query.ObserveClose(id) }) },
	}
}
