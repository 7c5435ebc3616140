package protocol

import (
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

// messageType follows the network id in every message that a validator signs, so that a signature is valid for
// one network and one purpose only (S5). The values are part of the protocol.
type messageType uint8

const (
	messageShardProposal messageType = iota + 1
	messageShardVote
	messageTimeout
	messageDelayReport
	messageBeacon
	messageReady
	messageRoot
	messageOperation
	messageDealing
	messageKeyConfirmation
	messageMembership
	messageHeartbeat
	messageManifest
	messageRootPoll
	messageLease
	messageHeadVote
	messageAddressHint
	messageArchiveConfirmation
	messageOwnerApproval
	messageNewKeys
	messageLeaves
)

func (n NetworkID) encodeMessage(kind messageType, codeFields func(*codec.Codec)) (message []byte) {
	codec.WithEncoding(func(c *codec.Codec) {
		n.Code(c)
		codec.Uint(c, &kind)
		codeFields(c)
	}, func(encoding []byte) { message = append(message, encoding...) })
	return message
}

// ShardProposalMessage returns what a leader signs to propose block.
func (n NetworkID) ShardProposalMessage(block BlockReference) []byte {
	return n.encodeMessage(messageShardProposal, block.Code)
}

// LeavesMessage returns what a leader signs to attach the leaves of its transfers to block, whose hash does not cover them.
func (n NetworkID) LeavesMessage(block *ShardBlock) []byte {
	hash := crypto.SumEncoding(crypto.DomainAccountLeaves, func(c *codec.Codec) {
		block.Header.Code(c)
		CodeWitnesses(c, block.Body.Transfers, PartLeaves)
	})
	return n.encodeMessage(messageLeaves, hash.Code)
}

// ManifestMessage returns what a leader signs to commit to the fragments of a proposed block.
func (n NetworkID) ManifestMessage(manifest []byte) []byte {
	return n.encodeMessage(messageManifest, func(c *codec.Codec) { c.Fixed(manifest) })
}

// ShardVoteMessage returns what a member signs once it has validated, executed and fsynced block (S1).
func (n NetworkID) ShardVoteMessage(block BlockReference) []byte {
	return n.encodeMessage(messageShardVote, block.Code)
}

// TimeoutMessage returns what a validator signs to end a term.
func (n NetworkID) TimeoutMessage(timeout Timeout) []byte {
	return n.encodeMessage(messageTimeout, timeout.Code)
}

// DelayReportMessage returns what a leader signs to report each seat's probe delay with the votes for block.
func (n NetworkID) DelayReportMessage(block BlockReference, delays []uint16) []byte {
	return n.encodeMessage(messageDelayReport, func(c *codec.Codec) {
		block.Code(c)
		codec.UintList(c, &delays, MaxCommitteeSize)
	})
}

// BeaconMessage returns the message whose threshold signature is the seed of epoch's assignment.
func (n NetworkID) BeaconMessage(epoch Epoch) []byte {
	return n.encodeMessage(messageBeacon, func(c *codec.Codec) { codec.Uint(c, &epoch) })
}

// KeyNumber counts the generations of beacon keys, failed ones included.
type KeyNumber uint64

// DealingMessage returns the context to which dealer binds its part of a beacon key.
func (n NetworkID) DealingMessage(key KeyNumber, dealer ValidatorID) []byte {
	return n.encodeMessage(messageDealing, func(c *codec.Codec) {
		codec.Uint(c, &key)
		codec.Uint(c, &dealer)
	})
}

// KeyConfirmationMessage returns what a new beacon key signs before it replaces the old one (S14).
func (n NetworkID) KeyConfirmationMessage(key KeyNumber) []byte {
	return n.encodeMessage(messageKeyConfirmation, func(c *codec.Codec) { codec.Uint(c, &key) })
}

// ReadyMessage returns what a validator signs once it holds the state of the shard it serves in epoch.
func (n NetworkID) ReadyMessage(epoch Epoch, shard ShardID) []byte {
	return n.encodeMessage(messageReady, func(c *codec.Codec) {
		codec.Uint(c, &epoch)
		codec.Uint(c, &shard)
	})
}

// RootPollMessage returns what a root member signs to attest, to the restarted validators whose nonces are under
// nonceRoot, that it holds no certificate above view (S6).
func (n NetworkID) RootPollMessage(epoch Epoch, view View, nonceRoot Hash, isBlocked bool) []byte {
	return n.encodeMessage(messageRootPoll, func(c *codec.Codec) {
		codec.Uint(c, &epoch)
		codec.Uint(c, &view)
		nonceRoot.Code(c)
		c.Bool(&isBlocked)
	})
}

// HeadVoteMessage returns what a validator signs to state that it knew of no notarized root block after view of epoch,
// once the nonces under nonceRoot were drawn.
func (n NetworkID) HeadVoteMessage(nonceRoot Hash, epoch Epoch, view View) []byte {
	return n.encodeMessage(messageHeadVote, func(c *codec.Codec) {
		nonceRoot.Code(c)
		codec.Uint(c, &epoch)
		codec.Uint(c, &view)
	})
}

// ArchiveConfirmationMessage returns what a holder signs to confirm a copy of the blocks that an encoded request selects.
func (n NetworkID) ArchiveConfirmationMessage(request []byte) []byte {
	return n.encodeMessage(messageArchiveConfirmation, func(c *codec.Codec) { c.Fixed(request) })
}

// AddressHintMessage returns what a validator signs to announce a peer address that the registry lacks.
func (n NetworkID) AddressHintMessage(peerAddress string, timestamp Timestamp) []byte {
	return n.encodeMessage(messageAddressHint, func(c *codec.Codec) {
		c.Text(&peerAddress, MaxEndpointSize)
		codec.Uint(c, &timestamp)
	})
}
