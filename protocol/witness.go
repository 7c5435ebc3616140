package protocol

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

// witnessBytesPerWeight is about the size of the largest transfer with one payment, so that a limit on weight also
// limits bytes.
const witnessBytesPerWeight = 256

// holdWeight covers a HoldAction with up to 7 payees, the signature of its voucher and its records.
const holdWeight = 3

// Witness holds the proofs that decide which account prices a transfer costs (S23). A validator attaches it after the
// payer has signed. It is immutable, and nil is the empty one.
type Witness struct {
	proofs payeeProofs
	// encoding is that of proofs. A member encodes a block several times, to measure, hash, store and archive it.
	encoding []byte
	leaves   []AccountLeaf // Not part of a block.
}

type payeeProofs []*PayeeProof

// Code implements codec.Value.
func (p *payeeProofs) Code(c *codec.Codec) {
	if codec.PointerList(c, (*[]*PayeeProof)(p), MaxPayees); len(*p) == 0 {
		c.Failf("a witness is empty, expected at least 1 proof")
	}
}

// WithWitness returns a copy of t whose Witness consists of proofs.
func (t *Transfer) WithWitness(proofs ...*PayeeProof) *Transfer { return t.WithLeaves(nil, proofs...) }

// WithLeaves returns a copy of t whose Witness consists of leaves and proofs.
func (t *Transfer) WithLeaves(leaves []AccountLeaf, proofs ...*PayeeProof) *Transfer {
	witnessed := *t
	if witnessed.Witness = nil; len(proofs)+len(leaves) > 0 {
		witnessed.Witness = &Witness{proofs: proofs, leaves: leaves}
	}
	if len(proofs) > 0 {
		witnessed.Witness.encoding = codec.Encode(&witnessed.Witness.proofs)
	}
	return &witnessed
}

// GetWeight returns the capacity that t takes in a block or a queue, in payments.
func (t *Transfer) GetWeight() int {
	weight := len(t.Payments) + t.Witness.GetSize()/witnessBytesPerWeight
	if t.Hold != nil {
		weight += holdWeight + len(t.Hold.Terms.Payees)*len(Address{})/witnessBytesPerWeight
	}
	return weight
}

// VerifyWitness makes the checks of t.Witness that need no root state.
func (t *Transfer) VerifyWitness() error {
	proofs := t.Witness.GetProofs()
	if len(proofs) > len(t.Payments) {
		return fmt.Errorf("%w: the witness has %d proofs, expected at most %d", ErrInvalidProof, len(proofs), len(t.Payments))
	}
	for _, proof := range proofs {
		if err := proof.VerifyPaths(); err != nil {
			return err
		}
	}
	return nil
}

// Code implements codec.Value. It omits the leaves.
func (w *Witness) Code(c *codec.Codec) {
	if c.Bytes(&w.encoding, MaxPayloadSize); !c.IsDecoding() {
		return
	}
	if err := codec.DecodeShared(w.encoding, &w.proofs); err != nil {
		c.Failf("witness: %v", err)
	}
}

// GetProofs returns the proofs, which the caller must not modify.
func (w *Witness) GetProofs() []*PayeeProof {
	if w == nil {
		return nil
	}
	return w.proofs
}

// GetLeaves returns the leaves, which the caller must not modify.
func (w *Witness) GetLeaves() []AccountLeaf {
	if w == nil {
		return nil
	}
	return w.leaves
}

// GetSize returns the length of the encoded proofs and leaves.
func (w *Witness) GetSize() int {
	if w == nil {
		return 0
	}
	size := len(w.encoding)
	for index := range w.leaves {
		size += leafHeaderSize + len(w.leaves[index].encoding)
	}
	return size
}

// FindLeaf returns the first leaf for paymentIndex, or nil.
func (w *Witness) FindLeaf(paymentIndex int) *AccountLeaf {
	if index := slices.IndexFunc(w.GetLeaves(), func(leaf AccountLeaf) bool { return int(leaf.PaymentIndex) == paymentIndex }); index >= 0 {
		return &w.leaves[index]
	}
	return nil
}

// FindProof returns the first proof for payee, or nil.
func (w *Witness) FindProof(payee Address) *PayeeProof {
	if index := slices.IndexFunc(w.GetProofs(), func(proof *PayeeProof) bool { return proof.Payee == payee }); index >= 0 {
		return w.proofs[index]
	}
	return nil
}

// WitnessParts is a set of the parts of a Witness.
type WitnessParts uint8

// A block has the proofs, its proposal adds the leaves, and a transfer has both on its way to the leader.
const (
	PartProofs WitnessParts = 1 << iota
	PartLeaves
)

func (w *Witness) getParts() (parts WitnessParts) {
	if len(w.GetProofs()) > 0 {
		parts |= PartProofs
	}
	if len(w.GetLeaves()) > 0 {
		parts |= PartLeaves
	}
	return parts
}

// CodeWitnesses codes the selected parts of the Witness of each of transfers, which precede it in the encoding.
func CodeWitnesses(c *codec.Codec, transfers []*Transfer, selected WitnessParts) {
	for index := 0; index < len(transfers) && c.IsValid(); index++ {
		transfer := transfers[index]
		parts := transfer.Witness.getParts() & selected
		if codec.Uint(c, &parts); parts&^selected != 0 {
			c.Failf("a witness has the parts %d, expected a subset of %d", parts, selected)
		} else if parts != 0 {
			transfer.codeWitness(c, parts)
		}
	}
}

func (t *Transfer) codeWitness(c *codec.Codec, parts WitnessParts) {
	if t.Witness == nil {
		t.Witness = new(Witness)
	}
	if parts&PartProofs != 0 {
		t.Witness.Code(c)
	}
	if parts&PartLeaves != 0 {
		if codec.List(c, &t.Witness.leaves, len(t.Payments)); len(t.Witness.leaves) == 0 {
			c.Failf("a list of leaves is empty, expected at least 1")
		}
	}
}

// HashWitnesses returns the value of ShardBody.WitnessHash.
func HashWitnesses(transfers []*Transfer) *Hash {
	if !slices.ContainsFunc(transfers, func(transfer *Transfer) bool { return len(transfer.Witness.GetProofs()) > 0 }) {
		return nil
	}
	return new(crypto.SumEncoding(crypto.DomainWitnesses, func(c *codec.Codec) { CodeWitnesses(c, transfers, PartProofs) }))
}
