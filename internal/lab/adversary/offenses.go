package adversary

import (
	"fmt"
	"slices"
	"sync"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

const (
	// LogOffense is the log message for the first offense. An overloaded adversary may answer no request.
	LogOffense = "sent a proof of misbehavior"
	// maxRecordedStatements covers several seconds of one validator's proposals and votes.
	maxRecordedStatements = 256
)

// offenseRecorder notes when honest validators first hold a proof against the adversary. It watches only
// the sent messages, so its result does not depend on the product's detectors.
type offenseRecorder struct {
	mutex       sync.Mutex
	statements  []sentStatement
	offenseTime protocol.Timestamp
}

// sentStatement is a signature on hash. No honest validator signs two hashes for one position.
type sentStatement struct {
	position any
	hash     protocol.Hash
}

type shardPosition struct {
	kind   host.Kind
	shard  protocol.ShardID
	term   protocol.TermNumber
	height protocol.Height
}

type rootPosition struct {
	kind  protocol.RootVoteKind
	epoch protocol.Epoch
	view  protocol.View
}

// recordingHost is the innermost wrapper of a loop, so it sees the messages that behaviors really send.
type recordingHost struct {
	host.Host
	*Adversary
}

// Send implements host.Host.
func (h recordingHost) Send(message host.Message, peers ...protocol.ValidatorID) {
	if h.isActive() && slices.ContainsFunc(peers, func(id protocol.ValidatorID) bool { return !h.isColluder(id) }) {
		h.recordMessage(message)
	}
	h.Host.Send(message, peers...)
}

func (h recordingHost) recordMessage(message host.Message) {
	h.offenses.mutex.Lock()
	defer h.offenses.mutex.Unlock()
	if h.offenses.offenseTime == 0 && h.completesProof(message) {
		h.offenses.offenseTime = h.Now()
		h.Logger().Info(LogOffense, "offender", int(h.config.ID), "unix_ms", uint64(h.offenses.offenseTime), "type", fmt.Sprintf("%T", message))
	}
}

func (h recordingHost) completesProof(message host.Message) bool {
	addShardStatement := func(block protocol.BlockReference) bool {
		return h.offenses.addStatement(shardPosition{message.Kind(), block.Shard, block.Term, block.Height}, block.Hash)
	}
	switch m := message.(type) {
	case *shard.Proposal:
		_, isOwn := h.findOwnTerm(&m.Block.Header)
		return isOwn && (addShardStatement(m.Block.Header.Reference()) || len(protocol.VerifySignatures(m.Block.Body.Transfers)) > 0)
	case *shard.Vote:
		return addShardStatement(m.Block)
	case *simplex.Proposal:
		header := &m.Block.Header
		return h.isRootLeader(header) && h.offenses.addStatement(rootPosition{protocol.RootPropose, header.Epoch, header.View}, header.Hash())
	case *simplex.Vote:
		return h.offenses.addStatement(rootPosition{m.Statement.Kind, m.Epoch, m.Statement.View}, m.Statement.Hash)
	default:
		return false
	}
}

func (r *offenseRecorder) addStatement(position any, hash protocol.Hash) (isConflict bool) {
	if index := slices.IndexFunc(r.statements, func(known sentStatement) bool { return known.position == position }); index >= 0 {
		return r.statements[index].hash != hash
	}
	r.statements = bounded.Append(r.statements, sentStatement{position, hash}, maxRecordedStatements)
	return false
}

// GetOffenseTime returns when the adversary first sent honest validators a forged block, or the second of
// two conflicting statements, whether or not one validator received both. It is 0 before that.
func (a *Adversary) GetOffenseTime() protocol.Timestamp {
	a.offenses.mutex.Lock()
	defer a.offenses.mutex.Unlock()
	return a.offenses.offenseTime
}
