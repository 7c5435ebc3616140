package legacy

import (
	"cmp"
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

var errNotCommitted = fmt.Errorf("%w: transfer_proof does not show that the transfer is committed", protocol.ErrInvalidProof)

// PaymentProof holds the fields of a file that "salvora pay --proof" wrote.
type PaymentProof struct {
	Transfer                   *protocol.Transfer
	HeaderProof, TransferProof []byte
	Transitions                [][]byte
}

type headerProof struct {
	header *shardHeader
	path   merkle.Path
	root   rootProof
}

func readHeaderProof(r *reader) headerProof {
	return headerProof{readShardHeader(r), readPath(r), readRootProof(r)}
}

func readPath(r *reader) merkle.Path {
	const maxLeafCount = 1 << 20
	return merkle.Path{Index: r.readIndex(maxLeafCount), Count: r.readIndex(maxLeafCount), Siblings: readList(r, (*reader).readHash)}
}

// Verify checks that the transfer is committed on network, whose root committee of epoch is trusted. It
// returns the height and the time of the root block by which the transfer is final.
func (p *PaymentProof) Verify(network protocol.NetworkID, epoch protocol.Epoch, trusted protocol.Committee) (protocol.RootHeight, protocol.Timestamp, error) {
	transfer := p.Transfer
	final, finalErr := decodeAll(Format1, p.HeaderProof, readHeaderProof)
	if err := cmp.Or(finalErr, transfer.Validate(network), transfer.VerifySignature()); err != nil {
		return 0, 0, err
	}
	light := newLightClient(network, uint64(epoch), trusted)
	for index, data := range p.Transitions {
		next, err := decodeAll(Format1, data, readTransition)
		if err = cmp.Or(err, light.applyTransition(next)); err != nil {
			return 0, 0, fmt.Errorf("transition %d: %w", index, err)
		}
	}
	outcomeErr, decodeErr := decodeVersioned(Format1, p.TransferProof, func(r *reader) error {
		if hasStateProof := r.readIndex(2) == 1; hasStateProof {
			return verifyReplayRecord(r, final.header, transfer)
		}
		return verifyBlockOutcome(r, final.header, transfer)
	})
	root := final.root.header
	err := cmp.Or(decodeErr, outcomeErr, final.path.Verify(final.header.hash, root.headersRoot), light.verifyCertificate(final.root.certificate))
	return protocol.RootHeight(root.height), protocol.Timestamp(root.timestamp), err
}

func verifyBlockOutcome(r *reader, header *shardHeader, transfer *protocol.Transfer) error {
	start := r.data
	key, bodyHash, result := r.readHash(), r.readHash(), r.readUint()
	r.skipFields("uu") // Validity and destinations.
	leaf := crypto.Sum(crypto.DomainOutcome, r.getConsumed(start))
	if readPath(r).Verify(leaf, header.outcomeRoot) != nil || key != transfer.Key() || bodyHash != transfer.BodyHash() || result != resultCommitted {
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

func verifyReplayRecord(r *reader, header *shardHeader, transfer *protocol.Transfer) error {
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
