package legacy

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

const bondAddress = "Salvora validator bond, format 1"

// state is a shard's state after header. It replays final blocks without their validity rules, because the
// state root then checks the result. A trie's root depends on the sequence of its updates, so each Put and
// DeleteFunc call is part of the format.
type state struct {
	format  Format
	header  *shardHeader
	tables  [tableCount]trie.Trie
	streams []stream // By peer shard.
	owners  [slotCount]uint64
}

type stream struct {
	inboundDigest, prunedDigest protocol.Hash
	outbox                      []batch
	inbox                       []inboxEntry
	deferrals                   *deferralTable // Only in the stream of the shard itself.
}

func extendDigest(digest protocol.Hash, batches ...batch) protocol.Hash {
	for _, b := range batches {
		digest = crypto.Sum(crypto.DomainStreamDigest, digest[:], b.hash[:])
	}
	return digest
}

// countAppliedBatches returns how many batches of the outbox to peer end at or before its cursor.
func (s *state) countAppliedBatches(peer int, cursor uint64) int {
	outbox := s.streams[peer].outbox
	for end := s.header.sent[peer]; len(outbox) > 0 && end > cursor; outbox = outbox[:len(outbox)-1] {
		end -= uint64(len(outbox[len(outbox)-1].credits))
	}
	return len(outbox)
}

func (s *state) checkRoot() error {
	var hashes []protocol.Hash
	for _, peer := range s.streams {
		outboundDigest := extendDigest(peer.prunedDigest, peer.outbox...)
		hashes = append(hashes, crypto.Sum(crypto.DomainStreamState, peer.inboundDigest[:], peer.prunedDigest[:], outboundDigest[:], peer.hashInbox(), peer.deferrals.computeHash()))
	}
	var summary []byte
	for table := range s.format.countTables() {
		root := s.tables[table].Root()
		summary = binary.AppendUvarint(append(summary, root.Hash[:]...), uint64(root.Count))
	}
	streamsRoot := merkle.NewTree(hashes).Root()
	if root := crypto.Sum(crypto.DomainShardState, summary, streamsRoot[:], s.computeInboxRoot()); root != s.header.stateRoot {
		return fmt.Errorf("state root at height %d is %s, expected %s", s.header.height, root, s.header.stateRoot)
	}
	return nil
}

func (s *state) putRecords(table int, records []byte) { s.tables[table] = s.tables[table].Put(records) }

func (s *state) getSlotRecord(slot int) slotRecord {
	if record, found := s.tables[tableSlots].Get(getSlotKey(slot)); found {
		return parseSlotRecord(record)
	}
	return slotRecord{slot: slot, owner: uint64(slot % len(s.streams))}
}

// applyBlock returns the state after the child of s.header, and leaves s unchanged.
func (s *state) applyBlock(header *shardHeader, body *shardBody, prices Prices) (*state, error) {
	next := new(*s)
	next.header, next.streams = header, slices.Clone(s.streams)
	next.applySlotMoves(body)
	inbound, err := next.applyInbound(body)
	if err != nil {
		return nil, err
	}
	credits := next.applyPayments(body, inbound, prices)
	next.sweepSlots(body.frozenSlots)
	next.streams[header.shard].deferrals = s.streams[header.shard].deferrals.applyUpdate(body.deferrals, header.height)
	for peer := range next.streams {
		current, count := &next.streams[peer], s.countAppliedBatches(peer, body.acknowledged[peer])
		current.prunedDigest, current.outbox = extendDigest(current.prunedDigest, current.outbox[:count]...), slices.Clip(current.outbox[count:])
		if list := credits[peer]; len(list) > 0 {
			hash := crypto.SumEncoding(crypto.DomainCreditBatch, func(c *codec.Codec) { codec.ListFunc(c, &list, len(list), codePayment) })
			current.outbox = append(current.outbox, batch{list, hash})
		}
	}
	return next, next.checkRoot()
}

func (s *state) applySlotMoves(body *shardBody) {
	for _, change := range body.slotChanges {
		if s.format >= Format3 {
			s.recordDepartingAccounts(change)
		}
		var records []byte
		for _, slot := range change.slots {
			record := s.getSlotRecord(slot)
			if change.owner != s.header.shard {
				record = slotRecord{slot: slot}
				for _, table := range []int{tableAccounts, tableReplay} {
					s.tables[table] = s.tables[table].DeleteFunc(getSlotPrefix(slot), func(string) bool { return true })
				}
			}
			record.owner, s.owners[slot] = change.owner, change.owner
			records = record.appendTo(records)
		}
		s.putRecords(tableSlots, records)
	}
	for record := range slices.Chunk(body.imported[tableSlots], s.format.getLayout(tableSlots).RecordSize) {
		imported := parseSlotRecord(string(record))
		s.pruneOutcomes(getSlotPrefix(imported.slot), map[int]uint64{imported.slot: imported.watermark})
	}
	for table, records := range body.imported {
		s.putRecords(table, records)
	}
}

func (s *state) pruneOutcomes(prefix trie.Prefix, watermarks map[int]uint64) {
	s.tables[tableReplay] = s.tables[tableReplay].DeleteFunc(prefix, func(record string) bool {
		return parseValidUntil(record) <= watermarks[parseSlot(record)]
	})
}

// balanceChanges holds a block's net change of each account, in the order of first change. Debits wrap around.
type balanceChanges struct {
	changes []protocol.Payment
	indices map[protocol.AccountKey]int
}

func (b *balanceChanges) addPayments(payments ...protocol.Payment) {
	for _, payment := range payments {
		key := payment.Payee.AccountKey()
		if index, exists := b.indices[key]; exists {
			b.changes[index].Amount += payment.Amount
		} else {
			b.indices[key], b.changes = len(b.changes), append(b.changes, payment)
		}
	}
}

// applyPayments returns the outbound credits, by destination.
func (s *state) applyPayments(body *shardBody, inbound []batch, prices Prices) [][]protocol.Payment {
	balances := balanceChanges{indices: map[protocol.AccountKey]int{}}
	balances.addPayments(body.payouts...)
	for _, b := range inbound {
		balances.addPayments(b.credits...)
	}
	charges := accountCharges{price: prices.AccountPrice, isCharged: map[protocol.AccountKey]bool{}}
	var accountRecords, replayRecords []byte
	for index, transfer := range body.transfers {
		key, bodyHash, result, destinationMask := getReplayKey(transfer), transfer.BodyHash(), body.results[index], uint64(0)
		balances.addPayments(protocol.Payment{Payee: transfer.Payer, Amount: -prices.Fee * protocol.Amount(len(transfer.Payments))})
		if result == resultCommitted {
			charges.chargeNewPayees(s, &balances, transfer)
			destinationMask = s.applyTransfer(&balances, transfer)
		} else if other, found := s.tables[tableReplay].Get(key); found && result == resultConflict {
			bodyHash, _ = parseOutcome(other)
			result, destinationMask = uint64(other[resultOffset]), parseUint64(other[resultOffset+8:])
		}
		replayRecords = append(append(replayRecords, key...), bodyHash[:]...)
		replayRecords = binary.BigEndian.AppendUint64(replayRecords, result<<resultShift|uint64(transfer.ValidUntil))
		replayRecords = binary.BigEndian.AppendUint64(replayRecords, destinationMask)
	}
	credits := make([][]protocol.Payment, len(s.streams))
	for _, change := range balances.changes {
		key := change.Payee.AccountKey()
		if owner := s.owners[key.Slot()]; owner != s.header.shard {
			credits[owner] = append(credits[owner], change)
			continue
		}
		if record, found := s.tables[tableAccounts].Get(key[:]); found {
			change.Amount += protocol.Amount(parseUint64(record[accountKeySize:]))
		}
		accountRecords = binary.BigEndian.AppendUint64(append(accountRecords, key[:]...), uint64(change.Amount))
	}
	s.putRecords(tableAccounts, accountRecords)
	s.putRecords(tableReplay, replayRecords)
	s.putRecords(tablePayees, charges.records)
	return credits
}

func (s *state) applyTransfer(balances *balanceChanges, transfer *Transfer) (destinationMask uint64) {
	balances.addPayments(protocol.Payment{Payee: transfer.Payer, Amount: -transfer.Total()})
	for _, payment := range transfer.Payments {
		if string(payment.Payee[:]) == bondAddress {
			continue
		}
		balances.addPayments(payment)
		if owner := s.owners[payment.Payee.Slot()]; owner != s.header.shard {
			destinationMask |= 1 << (owner % 64)
		}
	}
	return destinationMask
}

// sweepSlots prunes the outcomes of one run of slots, and recounts those of every 16th run.
func (s *state) sweepSlots(frozenSlots []int) {
	const runBits, runLength, countPeriod = 7, 32, 16
	graceMilliseconds := map[Format]uint64{Format1: 60_000, Format2: 60_000, Format3: 121_000}[s.format]
	isSwept := func(slot int) bool { return s.owners[slot] == s.header.shard && !slices.Contains(frozenSlots, slot) }
	run, now := int(s.header.height%(1<<runBits)), s.header.timestamp
	prefix, watermarks := trie.Prefix{Key: getSlotKey(run * runLength), BitCount: runBits}, map[int]uint64{}
	var sweptRecords, countedRecords []byte
	for stored := range s.tables[tableSlots].Records(prefix) {
		if record := parseSlotRecord(stored); isSwept(record.slot) {
			record.watermark, record.sweepTime = min(record.sweepTime, now-min(now, graceMilliseconds)), now
			watermarks[record.slot], sweptRecords = record.watermark, record.appendTo(sweptRecords)
		}
	}
	s.putRecords(tableSlots, sweptRecords)
	s.pruneOutcomes(prefix, watermarks)
	for slot := range slotCount {
		if slot/runLength%countPeriod != run%countPeriod || !isSwept(slot) {
			continue
		}
		if record, count := s.getSlotRecord(slot), uint64(s.tables[tableReplay].CountRecords(getSlotPrefix(slot))); count != record.replayCount {
			record.replayCount = count
			countedRecords = record.appendTo(countedRecords)
		}
	}
	s.putRecords(tableSlots, countedRecords)
}
