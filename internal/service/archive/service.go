// Package archive owns the final blocks that validators keep between them for protocol.HistoryRetention.
//
// Each committee has seeded holders, which write the blocks that it certifies as segment files and keep
// them after they have left the shard. Every validator records the holders of every committee from the root
// chain, so any of them can fetch a segment for a client. One that missed a part of the root chain is
// referred to the holders by its peers. Only the client verifies a segment.
//
// The archive is not on the path of a vote, and a failed write does not stop the validator. Blocks are
// durable in the shard's block store before they are final, so a holder recovers from there what a power
// loss took from its memory. The next committee's holders repeat the last blocks before a handover, because
// the leaving members discard their block stores.
package archive

import (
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

// ErrNotFound reports that no holder has returned a segment.
var ErrNotFound = errors.New("pruned")

// Config holds the dependencies of a Service.
type Config struct {
	Loop       host.Host
	FS         storage.FS
	Self       protocol.ValidatorID
	Parameters protocol.Parameters
	// MaxBytes bounds the segment files; the oldest are deleted first. 0 selects the default.
	MaxBytes uint64
	// ReadFinalBlocks reads consecutive final blocks from the block store, and calls done once, on any loop.
	ReadFinalBlocks func(shard protocol.ShardID, from protocol.Height, maxBytes int, done func([]*protocol.ShardBlock))
}

// environment is what the parts of a Service share.
type environment struct {
	Config
	root      *rootchain.State // Nil until the root node has started.
	directory *directory
	store     *store
}

// Service is a deterministic core. All methods and callbacks run on Config.Loop.
type Service struct {
	env      *environment
	recorder *recorder
	fetcher  *fetcher
	server   *server
}

// New recovers a Service from config.FS, and registers its message handlers on config.Loop.
func New(config Config) (_ *Service, err error) {
	if config.MaxBytes == 0 {
		if config.MaxBytes = defaultMaxBytes; config.Parameters.Development {
			config.MaxBytes = DevelopmentMaxBytes
		}
	}
	env := &environment{Config: config}
	if env.store, err = openStore(config); err != nil {
		return nil, fmt.Errorf("open the archive's segments: %w", err)
	}
	if env.directory, err = openDirectory(config); err != nil {
		return nil, fmt.Errorf("open the archive's holder lists: %w", err)
	}
	s := &Service{env: env, recorder: newRecorder(env), fetcher: newFetcher(env), server: newServer(env)}
	host.Handle(config.Loop, s.server.handleRequest)
	host.Handle(config.Loop, s.handleResponse)
	return s, nil
}

// ObserveRoot takes each final root state, in order.
func (s *Service) ObserveRoot(update *rootchain.Update) {
	hasNewRelays := s.env.root == nil || len(s.env.root.Validators) != len(update.State.Validators)
	s.env.root = update.State
	if s.env.directory.observeRoot(update.State) || hasNewRelays {
		s.server.connectRelays()
	}
	s.env.store.pruneSegments(update.State.Timestamp)
	s.recorder.observeRoot(update)
}

// ObserveBlock takes the final blocks of the open shards, in order. It ignores nil.
func (s *Service) ObserveBlock(block *protocol.ShardBlock) {
	if block != nil {
		s.recorder.observeBlock(block)
	}
}

// FetchSegment calls done once, with an encoded and unverified protocol.Segment or with ErrNotFound. The
// shard of query must exist.
func (s *Service) FetchSegment(query protocol.SegmentQuery, done func([]byte, error)) {
	s.fetcher.startFetch(query, done)
}

func (s *Service) handleResponse(_ protocol.ValidatorID, response *Response) error {
	if response.Envelope.Requester == s.env.Self {
		s.fetcher.handleResponse(response)
	} else {
		s.server.relayResponse(response)
	}
	return nil
}
