package legacy

import (
	"slices"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

const (
	blsKeySize       = 96
	blsSignatureSize = 48
	networkIDSize    = 16
)

// Kinds of root block.
const (
	kindClosing = 1
	kindFiller  = 2
)

type shardHeader struct {
	encoding                             []byte
	hash, parent, payloadRoot            protocol.Hash
	outcomeRoot, stateRoot               protocol.Hash
	shard, height, rootHeight, timestamp uint64
	payoutCursor, slotVersion            uint64
	fees                                 protocol.Amount
	sent, cursors                        []uint64
	depositors                           []protocol.Address
}

func readShardHeader(r *reader) *shardHeader {
	h, start := new(shardHeader), r.data
	r.readFixed(networkIDSize)
	h.shard = r.readUint()
	r.skipFields("uu") // Epoch and term.
	h.height, h.parent = r.readUint(), r.readHash()
	h.rootHeight, h.timestamp = r.readUint(), r.readUint()
	r.skipFields("u") // Closing flag.
	h.payloadRoot = r.readHash()
	r.skipFields("uu") // Payload size and transfer count.
	h.outcomeRoot, h.stateRoot = r.readHash(), r.readHash()
	r.skipByFormat("h", "hh") // Outbox root and claims.
	h.fees = r.readAmount()
	r.skipByFormat("", "uu") // Transfer burst and log size.
	h.sent, h.cursors = readList(r, (*reader).readUint), readList(r, (*reader).readUint)
	h.readReports(r)
	h.encoding = slices.Clone(r.getConsumed(start))
	h.hash = crypto.Sum(crypto.DomainShardHeader, h.encoding)
	return h
}

// readReports reads the fields after the cursors.
func (h *shardHeader) readReports(r *reader) {
	h.depositors = readList(r, (*reader).readAddress)
	r.skipFields("uu") // Sums of deposits and payouts.
	h.payoutCursor, h.slotVersion = r.readUint(), r.readUint()
	const importSealed = 2
	if r.skipFields("u"); r.readUint() == importSealed {
		r.skipFields("h")
	}
	r.skipFields("[uh] [uuu] uuuuuu") // Exports, slot loads and load report.
	r.skipByFormat("[uuh]", "")       // Early sources.
}

// batch is the credits of one block for one destination.
type batch struct {
	credits []protocol.Payment
	hash    protocol.Hash
}

func readBatch(r *reader) batch {
	start := r.data
	credits := readList(r, readPayment)
	return batch{credits, crypto.Sum(crypto.DomainCreditBatch, r.getConsumed(start))}
}

func readPayment(r *reader) protocol.Payment {
	return protocol.Payment{Payee: r.readAddress(), Amount: r.readAmount()}
}

type delivery struct {
	source  int
	height  uint64
	batches []batch
}

func readDelivery(r *reader, shardCount int) delivery {
	d := delivery{source: r.readIndex(shardCount), height: r.readUint()}
	r.skipFields("u") // Start.
	d.batches = readList(r, readBatch)
	r.skipFields("[h] uu[h]") // Proof.
	return d
}

type slotChange struct {
	slots []int
	owner uint64
}

type shardBody struct {
	resolutions    []resolution
	deliveries     []delivery
	staged         []inboxEntry
	transfers      []*Transfer
	results        []uint64
	acknowledged   []uint64
	payouts        []protocol.Payment
	slotChanges    []slotChange
	frozenSlots    []int
	accountCharges []uint64 // The index of a transfer for each price that it paid, ascending.
	deferrals      *deferralTable
	remainderHash  protocol.Hash // Of the body without its transfers.
	imported       [tablePayees][]byte
}

func readSlot(r *reader) int { return r.readIndex(slotCount) }

func readShardBody(r *reader, shardCount int) *shardBody {
	b := readBodyFields(r, shardCount)
	if len(b.results) != len(b.transfers) || len(b.acknowledged) != shardCount {
		r.failf("a block has %d transfers, %d results and %d acknowledgments", len(b.transfers), len(b.results), len(b.acknowledged))
	}
	return b
}

// readBodyFields also accepts a body without its transfers.
func readBodyFields(r *reader, shardCount int) *shardBody {
	const importBit, deferralsBit = 1, 2
	b, start := new(shardBody), r.data
	if r.format >= Format2 {
		b.resolutions = readList(r, readResolution)
	}
	b.deliveries = readList(r, func(r *reader) delivery { return readDelivery(r, shardCount) })
	if r.format >= Format2 {
		b.staged = readStagedDeliveries(r, shardCount)
	}
	credits := r.getConsumed(start)
	for index := range r.readElements() {
		if index == 0 {
			b.transfers = append(b.transfers, readTransfer(r))
		} else {
			b.transfers = append(b.transfers, readTransferFields(r, b.transfers[0].Network))
		}
	}
	start = r.data
	b.results, b.acknowledged, b.payouts = readList(r, (*reader).readUint), readList(r, (*reader).readUint), readList(r, readPayment)
	for range r.readElements() {
		slots := readList(r, readSlot)
		r.skipFields("u") // Destination.
		b.slotChanges = append(b.slotChanges, slotChange{slots, uint64(r.readIndex(shardCount))})
	}
	for range r.readElements() {
		b.frozenSlots = append(b.frozenSlots, readList(r, readSlot)...)
		r.skipFields("u") // Destination.
	}
	mask := r.readIndex(importBit + deferralsBit + 1)
	if mask&importBit != 0 {
		r.skipFields("uu[u]") // The move.
		for table := range b.imported {
			if b.imported[table] = r.readBytes(); len(b.imported[table])%r.format.getLayout(table).RecordSize != 0 {
				r.failf("an import into table %d has a partial record", table)
			}
		}
	}
	if mask&deferralsBit != 0 {
		b.deferrals = readDeferralUpdate(r)
	}
	if r.format >= Format2 {
		b.accountCharges = readList(r, (*reader).readUint)
	}
	b.remainderHash = crypto.Sum(crypto.DomainShardBody, credits, []byte{0}, r.getConsumed(start))
	return b
}

type rootHeader struct {
	hash, parent, bodyHash, headersRoot, nextCommittee, stateHash protocol.Hash
	epoch, view, height, timestamp, kind                          uint64
}

func readRootHeader(r *reader) (h rootHeader) {
	start := r.data
	r.readFixed(networkIDSize)
	h.epoch, h.view, h.height, h.parent = r.readUint(), r.readUint(), r.readUint(), r.readHash()
	r.skipFields("u") // Parent view.
	h.timestamp, h.kind = r.readUint(), r.readUint()
	h.bodyHash, h.headersRoot, h.nextCommittee, h.stateHash = r.readHash(), r.readHash(), r.readHash(), r.readHash()
	h.hash = crypto.Sum(crypto.DomainRootHeader, r.getConsumed(start))
	return h
}

type operation struct {
	kind    uint64
	payload []byte
}

type rootBlock struct {
	rootHeader
	headers    []*shardHeader
	operations []operation
}

func readRootBody(r *reader, header rootHeader) *rootBlock {
	b, start := &rootBlock{rootHeader: header}, r.data
	readHeader := readShardHeader
	if r.format >= Format2 {
		readHeader = new(headerList).readHeader
	}
	for range r.readElements() {
		b.headers = append(b.headers, readHeader(r))
		if signers := r.readBytes(); len(signers) > 0 {
			r.skipFields("s")
		}
	}
	r.skipByFormat("[uubs]", "[uuuubs]")        // Timeouts.
	r.skipFields("[uuuuh bs [u] s] [uubs] [s]") // Vote reports, ready certificates and seed.
	for range r.readElements() {
		r.skipFields("uu") // Sender and epoch.
		b.operations = append(b.operations, operation{r.readUint(), r.readBytes()})
		r.skipFields("hh") // Signature.
	}
	if hash := crypto.Sum(crypto.DomainRootBody, r.getConsumed(start)); hash != header.bodyHash && header.kind != kindFiller {
		r.failf("root block %d has body hash %s, expected %s", header.height, hash, header.bodyHash)
	}
	return b
}
