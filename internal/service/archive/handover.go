package archive

import (
	"bytes"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	// LogHandedOver is logged once an exited validator may stop.
	LogHandedOver = "the archive is handed over"
	// logHandoverWait is logged in each epoch until LogHandedOver.
	logHandoverWait = "other validators are copying the archive; keep this one running. Each awaited validator must run, and have space within its max_archive_mib"
	// handoverPath is the file that holds the validator's identity after LogHandedOver.
	handoverPath = DirectoryName + "/handed-over"
	// maxCheckedRanges bounds the ranges for which one round requests confirmations.
	maxCheckedRanges = 4
)

// IsHandedOver reports whether the exited validator with identity has no block in data that others still need.
// It is false if data is unreadable.
func IsHandedOver(data storage.FS, identity protocol.Address) bool {
	names, err := data.List(segmentDirectory)
	return err == nil && len(names) == 0 || hasHandoverFile(data, identity)
}

func hasHandoverFile(data storage.FS, identity protocol.Address) bool {
	stored, err := storage.ReadFile(data, handoverPath)
	return err == nil && bytes.Equal(stored, identity[:])
}

// confirmationKey selects a range of blocks and one of their holders.
type confirmationKey struct {
	blocks gap
	holder protocol.ValidatorID
}

// confirmationRequest is sent in each round until its holder has signed it.
type confirmationRequest struct {
	Request
	isConfirmed bool
}

// handover runs after this validator's exit, until most seated holders of each of its blocks have confirmed a durable
// copy. So a faulty minority of them can neither end nor prolong it. Each of them runs it after its own exit.
type handover struct {
	*environment
	directorySync         *directorySync
	isWriting, isComplete bool
	confirmedHeights      []heightSet // By shard.
	// requests holds those of the latest round.
	requests      map[confirmationKey]*confirmationRequest
	nextRoundTime time.Duration
	loggedEpoch   protocol.Epoch
	// storedIdentity is the content of handoverPath at the start.
	storedIdentity []byte
}

func newHandover(env *environment, directorySync *directorySync) *handover {
	h := &handover{environment: env, directorySync: directorySync, confirmedHeights: make([]heightSet, env.Parameters.ShardCount)}
	h.storedIdentity, _ = storage.ReadFile(env.FS, handoverPath) // Without the file, the handover runs again.
	return h
}

// runRound follows each root state. It starts an epoch after the seat has ended, when the last blocks are written.
func (h *handover) runRound() {
	if h.isComplete || h.isWriting || int(h.Self) >= len(h.root.Validators) || h.Loop.Elapsed() < h.nextRoundTime {
		return
	}
	entry := &h.root.Validators[h.Self]
	if entry.Membership.Status != rootchain.Exited || entry.Penalty.IsBanned || h.root.Epoch <= entry.Membership.SeatEpoch {
		return
	}
	h.nextRoundTime = h.Loop.Elapsed() + h.Parameters.RootInterval
	ranges := h.listUnconfirmedRanges()
	if len(ranges) == 0 && !h.directorySync.isProgressing() || bytes.Equal(h.storedIdentity, entry.Identity[:]) {
		h.recordCompletion(entry.Identity)
		return
	}
	previousRequests := h.requests
	h.requests = make(map[confirmationKey]*confirmationRequest)
	requestConfirmation := func(key confirmationKey) bool {
		request := previousRequests[key]
		if request == nil {
			request = &confirmationRequest{Request: Request{
				Envelope:   Envelope{ID: h.Loop.Random().Uint64(), Requester: h.Self, Holder: key.holder},
				Query:      protocol.SegmentQuery{Shard: key.blocks.shard, Height: key.blocks.first},
				LastHeight: key.blocks.last,
			}}
		}
		if h.requests[key] = request; !request.isConfirmed {
			h.Loop.Send(&request.Request, h.listFirstHops(key.holder)...)
		}
		return request.isConfirmed
	}
	for _, blocks := range ranges {
		h.checkRange(blocks, requestConfirmation)
	}
}

// checkRange records blocks as confirmed if requestConfirmation holds for most of their seated holders.
func (h *handover) checkRange(blocks gap, requestConfirmation func(confirmationKey) bool) {
	holders := h.directory.listSeatedHolders(protocol.SegmentQuery{Shard: blocks.shard, Height: blocks.first})
	awaited := slices.DeleteFunc(slices.Clone(holders), func(holder protocol.ValidatorID) bool {
		return requestConfirmation(confirmationKey{blocks, holder})
	})
	if 2*len(awaited) < len(holders) {
		h.confirmedHeights[blocks.shard] = newHeightSet(append(slices.Clone(h.confirmedHeights[blocks.shard]), blocks.heightRange))
	} else if h.loggedEpoch < h.root.Epoch {
		h.loggedEpoch = h.root.Epoch
		h.Loop.Logger().Info(logHandoverWait, "shard", blocks.shard, "first_height", blocks.first, "last_height", blocks.last, "awaited_validators", awaited)
	}
}

// listUnconfirmedRanges returns up to maxCheckedRanges ranges of stored blocks, each within one holderSet. It omits
// the blocks whose set is unknown, because nobody copies those.
func (h *handover) listUnconfirmedRanges() (ranges []gap) {
	for index, sets := range h.directory.sets {
		shard := protocol.ShardID(index)
		for _, rest := range h.store.listStoredHeights(shard, h.retentionTime).subtractSet(h.confirmedHeights[shard]) {
			for rest.first <= rest.last && len(ranges) < maxCheckedRanges {
				heights, query := rest, protocol.SegmentQuery{Shard: shard, Height: rest.first}
				successor := h.directory.findSuccessor(query)
				if successor < len(sets) {
					heights.last = min(heights.last, sets[successor].headHeight)
				}
				if successor > 0 && h.directory.knowsHolders(query, h.retentionTime) {
					ranges = append(ranges, gap{shard, heights})
				}
				rest.first = heights.last + 1
			}
		}
	}
	return ranges
}

// recordCompletion writes handoverPath. The next round repeats a failed write.
func (h *handover) recordCompletion(identity protocol.Address) {
	h.isWriting = true
	var err error
	h.Loop.RunBackground(func() { err = storage.WriteFile(h.FS, handoverPath, identity[:]) }, func() {
		if h.isWriting, h.isComplete = false, err == nil; h.isComplete {
			h.Loop.Logger().Info(LogHandedOver)
		} else {
			h.Loop.Logger().Warn("could not record the handover of the archive", "error", err)
		}
	})
}

// handleConfirmation takes a ResultArchived. An invalid signature is no error, because an honest relay passes one on.
func (h *handover) handleConfirmation(response *Response) {
	for key, request := range h.requests {
		if request.Envelope == response.Envelope && !request.isConfirmed {
			message := h.root.Network.ArchiveConfirmationMessage(codec.Encode(&request.Request))
			request.isConfirmed = crypto.VerifySignature(h.root.Validators[key.holder].Identity, message, response.Signature)
		}
	}
}
