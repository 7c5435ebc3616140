package crypto

// Domain is the first byte of every hash input, so that a hash of one type is never valid as another.
type Domain uint8

// The values are part of the protocol: append new domains, and never reorder or remove one.
const (
	DomainAddress Domain = iota + 1
	DomainTransferKey
	DomainTransferBody
	DomainOutcome
	DomainShardHeader
	DomainShardBody
	DomainRootHeader
	DomainRootBody
	DomainCommittee
	DomainGenesis
	DomainMerkleNode
	DomainMerkleRoot
	DomainDevelopmentKey
	DomainBLSSecretKey
	DomainTrieLeaf
	DomainTrieBranch
	DomainShardState
	DomainStreamState
	DomainStreamDigest
	DomainCreditBatch
	DomainDevelopmentValidator
	DomainRootState
	DomainAssignment
	DomainEpochSeed
	DomainDerivedSeed
	DomainProbe
	DomainTransferGroup
	DomainShareMask
	DomainTriePartition
	DomainFragment
	DomainSlotRecords
	DomainSlotDigest
	DomainCreditClaims
	DomainHeadStatus
	DomainInboxBucket
	DomainInboxEntries
	DomainSignedTransfer
	DomainDeferralTable
	DomainParameters
	DomainWitnesses
	DomainHold
	DomainVoucher
	DomainAccountLeaves
	DomainRememberedRun
)
