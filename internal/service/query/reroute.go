package query

import (
	"github.com/salvora/salvora/protocol"
)

// followSlotChanges runs when a root block has changed the slot table. Every node does so at the same
// root height: a member of the former owner drops its watches in silence, and each router sends its
// requests to the new owner, so a client sees no refusal.
func followSlotChanges(slots *protocol.SlotMap, s *server, r *router) {
	for _, t := range s.tasks {
		for index := range t.watches {
			if entry := &t.watches[index]; entry.isOpen && t.hasMoved(slots, entry.Payer) {
				s.watcher.removeWatch(entry)
			}
		}
	}
	for _, c := range r.calls { // A callback may append to r.calls.
		if !c.isDone && c.onSlotChange != nil {
			c.onSlotChange(slots)
		}
	}
}

// hasMoved reports whether the account has left the request's shard since the sender routed the request.
func (r *Request) hasMoved(slots *protocol.SlotMap, address protocol.Address) bool {
	return slots.Version > r.SlotVersion && slots.GetOwner(address) != r.Shard
}

// hasSlots reports whether the replica can serve the slots that the sender of request may assume it to own.
// Admission needs only their imported records. A proof also needs the block that applies the new owner.
func (r *replica) hasSlots(request *Request, slots *protocol.SlotMap, head *protocol.ShardHeader) bool {
	switch report := &r.final.Header.Slots; {
	case slots.Version < request.SlotVersion:
		return false
	case report.Version == slots.Version:
		return true
	case request.Operation == OperationBalance:
		return r.getState().IsOwner(request.Address) || slots.GetOwner(request.Address) != request.Shard
	default:
		return report.Import == head.Slots.Import
	}
}

// rerouteBatch submits the uncommitted transfers of batch whose payers have moved to their new shards.
func rerouteBatch(s *Stream, batch *streamBatch, slots *protocol.SlotMap, after []protocol.Token) {
	var transfers []*protocol.Transfer
	for index, item := range batch.items {
		if !item.isDone && item.tokens == nil && batch.hasMoved(slots, item.Payer) {
			transfers = append(transfers, batch.Transfers[index])
			s.finishItem(item)
		}
	}
	if len(transfers) > 0 {
		s.addTransfers(transfers, after, s.service.router.getRemainingTime(&batch.call))
	}
}
