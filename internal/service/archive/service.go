// Package archive owns the final blocks that validators keep between them for protocol.HistoryRetention.
//
// Each committee has seeded holders, which write the blocks that it certifies as segment files and keep
// them after they have left the shard. Every validator records the holders of every committee from the root
// chain, so any of them can fetch a segment for a client, which verifies it. A validator that missed a part of the
// root chain, or lost its disk, restores those records from its peers.
//
// The archive is not on the path of a vote, and a failed write does not stop the validator. Blocks are durable in
// the shard's block store before they are final, and a holder's block store keeps each until its segment is durable.
// The recorder writes the blocks as they become final. The refiller closes every gap that remains, whether from a
// restart, a handover, lag, a failed write, damage or a new disk.
//
// Later holders replace one that exits, and copy its blocks. It stays connected until they have confirmed their copies.
package archive

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// Defaults of Config.MaxBytes. At 1,500 transfers/s in a committee of 100, a validator holds about 4 GB. The
// validators of a development network share one disk.
const (
	defaultMaxBytes     = 32 << 30
	DevelopmentMaxBytes = 128 << 20
)

// LogComplete is logged after each start, once the validator holds every block of its share that a holder still has.
const LogComplete = "the archive is complete"

// logIncomplete is logged at the later retries of a copy that delays LogComplete.
const logIncomplete = "the archive waits for other validators; start those that are stopped"

var (
	// ErrNotFound reports that a block has expired, or that every holder has denied it.
	ErrNotFound = errors.New("pruned")
	// ErrUnavailable reports that a holder may have a block, but has not returned it.
	ErrUnavailable = errors.New("the block is not available now")
)

// Config holds the dependencies of a Service.
type Config struct {
	Loop       host.Host
	FS         storage.FS
	Self       protocol.ValidatorID
	Parameters protocol.Parameters
	// MaxBytes bounds the segment files; the oldest are deleted first. 0 selects the default.
	MaxBytes uint64
	// RetainBlocks makes the block store keep the newest maxBytes of the blocks for which isRetained holds. It replaces
	// the previous call for shard. isRetained is safe for concurrent use.
	RetainBlocks func(shard protocol.ShardID, isRetained func(protocol.Height) bool, maxBytes uint64)
	// ReadAncestors calls done once, on any loop, with the result of statesync.Service.ReadAncestors.
	ReadAncestors func(child *protocol.ShardHeader, maxCount, maxBytes int, done func(parent *protocol.ShardHeader, blocks []*protocol.ShardBlock))
	// VerifyRootProof checks a proof against the root committee of its epoch. It runs off the loop.
	VerifyRootProof func(*protocol.RootProof) error
	// SignConfirmation is voting.Signer.SignArchiveConfirmation.
	SignConfirmation func(request []byte) [ed25519.SignatureSize]byte
}

// environment is what the parts of a Service share.
type environment struct {
	Config
	root        *rootchain.State // Nil until the root node has started.
	directory   *directory
	store       *store
	inventories []shardInventory // By shard.
	// retentionTime is the latest reading of the retentionClock.
	retentionTime protocol.Timestamp
}

// Service is a deterministic core. All methods and callbacks run on Config.Loop.
type Service struct {
	env           *environment
	recorder      *recorder
	fetcher       *fetcher
	server        *server
	refiller      *refiller
	directorySync *directorySync
	handover      *handover
	clock         retentionClock
	// isComplete is false from the start, and from a skipped epoch, until LogComplete is logged.
	isComplete bool
}

// New recovers a Service from config.FS, and registers its message handlers on config.Loop.
func New(config Config) (_ *Service, err error) {
	if config.MaxBytes == 0 {
		if config.MaxBytes = defaultMaxBytes; config.Parameters.Development {
			config.MaxBytes = DevelopmentMaxBytes
		}
	}
	env := &environment{Config: config, inventories: make([]shardInventory, config.Parameters.ShardCount)}
	if env.store, err = openStore(config, env.updateInventory); err != nil {
		return nil, fmt.Errorf("open the archive's segments: %w", err)
	}
	if env.directory, err = openDirectory(config); err != nil {
		return nil, fmt.Errorf("open the archive's holder lists: %w", err)
	}
	s := &Service{env: env, recorder: newRecorder(env), directorySync: &directorySync{environment: env}, clock: newRetentionClock(config.Loop)}
	s.fetcher = newFetcher(env, s.recorder)
	s.refiller = &refiller{environment: env, recorder: s.recorder, fetcher: s.fetcher, directorySync: s.directorySync}
	s.handover = newHandover(env, s.directorySync)
	s.server = newServer(env, s.recorder, s.refiller)
	host.Handle(config.Loop, s.server.handleRequest)
	host.Handle(config.Loop, s.handleResponse)
	host.Handle(config.Loop, s.server.handleHolderRequest)
	host.Handle(config.Loop, s.directorySync.handleResponse)
	for shard := range protocol.ShardID(config.Parameters.ShardCount) {
		config.RetainBlocks(shard, func(protocol.Height) bool { return true }, config.MaxBytes)
	}
	return s, nil
}

// ObserveRoot takes each final root state, in order.
func (s *Service) ObserveRoot(update *rootchain.Update) {
	env, root := s.env, update.State
	isFirst := env.root == nil
	hasNewRelays, needsPoll := isFirst || len(env.root.Validators) != len(root.Validators), isFirst
	if s.refiller.isPaused, s.refiller.pauseFactor = update.IsCatchingUp, defaultPauseFactor; update.IsSlow {
		s.refiller.pauseFactor = slowPauseFactor
	}
	env.root, env.retentionTime = root, s.clock.readTime(env.Loop, root.GetHistoryTime())
	for shard := range protocol.ShardID(len(root.Shards)) {
		hasChanged, hasSkipped := env.directory.observeShard(root, shard, env.retentionTime)
		hasNewRelays, needsPoll = hasNewRelays || hasChanged, needsPoll || hasSkipped
		if isFirst || hasChanged || env.inventories[shard].checkpointHeight != getCheckpointHeight(root, shard) {
			env.updateInventory(shard)
		}
	}
	if hasNewRelays {
		s.server.connectRelays()
	}
	if needsPoll {
		s.isComplete = false
		s.directorySync.restartPolls()
	}
	env.directory.saveSets(root.Timestamp, env.retentionTime)
	env.store.pruneSegments(env.retentionTime)
	s.recorder.observeRoot(update)
	s.handover.runRound()
	if update.SyncedHeight > 0 {
		s.refiller.recordRequiredHeights()
	}
	if !s.directorySync.isProgressing() {
		s.refiller.startNextAttempt()
	}
	if s.isComplete || update.SyncedHeight == 0 || !s.directorySync.isFinished() || s.recorder.isCatchingUp() {
		return
	}
	if blockCount, areAllDenied := s.refiller.countDeniedBlocks(); areAllDenied && !s.refiller.isActive {
		s.isComplete = true
		env.Loop.Logger().Info(LogComplete, "segments", len(env.store.files), "pruned_blocks", blockCount, "has_unknown_epochs", s.directorySync.cancelTimer != nil)
	}
}

// ObserveFinal takes the headers of the final states of the open shards, in order. block is nil after a snapshot.
func (s *Service) ObserveFinal(header *protocol.ShardHeader, block *protocol.ShardBlock) {
	s.recorder.observeFinal(header, block)
}

// ObserveLight takes each start and end of the light role in shard.
func (s *Service) ObserveLight(shard protocol.ShardID, isLight bool) {
	s.recorder.buffers[shard].isLight = isLight
}

// FetchSegment calls done once, unless caller has left, with an encoded protocol.Segment,
// ErrNotFound or ErrUnavailable. The shard of query must exist.
func (s *Service) FetchSegment(caller Caller, query protocol.SegmentQuery, done func([]byte, error)) {
	wasPending := s.refiller.isPending(query)
	s.fetcher.startFetch(caller, query, func(data []byte, err error) {
		if wasPending && errors.Is(err, ErrNotFound) && !s.env.directory.isQueryExpired(query, s.env.retentionTime) {
			err = fmt.Errorf("%w: this validator is still copying %s; retry", ErrUnavailable, query)
		}
		done(data, err)
	})
}

func (s *Service) handleResponse(_ protocol.ValidatorID, response *Response) error {
	switch {
	case response.Envelope.Requester != s.env.Self:
		s.server.relayResponse(response)
	case response.Result == ResultArchived:
		s.handover.handleConfirmation(response)
	default:
		s.fetcher.handleResponse(response)
	}
	return nil
}
