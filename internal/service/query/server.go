package query

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// maxReplicaLag is the number of root blocks by which a replica may trail and still serve requests.
const maxReplicaLag = 4

// server answers Requests from this node's final state, for peers and for the local router.
type server struct {
	Config
	roots *rootHistory
	reply func(peer protocol.ValidatorID, response *Response)
	// hasLocalCall reports whether the local router still waits for the Request with id.
	hasLocalCall func(id uint64) bool

	replicas []*replica // By shard; nil for a shard that is not open.
	leases   leaseTable
	observer Observer

	quota        *bounded.Quota
	tasks        []*task // In arrival order.
	timer        ScanTimer
	bulkQueue    taskQueue
	blockLimiter bounded.CostLimiter[protocol.ValidatorID]
}

// task is a Request in progress.
type task struct {
	Request
	peer     protocol.ValidatorID
	deadline time.Duration
	release  func()

	isWaiting bool // For a state that reflects After and MinHeight.
	isDone    bool
}

func (t *task) finish() {
	if !t.isDone {
		t.isDone = true
		t.release()
	}
}

func newServer(config Config, roots *rootHistory, reply func(protocol.ValidatorID, *Response)) *server {
	s := &server{
		Config: config, roots: roots, reply: reply,
		replicas: make([]*replica, config.Parameters.ShardCount),
		quota:    bounded.NewEvictingQuota(maxReadWeight),
	}
	s.timer, s.bulkQueue.run = ScanTimer{Loop: config.Loop, Scan: s.scanTasks}, s.serveBulkRead
	return s
}

func (s *server) observeRoot() {
	for shard := range s.replicas {
		s.advanceReplica(protocol.ShardID(shard))
	}
	s.leases.expireLeases(s.Loop.Elapsed())
	s.scanTasks()
	s.observer.OnChange()
}

func (s *server) observeFinal(execution *ledger.Execution) {
	shard := execution.State.Header().Shard
	if s.replicas[shard] == nil {
		s.replicas[shard] = new(replica)
	}
	s.replicas[shard].early = append(s.replicas[shard].early, execution)
	s.advanceReplica(shard)
	s.scanTasks()
	s.observer.OnChange()
}

func (s *server) observeClose(shard protocol.ShardID) {
	s.replicas[shard] = nil
	s.observer.OnClose(shard)
	s.scanTasks()
	s.observer.OnChange()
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
		hasGap := parent == nil || execution.Block == nil || parent.Header.Height+1 != header.Height || parent.Header.Slots.Version != header.Slots.Version
		s.observer.OnBlock(execution, r.final, hasGap)
	}
	if r.final != nil && r.final.Header.Height == record.Head.Height && r.final.Root.Header.Height < s.roots.getState().Height {
		r.final = s.roots.proveHeader(record.Head) // The new root block may confirm staged credits.
	}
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

func (s *server) handleRequest(from protocol.ValidatorID, request *Request) error {
	if int(request.Shard) >= len(s.replicas) {
		return fmt.Errorf("request for shard %d of %d", request.Shard, len(s.replicas))
	}
	if !s.canServe(request) {
		s.reply(from, &Response{ID: request.ID, Result: ResultNotServing})
		return nil
	}
	t := &task{Request: *request, peer: from, deadline: s.Loop.Elapsed() + request.Timeout}
	var err error
	if t.release, err = s.reserveWeight(s.quota, from, request, func() { s.completeTask(t, Response{Result: ResultBusy}) }); err != nil {
		s.reply(from, &Response{ID: request.ID, Result: ResultBusy})
		return nil
	}
	// A read reflects every block that this node knew to be final when the read arrived.
	t.MinHeight, t.isWaiting = max(t.MinHeight, s.roots.getState().GetHead(t.Shard).Height), true
	s.startIfReady(t)
	if !t.isDone {
		s.tasks = append(s.tasks, t)
		s.timer.Schedule()
		s.reply(from, &Response{ID: t.ID, Result: ResultAccepted})
	}
	return nil
}

func (s *server) scanTasks() (hasTasks bool) {
	now := s.Loop.Elapsed()
	s.tasks = slices.DeleteFunc(s.tasks, func(t *task) bool {
		switch {
		case t.isDone:
		case now >= t.deadline || t.peer == s.Self && !s.hasLocalCall(t.ID):
			t.finish() // The requester has a deadline of its own.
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
		t.finish()
		response.ID = t.ID
		s.reply(t.peer, &response)
	}
}

func (s *server) isReady(t *task) bool {
	if s.renewLease(&t.Request) != nil {
		return true
	}
	slots := &s.roots.getState().Slots
	if !s.isCurrent(t.Shard) || slots.Version < t.SlotVersion {
		return false
	}
	// A balance also needs the block that gives the account's slot to the shard. proveBalance checks the tokens.
	state := s.replicas[t.Shard].getState()
	return state.Header().Height >= t.MinHeight && (t.Operation != OperationBalance || state.IsOwner(t.Address) || slots.GetOwner(t.Address) != t.Shard)
}

func (s *server) startIfReady(t *task) {
	if !s.isReady(t) {
		return
	}
	t.isWaiting = false
	if t.Operation.isBulkRead() {
		s.bulkQueue.push(t)
		return
	}
	prove := s.replicas[t.Shard].proveBalance
	if t.Operation == OperationPayees {
		prove = s.replicas[t.Shard].provePayees
	}
	response := prove(&t.Request)
	if t.isWaiting = response == nil; !t.isWaiting {
		s.completeTask(t, *response)
	}
}

func (s *server) serveBulkRead(t *task, done func()) {
	complete := func(result Result, data [][]byte) {
		s.completeTask(t, Response{Result: result, Data: data})
		s.Loop.Post(done)
	}
	if t.Operation == OperationBlocks {
		if t.peer != s.Self && s.blockLimiter.IsExceeded(t.peer, s.Loop.Elapsed()) { // The API limits this node's own clients.
			complete(ResultBusy, nil)
		} else {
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
		state = r.findState(t.Height)
	}
	if state != nil {
		s.leases.acquireLease(state, leaseOwner{t.peer != s.Self, t.peer, t.Client}, s.Loop.Elapsed())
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
			// Chunks have no such limit: they are encoded in the background, and no other member may hold their state.
			for _, block := range blocks {
				s.blockLimiter.AddCost(t.peer, time.Duration(block.Header.PayloadSize)*bounded.ByteCost, s.Loop.Elapsed())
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
