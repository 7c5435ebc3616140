package query

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/compute"
	"github.com/salvora/salvora/protocol"
)

// maxReplicaLag is the number of root blocks by which a replica may trail and still serve requests.
const maxReplicaLag = 4

// server answers Requests from this node's final state, for peers and for the local router.
type server struct {
	Config
	roots *rootHistory
	reply func(peer protocol.ValidatorID, message host.Message)

	replicas []*replica // By shard; nil for a shard that is not open.
	leases   leaseTable
	watcher  *watcher

	budget         budget[requester]
	tasks          []*task // In arrival order.
	timer          scanTimer
	signatureQueue taskQueue
	bulkQueue      taskQueue

	signatureAllowance, blockAllowance allowance
}

// task is a Request in progress.
type task struct {
	Request
	peer     protocol.ValidatorID
	deadline time.Duration
	release  func()

	isWaiting bool // For a state that reflects After and MinHeight.
	isDone    bool

	watches    []watch
	watchCount int // Of the watches that are still open.
}

// requester is the unit of fair sharing: a peer, or one of this node's own clients.
type requester struct {
	peer   protocol.ValidatorID
	client string
}

func (t *task) getRequester() requester { return requester{t.peer, t.client} }

func (t *task) finish() {
	if !t.isDone {
		t.isDone = true
		t.release()
	}
}

func newServer(config Config, roots *rootHistory, reply func(protocol.ValidatorID, host.Message)) *server {
	s := &server{
		Config: config, roots: roots, reply: reply,
		replicas: make([]*replica, config.Parameters.ShardCount),
		watcher:  newWatcher(config, roots, reply),
		budget:   newBudget[requester]("requester"),
	}
	s.timer = scanTimer{loop: config.Loop, scan: s.scanTasks}
	s.signatureAllowance, s.blockAllowance = allowance{}, allowance{}
	s.signatureQueue.run, s.bulkQueue.run = s.verifySignatures, s.serveBulkRead
	return s
}

func (s *server) observeRoot() {
	for shard := range s.replicas {
		s.advanceReplica(protocol.ShardID(shard))
	}
	s.leases.expireLeases(s.Loop.Elapsed())
	s.scanTasks()
}

func (s *server) observeFinal(execution *ledger.Execution) {
	shard := execution.State.Header().Shard
	if s.replicas[shard] == nil {
		s.replicas[shard] = new(replica)
	}
	s.replicas[shard].early = append(s.replicas[shard].early, execution)
	s.advanceReplica(shard)
	s.scanTasks()
}

func (s *server) observeClose(shard protocol.ShardID) {
	s.replicas[shard] = nil
	s.scanTasks()
}

// advanceReplica publishes the executions whose root block has arrived (S4).
func (s *server) advanceReplica(shard protocol.ShardID) {
	r := s.replicas[shard]
	if r == nil || s.roots.getLatest() == nil {
		return
	}
	record := s.roots.getState().Shards[shard]
	for len(r.early) > 0 && r.early[0].State.Header().Height <= record.Head.Height {
		execution, parent := r.early[0], r.final
		header := execution.State.Header()
		r.early = slices.Delete(r.early, 0, 1)
		r.addState(execution.State)
		r.final = s.roots.proveHeader(header)
		if r.final == nil {
			continue
		}
		r.recent.addBlock(execution, r.final)
		s.watcher.reportOutcomes(execution, r.final)
		hasGap := parent == nil || execution.Block == nil || parent.Header.Height+1 != header.Height || parent.Header.Slots.Version != header.Slots.Version
		for _, t := range s.tasks {
			if t.Shard == shard {
				s.watcher.reportFromState(t, r, hasGap)
			}
		}
	}
	term := record.GetNewestTerm()
	s.watcher.forwarder.SetLeader(shard, term.Number, term.Leader)
}

// isCurrent reports whether this node may answer from its state of shard (S6).
func (s *server) isCurrent(shard protocol.ShardID) bool {
	r := s.replicas[shard]
	return r != nil && r.final != nil && s.roots.isSynced() &&
		r.final.Header.Height >= s.roots.getLaggedState(maxReplicaLag).GetHead(shard).Height
}

func (s *server) canServe(request *Request) bool {
	return s.isCurrent(request.Shard) || s.renewLease(request) != nil
}

func (s *server) renewLease(request *Request) *ledger.State {
	if request.Operation != OperationChunk {
		return nil
	}
	return s.leases.renewLease(request.Shard, request.Height, s.Loop.Elapsed())
}

func (s *server) validateRequest(request *Request) error {
	if int(request.Shard) >= len(s.replicas) {
		return fmt.Errorf("request for shard %d of %d", request.Shard, len(s.replicas))
	}
	if request.Operation.hasTransfers() && len(request.Transfers) == 0 {
		return errors.New("request has no transfers")
	}
	for _, transfer := range request.Transfers {
		if err := transfer.Validate(s.Network); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) handleRequest(from protocol.ValidatorID, request *Request) error {
	if err := s.validateRequest(request); err != nil {
		return err
	}
	if !s.canServe(request) {
		s.reply(from, &Response{ID: request.ID, Result: ResultNotServing})
		return nil
	}
	release, err := s.budget.reserve(requester{from, request.client}, request)
	if err != nil {
		s.reply(from, &Response{ID: request.ID, Result: ResultBusy})
		return nil
	}
	t := &task{Request: *request, peer: from, deadline: s.Loop.Elapsed() + request.Timeout, release: release}
	if t.Operation == OperationSubmit {
		s.signatureQueue.push(t)
	} else {
		// A read reflects every block that this node knew to be final when the read arrived.
		t.MinHeight, t.isWaiting = max(t.MinHeight, s.roots.getState().GetHead(t.Shard).Height), true
		s.startIfReady(t)
	}
	if !t.isDone {
		s.tasks = append(s.tasks, t)
		s.timer.schedule()
		s.reply(from, &Response{ID: t.ID, Result: ResultAccepted})
	}
	return nil
}

func (s *server) verifySignatures(t *task, done func()) {
	if s.refuseIfOverLimit(s.signatureAllowance, t, done) {
		return
	}
	shedLoad(s, t)
	transfers := t.Transfers
	var invalidIndices []int
	s.Loop.RunBackground(func() { invalidIndices = compute.GetEngine(s.Loop).VerifyTransfers(transfers) }, func() {
		s.chargePeer(s.signatureAllowance, t, time.Duration(len(invalidIndices))*invalidSignatureCost)
		if !t.isDone {
			s.watcher.refuseSignatures(t, invalidIndices)
			t.isWaiting = true
			s.startIfReady(t)
		}
		done()
	})
}

func (s *server) scanTasks() (hasTasks bool) {
	now := s.Loop.Elapsed()
	s.tasks = slices.DeleteFunc(s.tasks, func(t *task) bool {
		switch {
		case t.isDone:
		case now >= t.deadline:
			s.watcher.cancelTask(t) // The requester has a deadline of its own.
		case !s.canServe(&t.Request):
			s.completeTask(t, Response{Result: ResultNotServing})
		case t.isWaiting:
			s.startIfReady(t)
		}
		return t.isDone
	})
	return len(s.tasks) > 0
}

func (s *server) completeTask(t *task, response Response) {
	if !t.isDone {
		s.watcher.cancelTask(t)
		response.ID = t.ID
		s.reply(t.peer, &response)
	}
}

func (s *server) isReady(t *task) bool {
	if s.renewLease(&t.Request) != nil {
		return true
	}
	if root := s.roots.getState(); !s.isCurrent(t.Shard) || !s.replicas[t.Shard].hasSlots(&t.Request, &root.Slots, root.GetHead(t.Shard)) {
		return false
	}
	header := &s.replicas[t.Shard].final.Header
	isValid := func(transfer *protocol.Transfer) bool { return transfer.ValidUntil >= header.Timestamp }
	if t.Operation == OperationSubmit && !slices.ContainsFunc(t.Transfers, isValid) {
		return true // A token that is never reflected must not hide a final status.
	}
	if t.Operation == OperationBalance {
		return header.Height >= t.MinHeight // proveBalance checks the tokens.
	}
	isAhead := func(token protocol.Token) bool { return !header.Reflects(token) }
	return header.Height >= t.MinHeight && header.Slots.Version >= receipt.GetSlotVersion(t.After) && !slices.ContainsFunc(t.After, isAhead)
}

func (s *server) startIfReady(t *task) {
	if !s.isReady(t) {
		return
	}
	t.isWaiting = false
	switch r := s.replicas[t.Shard]; {
	case t.Operation.hasTransfers():
		s.watcher.admitTransfers(t, r, s.roots.getState())
	case t.Operation.isBulkRead():
		s.bulkQueue.push(t)
	default:
		response := r.proveBalance(s.roots, &t.Request)
		if t.isWaiting = response == nil; !t.isWaiting {
			s.completeTask(t, *response)
		}
	}
}

func (s *server) serveBulkRead(t *task, done func()) {
	complete := func(result Result, data [][]byte) {
		s.completeTask(t, Response{Result: result, Data: data})
		s.Loop.Post(done)
	}
	if t.Operation == OperationBlocks {
		if !s.refuseIfOverLimit(s.blockAllowance, t, done) {
			s.readBlocks(t, complete)
		}
		return
	}
	switch state, index := s.leaseState(t), int(t.Index); {
	case state == nil:
		complete(ResultPruned, nil)
	case t.Index >= uint32(state.ChunkCount()):
		complete(ResultOutOfRange, nil)
	default:
		var chunk []byte
		s.Loop.RunBackground(func() { chunk = state.EncodeChunk(index) }, func() { complete(ResultDone, [][]byte{chunk}) })
	}
}

// leaseState returns the state that t reads, or nil, and keeps it for the download's other chunks.
func (s *server) leaseState(t *task) *ledger.State {
	state := s.renewLease(&t.Request)
	if r := s.replicas[t.Shard]; state == nil && r != nil {
		if state = r.findState(t.Height); state != nil {
			s.leases.addLease(state, s.Loop.Elapsed())
		}
	}
	return state
}

func (s *server) readBlocks(t *task, complete func(Result, [][]byte)) {
	s.ReadFinalBlocks(t.Shard, t.Height, maxPageBytes, func(blocks []*protocol.ShardBlock) {
		s.Loop.Post(func() {
			if len(blocks) == 0 {
				complete(ResultPruned, nil)
				return
			}
			for _, block := range blocks {
				s.chargePeer(s.blockAllowance, t, time.Duration(block.Header.PayloadSize)*blockByteCost)
			}
			data := make([][]byte, min(len(blocks), maxPageBlocks))
			s.Loop.RunBackground(func() {
				for index := range data {
					data[index] = codec.Encode(blocks[index])
				}
			}, func() { complete(ResultDone, data) })
		})
	})
}
