package legacy

import (
	"encoding/binary"
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// Kinds of root vote.
const (
	voteNotarize = 1
	voteNullify  = 2
	voteFinalize = 3
)

// certificate is a root quorum's vote for a block.
type certificate struct {
	kind, epoch, view uint64
	blockHash         protocol.Hash
	signers           string
	signature         crypto.BLSSignature
}

func (c *certificate) readSignature(r *reader) {
	c.signers, c.signature = string(r.readBytes()), crypto.BLSSignature(r.readFixed(blsSignatureSize))
}

// rootProof is a root header with a certificate that finalizes it or a descendant.
type rootProof struct {
	header      rootHeader
	certificate certificate
}

func readRootProof(r *reader) rootProof {
	header := readRootHeader(r)
	last := header
	for range r.readElements() {
		child := readRootHeader(r)
		if child.epoch != last.epoch || child.parent != last.hash {
			r.failf("a descendant of root block %d does not extend its predecessor", header.height)
		}
		last = child
	}
	if header.kind == kindFiller {
		r.failf("root block %d is a filler", header.height)
	}
	proof := rootProof{header, certificate{kind: voteFinalize, epoch: last.epoch, view: last.view, blockHash: last.hash}}
	proof.certificate.readSignature(r)
	return proof
}

// transition names the root committee that follows a closing block.
type transition struct {
	rootProof
	proofEncoding []byte
	next          protocol.Committee
}

func readTransition(r *reader) transition { return readTransitionFields(r, readVotingKey) }

func readTransitionFields(r *reader, readKey func(*reader) crypto.BLSPublicKey) transition {
	start := r.data
	proof := readRootProof(r)
	return transition{proof, r.getConsumed(start), protocol.Committee{Members: readList(r, readValidatorID), Keys: readList(r, readKey)}}
}

func readValidatorID(r *reader) protocol.ValidatorID { return protocol.ValidatorID(r.readUint()) }

func readVotingKey(r *reader) crypto.BLSPublicKey {
	return crypto.BLSPublicKey(r.readFixed(blsKeySize))
}

func hashCommittee(committee protocol.Committee) protocol.Hash {
	return crypto.Sum(crypto.DomainCommittee, encodeCommittee(committee))
}

func encodeCommittee(committee protocol.Committee) []byte {
	return codec.Encode(encoder(func(c *codec.Codec) {
		codec.UintList(c, &committee.Members, len(committee.Members))
		codec.List(c, &committee.Keys, len(committee.Keys))
	}))
}

// lightClient follows the root committees from a trusted one.
type lightClient struct {
	network    protocol.NetworkID
	epoch      uint64
	committees map[uint64]protocol.Committee
}

func newLightClient(network protocol.NetworkID, epoch uint64, committee protocol.Committee) *lightClient {
	return &lightClient{network, epoch, map[uint64]protocol.Committee{epoch: committee}}
}

func (l *lightClient) verifyCertificate(c certificate) error {
	const rootMessageType = 7
	var signerKeys []crypto.BLSPublicKey
	keys := l.committees[c.epoch].Keys
	for seat, key := range keys {
		if seat/8 < len(c.signers) && c.signers[seat/8]&(1<<(seat%8)) != 0 {
			signerKeys = append(signerKeys, key)
		}
	}
	if len(signerKeys) <= len(keys)*2/3 {
		return fmt.Errorf("%w: %d of the %d known root members of epoch %d signed", protocol.ErrInvalidProof, len(signerKeys), len(keys), c.epoch)
	}
	message := binary.AppendUvarint(binary.AppendUvarint(append(l.network[:], rootMessageType, byte(c.kind)), c.epoch), c.view)
	if err := crypto.NewBLS().Verify(signerKeys, append(message, c.blockHash[:]...), c.signature); err != nil {
		return fmt.Errorf("%w: certificate of epoch %d, view %d: %w", protocol.ErrInvalidProof, c.epoch, c.view, err)
	}
	return nil
}

// applyTransition enters the next epoch. It ignores the transition of an earlier one.
func (l *lightClient) applyTransition(t transition) error {
	if t.header.epoch < l.epoch {
		return nil
	}
	return l.enterNextEpoch(t)
}

func (l *lightClient) enterNextEpoch(t transition) error {
	const retainedEpochs = 4
	if t.header.epoch != l.epoch || t.header.kind != kindClosing || hashCommittee(t.next) != t.header.nextCommittee {
		return fmt.Errorf("%w: root block %d does not close epoch %d with the given committee", protocol.ErrInvalidProof, t.header.height, l.epoch)
	}
	if err := l.verifyCertificate(t.certificate); err != nil {
		return err
	}
	l.epoch++
	l.committees[l.epoch] = t.next
	delete(l.committees, l.epoch-retainedEpochs)
	return nil
}
