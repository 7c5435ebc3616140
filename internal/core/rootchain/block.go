package rootchain

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	// SnapshotInterval is the number of blocks between two headers with a StateHash, from which a validator can catch up.
	SnapshotInterval = 256
	// MaxHeadersPerShard bounds one shard's headers in a root block: the full pipelines of a term and
	// of its successor.
	MaxHeadersPerShard = 2 * protocol.MaxPipelineDepth
	// maxItemsPerShard, times the shard count, bounds each list of a body, and so its signature checks.
	maxItemsPerShard = MaxHeadersPerShard
	// maxBuiltBodySize leaves half of a message for the proof that is sent with a block.
	maxBuiltBodySize = protocol.MaxMessageSize / 2
)

// ApplyHook wraps State.Apply, so that the validators of one simulation can share its results.
type ApplyHook func(block *protocol.RootBlock, apply func() (*State, error)) (*State, error)

// WithApplyHook returns a copy of s on which, and on whose descendants, Apply calls hook.
func (s *State) WithApplyHook(hook ApplyHook) *State {
	hooked := *s
	hooked.applyHook = hook
	return &hooked
}

// Apply returns the state after block. It checks every rule and derived header field, but no
// signature. The result shares memory with block, which must not change afterwards.
func (s *State) Apply(block *protocol.RootBlock) (next *State, err error) {
	if s.applyHook == nil {
		next, err = applyBlock(s, block)
	} else {
		next, err = s.applyHook(block, func() (*State, error) { return applyBlock(s, block) })
	}
	if err != nil {
		return nil, fmt.Errorf("invalid root block at height %d: %w", block.Header.Height, err)
	}
	return next, nil
}

func applyBlock(s *State, block *protocol.RootBlock) (*State, error) {
	header, body := &block.Header, &block.Body
	switch {
	case header.Height != s.Height+1 || header.Parent != s.BlockHash:
		return nil, fmt.Errorf("parent %s does not extend block %s at height %d", header.Parent, s.BlockHash, s.Height)
	case header.Timestamp <= s.Timestamp:
		return nil, fmt.Errorf("timestamp %d does not exceed the parent's %d", header.Timestamp, s.Timestamp)
	}
	t := newTransition(s, header.View, header.Timestamp)
	if err := applyItems(t, "header", body.Headers, applyListedHeader); err != nil {
		return nil, err
	}
	headers := t.state.ListRecordedHeaders(body)
	// Each list is applied even after an error in another, which is harmless because t is then discarded.
	err := cmp.Or(
		checkImpliedCertificates(headers),
		applyClaims(t, headers),
		applyItems(t, "report", body.Reports, applyReport),
		applyItems(t, "ready certificate", body.Ready, applyReady),
		applyItems(t, "operation", body.Operations, applyOperation),
	)
	if err == nil && body.Seed != nil {
		err = applySeed(t, body.Seed)
	}
	if err != nil {
		return nil, err
	}
	if expected := t.finish(body, header.ParentView); *header != expected {
		return nil, fmt.Errorf("header is %+v, expected %+v", *header, expected)
	}
	return t.state, nil
}

// Build returns the next block, made of the candidates that apply, and the state after it. Every
// candidate but the headers must have passed VerifySignatures on a final state. The caller must check the certificates that remain.
func (s *State) Build(view, parentView protocol.View, now protocol.Timestamp, candidates *protocol.RootBody) (*protocol.RootBlock, *State) {
	t := newTransition(s, view, max(now, s.Timestamp+1))
	headers := filterItems(s, candidates.Headers, func(_ *State, h *protocol.CertifiedHeader) bool { return h.HasListedClaims() })
	slices.SortStableFunc(headers, func(a, b *protocol.CertifiedHeader) int {
		// Of two blocks at one height, that of the later term has the descendants that are still in flight.
		return cmp.Or(cmp.Compare(a.Header.Shard, b.Header.Shard), cmp.Compare(a.Header.Height, b.Header.Height), cmp.Compare(b.Header.Term, a.Header.Term))
	})
	var body protocol.RootBody
	remainingSize := maxBuiltBodySize
	// An implied certificate has no effect on the state.
	body.Headers = omitImpliedCertificates(s, selectItems(t, headers, applyHeader, &remainingSize))
	compressClaims(t.state, body.Headers)
	if err := applyClaims(t, body.Headers); err != nil {
		panic(fmt.Sprintf("rootchain: compressed claims do not apply: %v", err))
	}
	subtractParents(s, body.Headers)
	body.Reports = selectItems(t, candidates.Reports, applyReport, &remainingSize)
	body.Ready = selectItems(t, candidates.Ready, applyReady, &remainingSize)
	body.Operations = selectItems(t, candidates.Operations, applyOperation, &remainingSize)
	if candidates.Seed != nil && applySeed(t, candidates.Seed) == nil {
		body.Seed = candidates.Seed
	}
	return &protocol.RootBlock{Header: t.finish(&body, parentView), Body: body}, t.state
}

// CanRecordHeader reports whether a block that extends s could start with certified. It checks no signature.
func CanRecordHeader(s *State, certified *protocol.CertifiedHeader) bool {
	return checkHeader(&transition{parent: s, state: s}, certified) == nil
}

func applyItems[T any](t *transition, name string, items []T, apply func(*transition, T) error) error {
	return checkItems(t.parent, name, items, func(item T) error { return apply(t, item) })
}

// checkItems enforces the length limit of a body's list, and returns the first error of check.
func checkItems[T any](s *State, name string, items []T, check func(T) error) error {
	if limit := getItemLimit(s); len(items) > limit {
		return fmt.Errorf("%s count %d exceeds the limit of %d", name, len(items), limit)
	}
	for index, item := range items {
		if err := check(item); err != nil {
			return fmt.Errorf("%s %d: %w", name, index, err)
		}
	}
	return nil
}

func getItemLimit(s *State) int { return maxItemsPerShard * len(s.Shards) }

// selectItems applies and returns the candidates that are valid and fit remainingSize.
func selectItems[T codec.Value](t *transition, candidates []T, apply func(*transition, T) error, remainingSize *int) (items []T) {
	for _, item := range candidates {
		size := codec.MeasureSize(item)
		if len(items) < getItemLimit(t.parent) && size <= *remainingSize && apply(t, item) == nil {
			items = append(items, item)
			*remainingSize -= size
		}
	}
	return items
}

// transition is the application of one block, shared by Apply and Build. A function that applies an
// item checks it completely first, so an error leaves state unchanged.
type transition struct {
	parent *State
	state  *State // A shallow copy of parent. Its shard records may be written only through editRecord.

	operationCount      int
	isRegistryCopied    bool
	areHeartbeatsCopied bool
	// activatedVersion, unless 0, takes effect after the last rule of the block, which the previous release also applies.
	activatedVersion protocol.Version
}

func newTransition(parent *State, view protocol.View, timestamp protocol.Timestamp) *transition {
	s := *parent
	s.Shards, s.Recorded = slices.Clone(parent.Shards), nil
	s.Height, s.Timestamp, s.lastView = parent.Height+1, timestamp, view
	s.Ancestors = parent.Ancestors.Append(parent.BlockHash)
	s.now.uptime += min(timestamp.Sub(parent.Timestamp), s.Parameters.RootTimeout)
	recordHalts(&s, timestamp.Sub(parent.Timestamp))
	advanceIncarnation(&s, parent)
	if view.GetRun() != parent.lastView.GetRun() {
		s.now.runCount++
	}
	return &transition{parent: parent, state: &s}
}

// editRecord returns the record of shard, copying it on first use. Its slices remain shared.
func (t *transition) editRecord(shard protocol.ShardID) *ShardRecord {
	if shared := t.parent.Shards[shard]; t.state.Shards[shard] == shared {
		t.state.Shards[shard] = new(*shared)
	}
	return t.state.Shards[shard]
}

// editValidator returns the registry entry of id, copying the registry on first use.
func (t *transition) editValidator(id protocol.ValidatorID) *Validator {
	if !t.isRegistryCopied {
		t.state.Validators, t.isRegistryCopied = slices.Clone(t.state.Validators), true
	}
	return &t.state.Validators[id]
}

// finish applies the rules that depend on time, and returns the header of the block with body.
func (t *transition) finish(body *protocol.RootBody, parentView protocol.View) protocol.RootHeader {
	s := t.state
	header := protocol.RootHeader{
		Network: s.Network, Epoch: s.Epoch, View: s.lastView, Height: s.Height, Timestamp: s.Timestamp,
		Parent: t.parent.BlockHash, ParentView: parentView,
		BodyHash: body.Hash(), AncestorsRoot: s.Ancestors.Root(), Opening: s.Opening,
		Incarnation: t.parent.incarnation, ProtocolVersion: t.parent.ProtocolVersion, ParametersHash: t.parent.Parameters.Hash(),
	}
	for shard := range protocol.ShardID(len(s.ListOpenShards())) {
		updateCreditBacklog(t, shard)
		updateLag(t, shard)
		for hasExpiredSample(s, s.Shards[shard]) {
			closeOldestSample(s, t.editRecord(shard))
		}
	}
	if advanceEpoch(s) {
		header.Kind = protocol.RootClosing
		closeEpoch(t)
	}
	advanceBeacon(s)
	advanceMoves(t)
	advanceShardPlan(s)
	closeLoadWindow(t)
	for shard := range protocol.ShardID(len(s.ListOpenShards())) {
		advanceTerm(t, shard)
	}
	recordHeads(t)
	recordRootID(t)
	s.ProtocolVersion = cmp.Or(t.activatedVersion, s.ProtocolVersion)
	header.HeadersRoot = newHeaderTree(s).tree.Root()
	if header.Kind == protocol.RootClosing {
		header.NextCommittee = s.Assignment.Root.Hash()
	}
	if header.Kind == protocol.RootClosing || s.Height%SnapshotInterval == 0 {
		header.StateHash = s.Hash()
	}
	s.setBlock(&header)
	return header
}

// setBlock sets the fields that depend on the hash of the block at s.Height.
func (s *State) setBlock(header *protocol.RootHeader) {
	if s.BlockHash, s.Opening = header.Hash(), header.Opening; header.Kind == protocol.RootClosing {
		s.Opening = s.BlockHash
	}
}
