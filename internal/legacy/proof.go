package legacy

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

// lastProofVersion is the payment_proof_version of formats 2 and 3. That of format 1 is 1.
const lastProofVersion = 2

var errNotCommitted = fmt.Errorf("%w: it does not show that the transfer is committed", protocol.ErrInvalidProof)

// PaymentProof is a file that "salvora pay --proof" wrote, with a version for which IsProofVersion is true.
type PaymentProof receipt.PaymentProof

// IsProofVersion reports whether a PaymentProof can have the payment_proof_version version.
func IsProofVersion(version int) bool { return version == 1 || version == lastProofVersion }

type headerProof struct {
	header   *shardHeader
	leaf     protocol.Hash // Of header under the root header.
	path     merkle.Path
	root     rootProof
	encoding []byte
}

func readHeaderProof(r *reader) headerProof {
	const emptyStatusSize = 2
	start := r.data
	header := readShardHeader(r)
	statusStart, leaf := r.data, header.hash
	r.skipByFormat("", "[u][u]") // The head's status: confirmed credits and moved slots.
	if status := r.getConsumed(statusStart); len(status) > emptyStatusSize {
		leaf = crypto.Sum(crypto.DomainHeadStatus, header.hash[:], status)
	}
	return headerProof{header, leaf, readPath(r), readRootProof(r), r.getConsumed(start)}
}

func (p *headerProof) verifyInclusion() error {
	return p.path.Verify(p.leaf, p.root.header.headersRoot)
}

func readPath(r *reader) merkle.Path {
	const maxLeafCount = 1 << 20
	return merkle.Path{Index: r.readIndex(maxLeafCount), Count: r.readIndex(maxLeafCount), Siblings: readList(r, (*reader).readHash)}
}

func (p *PaymentProof) readBlockProof() (blockProof, error) {
	if len(p.BlockProof) > 0 {
		return decodeAll(Format(p.Version), p.BlockProof, readBlockProof)
	}
	final, err := decodeAll(Format(p.Version), p.HeaderProof, readHeaderProof)
	return blockProof{final: final}, err
}

// GetFirstEpoch returns the epoch of the oldest checkpoint from which the proof can verify.
func (p *PaymentProof) GetFirstEpoch() (protocol.Epoch, error) {
	if len(p.Transitions) > 0 {
		first, err := decodeAll(Format(p.Version), p.Transitions[0], readTransition)
		return protocol.Epoch(first.header.epoch), err
	}
	proof, err := p.readBlockProof()
	return protocol.Epoch(proof.final.root.header.epoch), err
}

// Verify checks that the transfer is committed on network, whose root committee of epoch is trusted. It
// returns the height and the time of the root block by which the transfer is final.
func (p *PaymentProof) Verify(network protocol.NetworkID, epoch protocol.Epoch, trusted protocol.Committee) (protocol.RootHeight, protocol.Timestamp, error) {
	transfer := new(Transfer)
	proof, proofErr := p.readBlockProof()
	if err := cmp.Or(codec.Decode(p.Transfer, transfer), proofErr, transfer.VerifySignature()); err != nil {
		return 0, 0, err
	}
	if transfer.Network != network {
		return 0, 0, fmt.Errorf("%w: the transfer is of network %s, expected %s", protocol.ErrWrongNetwork, transfer.Network, network)
	}
	light := newLightClient(network, uint64(epoch), trusted)
	for index, data := range p.Transitions {
		next, err := decodeAll(Format(p.Version), data, readTransition)
		if err = cmp.Or(err, light.applyTransition(next)); err != nil {
			return 0, 0, fmt.Errorf("transition %d: %w", index, err)
		}
	}
	header, err := proof.verifyAncestry()
	root := proof.final.root
	err = cmp.Or(err, p.verifyResult(header, transfer), light.verifyCertificate(root.certificate))
	return protocol.RootHeight(root.header.height), protocol.Timestamp(root.header.timestamp), err
}

// verifyResult checks that the block or the state of header has the committed transfer.
func (p *PaymentProof) verifyResult(header *shardHeader, transfer *Transfer) error {
	resultErr, decodeErr := decodeAll(Format(p.Version), p.TransferProof, func(r *reader) error {
		r.readVersion(1)
		if hasStateProof := r.readIndex(2) == 1; hasStateProof {
			return verifyReplayRecord(r, header, transfer)
		}
		return verifyBlockOutcome(r, header, transfer)
	})
	if len(p.BlockProof) > 0 {
		resultErr, decodeErr = decodeAll(Format(p.Version), p.TransferGroup, func(r *reader) error { return verifyGroup(r, header, transfer) })
	}
	return cmp.Or(decodeErr, resultErr)
}

func verifyGroup(r *reader, header *shardHeader, transfer *Transfer) error {
	group, bodyHash := readTransferGroup(r), transfer.BodyHash()
	index := slices.IndexFunc(group.transfers, func(other *Transfer) bool { return other.BodyHash() == bodyHash })
	if r.err != nil || index < 0 || group.results[index] != resultCommitted || group.path.Verify(group.computeLeaf(), header.payloadRoot) != nil {
		return errNotCommitted
	}
	return nil
}

func verifyBlockOutcome(r *reader, header *shardHeader, transfer *Transfer) error {
	start := r.data
	key, bodyHash, result := r.readHash(), r.readHash(), r.readUint()
	r.skipFields("uu") // Validity and destinations.
	leaf := crypto.Sum(crypto.DomainOutcome, r.getConsumed(start))
	if readPath(r).Verify(leaf, header.outcomeRoot) != nil || key != transfer.computeKey() || bodyHash != transfer.BodyHash() || result != resultCommitted {
		return errNotCommitted
	}
	return nil
}

// recordProof shows the owner of a slot, and one record of that slot.
type recordProof struct{ slot, record trie.Proof }

// Code implements codec.Value.
func (p *recordProof) Code(c *codec.Codec) {
	p.slot.Code(c)
	p.record.Code(c)
}

func verifyReplayRecord(r *reader, header *shardHeader, transfer *Transfer) error {
	var proof recordProof
	roots := readSummary(r, header)
	r.readRemainder(&proof)
	slot, hasSlot, slotErr := proof.slot.VerifyKey(r.format.getLayout(tableSlots), roots[tableSlots], getSlotKey(int(transfer.Payer.Slot())))
	record, hasRecord, recordErr := proof.record.VerifyKey(r.format.getLayout(tableReplay), roots[tableReplay], getReplayKey(transfer))
	if err := cmp.Or(slotErr, recordErr); err != nil || !hasSlot || !hasRecord {
		return cmp.Or(err, errNotCommitted)
	}
	if bodyHash, isCommitted := parseOutcome(record); parseSlotRecord(slot).owner != header.shard || bodyHash != transfer.BodyHash() || !isCommitted {
		return errNotCommitted
	}
	return nil
}
