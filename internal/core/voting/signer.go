// Package voting owns what shard and root consensus share: the validator's keys, and collecting votes into
// certificates.
package voting

import (
	"sync"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// Signer is the only holder of a running validator's keys. Each method signs one message type for one
// network, so no caller can sign arbitrary bytes. It is safe for concurrent use. Packages shardvote and
// simplex enforce the rules on which votes and proposals may be signed (S1, S5).
type Signer struct {
	bls         crypto.BLS
	network     protocol.NetworkID
	id          protocol.ValidatorID
	identityKey *crypto.SigningKey
	votingKey   *crypto.BLSSecretKey

	getPublicVotingKey func() crypto.BLSPublicKey
}

// NewSigner returns the signer of validator id.
func NewSigner(
	bls crypto.BLS, network protocol.NetworkID, id protocol.ValidatorID, identityKey *crypto.SigningKey, votingKey *crypto.BLSSecretKey,
) *Signer {
	return &Signer{bls: bls, network: network, id: id, identityKey: identityKey, votingKey: votingKey, getPublicVotingKey: sync.OnceValue(votingKey.Public)}
}

// ID returns the validator that owns the keys.
func (s *Signer) ID() protocol.ValidatorID { return s.id }

// GetIdentity returns the public identity key.
func (s *Signer) GetIdentity() protocol.Address { return s.identityKey.Public() }

// GetVotingKey returns the public voting key.
func (s *Signer) GetVotingKey() crypto.BLSPublicKey { return s.getPublicVotingKey() }

// BLS returns the scheme that verifies the signer's votes.
func (s *Signer) BLS() crypto.BLS { return s.bls }

// SignRootProposal signs the proposal of a root block.
func (s *Signer) SignRootProposal(header *protocol.RootHeader) [64]byte {
	return s.identityKey.Sign(header.GetStatement(protocol.RootPropose).GetMessage(s.network, header.Epoch))
}

// SignRootVote signs a vote to notarize, nullify or finalize a view.
func (s *Signer) SignRootVote(epoch protocol.Epoch, statement protocol.RootStatement) crypto.BLSSignature {
	return s.signVote(statement.GetMessage(s.network, epoch))
}

// SignRootPoll signs the answer to a poll for restarted validators.
func (s *Signer) SignRootPoll(epoch protocol.Epoch, view protocol.View, nonceRoot protocol.Hash, isBlocked bool) crypto.BLSSignature {
	return s.signVote(s.network.RootPollMessage(epoch, view, nonceRoot, isBlocked))
}

// SignLease sets the signature of lease.
func (s *Signer) SignLease(lease *protocol.Lease) {
	lease.Signature = s.identityKey.Sign(s.network.LeaseMessage(lease))
}

// SignHeadVote signs the answer to a head poll.
func (s *Signer) SignHeadVote(nonceRoot protocol.Hash, epoch protocol.Epoch, view protocol.View) crypto.BLSSignature {
	return s.signVote(s.network.HeadVoteMessage(nonceRoot, epoch, view))
}

// SignAddressHint signs the announcement of peerAddress.
func (s *Signer) SignAddressHint(peerAddress string, timestamp protocol.Timestamp) [64]byte {
	return s.identityKey.Sign(s.network.AddressHintMessage(peerAddress, timestamp))
}

// SignArchiveConfirmation signs the answer to an encoded request for the confirmation of archived blocks.
func (s *Signer) SignArchiveConfirmation(request []byte) [64]byte {
	return s.identityKey.Sign(s.network.ArchiveConfirmationMessage(request))
}

// SignShardProposal signs the proposal of a shard block.
func (s *Signer) SignShardProposal(block protocol.BlockReference) [64]byte {
	return s.identityKey.Sign(s.network.ShardProposalMessage(block))
}

// SignLeaves signs the leaves that a proposal attaches to block.
func (s *Signer) SignLeaves(block *protocol.ShardBlock) [64]byte {
	return s.identityKey.Sign(s.network.LeavesMessage(block))
}

// SignManifest signs the encoded commitment to the fragments of a proposal.
func (s *Signer) SignManifest(manifest []byte) [64]byte {
	return s.identityKey.Sign(s.network.ManifestMessage(manifest))
}

// SignShardVote signs the vote for a shard block.
func (s *Signer) SignShardVote(block protocol.BlockReference) crypto.BLSSignature {
	return s.signVote(s.network.ShardVoteMessage(block))
}

// SignDelayReport signs the probe delays that the leader of a sample block reports.
func (s *Signer) SignDelayReport(block protocol.BlockReference, delays []uint16) crypto.BLSSignature {
	return s.signVote(s.network.DelayReportMessage(block, delays))
}

// SignTimeout signs the vote to end a term.
func (s *Signer) SignTimeout(timeout protocol.Timeout) crypto.BLSSignature {
	return s.signVote(s.network.TimeoutMessage(timeout))
}

// SignReadiness returns the vote that the validator holds the state of shard, if it has a seat in committee.
func (s *Signer) SignReadiness(committee *protocol.Committee, epoch protocol.Epoch, shard protocol.ShardID) (*protocol.ReadyCertificate, bool) {
	certificate, isMember := NewSingleCertificate(committee, s.id, s.signVote(s.network.ReadyMessage(epoch, shard)))
	return &protocol.ReadyCertificate{Epoch: epoch, Shard: shard, Certificate: certificate}, isMember
}

// SignOperation sets the sender and the signature of operation, and returns it.
func (s *Signer) SignOperation(operation *protocol.Operation) *protocol.Operation {
	operation.Sender = s.id
	operation.Signature = s.identityKey.Sign(s.network.OperationMessage(operation))
	return operation
}

// SignHeartbeat returns the validator's proof of presence at timestamp.
func (s *Signer) SignHeartbeat(timestamp protocol.Timestamp, signal protocol.RuleSet) protocol.Heartbeat {
	heartbeat := protocol.Heartbeat{Validator: s.id, Signal: signal, Timestamp: timestamp}
	heartbeat.Sign(s.network, s.identityKey)
	return heartbeat
}

// SignMembershipRequest sets both signatures of request.
func (s *Signer) SignMembershipRequest(request *protocol.MembershipRequest) {
	request.Sign(s.network, s.identityKey, s.votingKey)
}

// OpenShare returns this validator's share of a beacon key dealing, as crypto.Dealing.OpenShare does.
func (s *Signer) OpenShare(dealing *crypto.Dealing, context []byte, seat int) (*crypto.BLSSecretKey, crypto.BLSPublicKey) {
	return dealing.OpenShare(context, seat, s.votingKey)
}

func (s *Signer) signVote(message []byte) crypto.BLSSignature {
	return s.bls.Sign(s.votingKey, message)
}

// NewSingleCertificate returns the certificate of one vote, if voter has a seat in committee.
func NewSingleCertificate(committee *protocol.Committee, voter protocol.ValidatorID, signature crypto.BLSSignature) (protocol.Certificate, bool) {
	seat, isMember := committee.FindSeat(voter)
	if !isMember {
		return protocol.Certificate{}, false
	}
	signers := protocol.NewBitmap(committee.Size())
	signers.Set(seat)
	return protocol.Certificate{Signers: signers, Signature: signature}, true
}
