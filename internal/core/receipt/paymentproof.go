package receipt

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

const (
	paymentProofVersion = 4
	// MaxPaymentProofBytes bounds the JSON text of a PaymentProof.
	MaxPaymentProofBytes = 64 << 20
	// MaxProofTransitionBytes keeps a proof within that limit after base64 encoding.
	MaxProofTransitionBytes = MaxPaymentProofBytes / 2
)

// PaymentProof shows, without a node, that a transfer is committed. It is stored as JSON, and its fields hold
// canonical encodings.
type PaymentProof struct {
	Version       int    `json:"payment_proof_version"`
	Transfer      []byte `json:"transfer"`
	HeaderProof   []byte `json:"header_proof,omitempty"`
	TransferProof []byte `json:"transfer_proof,omitempty"`
	// BlockProof and TransferGroup replace HeaderProof and TransferProof in a proof from the archive.
	BlockProof    []byte `json:"block_proof,omitempty"`
	TransferGroup []byte `json:"transfer_group,omitempty"`
	// Transitions are consecutive, and lead to the epoch of HeaderProof.
	Transitions [][]byte `json:"transitions,omitempty"`
}

// NewPaymentProof returns a proof without transitions.
func NewPaymentProof(transfer *protocol.Transfer, final *protocol.HeaderProof, status *TransferProof) *PaymentProof {
	return &PaymentProof{
		Version: paymentProofVersion, Transfer: codec.Encode(transfer), HeaderProof: codec.Encode(final), TransferProof: codec.Encode(status),
	}
}

// NewSegmentProof returns the proof, without transitions, of the transfer at index in the block at blockIndex of segment.
func NewSegmentProof(segment *protocol.Segment, blockIndex, index int) *PaymentProof {
	body := &segment.Blocks[blockIndex].Body
	return &PaymentProof{
		Version: paymentProofVersion, Transfer: codec.Encode(body.Transfers[index]),
		BlockProof: codec.Encode(new(segment.ProveBlock(blockIndex))), TransferGroup: codec.Encode(new(body.ProveTransfer(index))),
	}
}

// ReadPaymentProof parses the JSON text of a proof. It does not verify it.
func ReadPaymentProof(reader io.Reader) (*PaymentProof, error) {
	text, err := io.ReadAll(io.LimitReader(reader, MaxPaymentProofBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > MaxPaymentProofBytes {
		return nil, fmt.Errorf("the payment proof exceeds the limit of %d bytes", MaxPaymentProofBytes)
	}
	proof := new(PaymentProof)
	if err := json.Unmarshal(text, proof); err != nil {
		return nil, fmt.Errorf("not a payment proof: %w", err)
	}
	return proof, nil
}

// Verify returns the committed transfer, the root header by which it is final, and its tokens. It skips the transitions
// before checkpoint.
func (p *PaymentProof) Verify(bls crypto.BLS, checkpoint Checkpoint) (*protocol.Transfer, *protocol.RootHeader, []protocol.Token, error) {
	if p.Version != paymentProofVersion {
		return nil, nil, nil, fmt.Errorf("payment_proof_version is %d, expected %d", p.Version, paymentProofVersion)
	}
	transfer := new(protocol.Transfer)
	if err := codec.Decode(p.Transfer, transfer); err != nil {
		return nil, nil, nil, err
	}
	if err := cmp.Or(transfer.Validate(checkpoint.Network), transfer.VerifySignature()); err != nil {
		return nil, nil, nil, err
	}
	verifyStatus := p.verifyOutcome
	if len(p.BlockProof) > 0 {
		verifyStatus = p.verifyGroup
	}
	final, result, err := verifyStatus(new(NewSubject(transfer)))
	if err != nil {
		return nil, nil, nil, err
	}
	if err := VerifyFinality(bls, checkpoint, p.Transitions, final); err != nil {
		return nil, nil, nil, err
	}
	if result.Status != StatusCommitted {
		return nil, nil, nil, fmt.Errorf("%w: the transfer is %s: %s", protocol.ErrInvalidProof, result.Status, result.Reason)
	}
	return transfer, &final.Root.Header, result.Tokens, nil
}

// GetFirstEpoch returns the epoch of the oldest checkpoint from which the proof can verify.
func (p *PaymentProof) GetFirstEpoch() (protocol.Epoch, error) {
	if len(p.Transitions) > 0 {
		var transition protocol.EpochTransition
		err := codec.Decode(p.Transitions[0], &transition)
		return transition.Proof.Header.Epoch, err
	}
	var proof protocol.BlockProof
	data, value := p.HeaderProof, codec.Value(&proof.Final)
	if len(p.BlockProof) > 0 {
		data, value = p.BlockProof, &proof
	}
	err := codec.Decode(data, value)
	return proof.Final.Root.Header.Epoch, err
}

// verifyOutcome returns the status of subject if the returned header is final.
func (p *PaymentProof) verifyOutcome(subject *Subject) (*protocol.HeaderProof, Result, error) {
	final, status := new(protocol.HeaderProof), new(TransferProof)
	if err := cmp.Or(codec.Decode(p.HeaderProof, final), codec.Decode(p.TransferProof, status)); err != nil {
		return nil, Result{}, err
	}
	result, err := status.Verify(final, subject)
	return final, result, err
}

// verifyGroup is verifyOutcome for a proof from the archive.
func (p *PaymentProof) verifyGroup(subject *Subject) (*protocol.HeaderProof, Result, error) {
	proof, group := new(protocol.BlockProof), new(protocol.TransferGroup)
	if err := cmp.Or(codec.Decode(p.BlockProof, proof), codec.Decode(p.TransferGroup, group)); err != nil {
		return nil, Result{}, err
	}
	header, err := proof.VerifyAncestry()
	if err != nil {
		return nil, Result{}, err
	}
	offset := slices.Index(protocol.ComputeBodyHashes(group.Transfers), subject.BodyHash)
	transfer, debit, err := group.VerifyTransfer(header, (group.Path.Index-1)*protocol.TransferGroupSize+offset)
	if err != nil {
		return nil, Result{}, err
	}
	return &proof.Final, classifyOutcome(&proof.Final, subject, new(NewBlockOutcome(header, transfer, debit))), nil
}

// VerifyFinality checks that proof.Header is final, after following the encoded transitions from checkpoint.
func VerifyFinality(bls crypto.BLS, checkpoint Checkpoint, transitions [][]byte, proof *protocol.HeaderProof) error {
	light := NewLightClient(bls, checkpoint)
	for index, data := range transitions {
		transition := new(protocol.EpochTransition)
		err := codec.Decode(data, transition)
		if err == nil {
			err = light.ApplyTransition(transition)
		}
		if err != nil {
			return fmt.Errorf("transition %d: %w", index, err)
		}
	}
	if err := light.VerifyHeader(proof); err != nil {
		return fmt.Errorf("header_proof: %w", err)
	}
	return nil
}
