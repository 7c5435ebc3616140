package shard

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

// Stage is one step of a payment's latency, which a leader reports for each of its blocks.
type Stage string

// The stages, in order. The last two compare the clocks of two validators.
const (
	// StageBuild ends when the block is executed and handed to the network.
	StageBuild Stage = "build"
	// StageCertificate ends when a quorum of the committee has voted.
	StageCertificate Stage = "certificate"
	// StageRootProposal ends at the timestamp of the root block that records the block or a descendant.
	StageRootProposal Stage = "root_proposal"
	// StageRootFinality ends when the leader learns that this root block is final.
	StageRootFinality Stage = "root_finality"
)

// maxTimedBlocks bounds the certified blocks that wait for the root.
const maxTimedBlocks = 64

type timedBlock struct {
	shard           protocol.ShardID
	height          protocol.Height
	certificateTime protocol.Timestamp
}

// stageTimer measures the stages of this validator's blocks.
type stageTimer struct {
	onStage   func(Stage, time.Duration)
	certified []timedBlock
}

func (s *stageTimer) reportStage(stage Stage, duration time.Duration) {
	if s.onStage != nil {
		s.onStage(stage, max(duration, 0))
	}
}

func (s *stageTimer) observeCertificate(block timedBlock, sinceProposal time.Duration) {
	s.reportStage(StageCertificate, sinceProposal)
	s.certified = bounded.Append(s.certified, block, maxTimedBlocks)
}

func (s *stageTimer) observeRoot(root *rootchain.State, now protocol.Timestamp) {
	s.certified = slices.DeleteFunc(s.certified, func(block timedBlock) bool {
		isRecorded := block.height <= root.GetHead(block.shard).Height
		if isRecorded {
			s.reportStage(StageRootProposal, root.Timestamp.Sub(block.certificateTime))
			s.reportStage(StageRootFinality, now.Sub(root.Timestamp))
		}
		return isRecorded
	})
}
