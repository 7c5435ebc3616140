package restart

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	// rootDirectory holds the root chain.
	rootDirectory = "root"
	// continuityFile is a sealed identity. It exists while the vote log holds every vote that can still matter.
	continuityFile = "root/continuity"
	leaseFile      = "root/lease"
	markerSuffix   = ".epoch"
	// MarkerDirectoryName is the default for Machine.Markers, beside the key file. Each write changes that directory, and GNU tar
	// fails if a directory changes while it reads anything below it. So this one holds nothing else.
	MarkerDirectoryName = "epoch-markers"
)

// epochMarker records how far this validator has come. Its file is outside the data directory, so it shows that the data is
// empty or old. The file may itself be from a backup, so it is only a lower bound. Package migrate reads Final in every format.
type epochMarker struct {
	Final simplex.Position // Of the newest applied block.
	Voted simplex.Position // Of the newest durable record in the vote log.
	// IsRecreated is true if a start other than the network's first has ever found no marker.
	IsRecreated bool
	Timestamp   protocol.Timestamp // Of the block at Final.
}

// Code implements codec.Value.
func (m *epochMarker) Code(c *codec.Codec) {
	m.Final.Code(c)
	m.Voted.Code(c)
	c.Bool(&m.IsRecreated)
	codec.Uint(c, &m.Timestamp)
}

func getMarkerPrefix(network protocol.NetworkID) string { return fmt.Sprintf("%x-", network[:8]) }

func getMarkerName(network protocol.NetworkID, id protocol.ValidatorID) string {
	return fmt.Sprintf("%s%d%s", getMarkerPrefix(network), id, markerSuffix)
}

// evidence reads and maintains every file that says something about earlier processes.
type evidence struct {
	*Config
	marker                                   epochMarker
	markerName                               string
	isSavingMarker                           bool
	isFirstStartPermitted, hasFirstStartFile bool
	permit                                   *ResumePermit // May be nil.
}

// loadEvidence returns the lossCause "" if nothing indicates a loss of votes.
func loadEvidence(config *Config) (e *evidence, lossCause string, err error) {
	state, identity := config.Chain.GetHead(), config.Signer.GetIdentity()
	e = &evidence{Config: config, markerName: getMarkerName(state.Network, config.Signer.ID())}
	e.isFirstStartPermitted = IsFirstStartPermitted(e.Data)
	e.hasFirstStartFile = e.isFirstStartPermitted
	var unusedIdentity protocol.Address
	hasUnusedKeys := readSealedFile(e.Data, unusedKeysFile, &unusedIdentity) == nil && unusedIdentity == identity
	continuityErr, markerErr := readSealedFile(e.Data, continuityFile, new(protocol.Address)), readSealedFile(e.Markers, e.markerName, &e.marker)
	if markerErr != nil && !errors.Is(markerErr, errCopy) {
		e.marker = epochMarker{IsRecreated: !e.isFirstStartPermitted}
	}
	voted := e.Engine.GetVoteLog().GetSyncedPosition()
	isUnused := state.Height == 0 && voted.Max(e.marker.Final).Max(e.marker.Voted) == simplex.Position{}
	switch {
	case (e.isFirstStartPermitted || hasUnusedKeys) && isUnused && (continuityErr == nil || errors.Is(markerErr, fs.ErrNotExist)):
	case errors.Is(continuityErr, errCopy):
		lossCause = "data_directory is a copy"
	case continuityErr != nil:
		lossCause = "data_directory is new, or has not recovered from an earlier loss"
	case errors.Is(markerErr, errCopy):
		lossCause = "the epoch marker is a copy"
	case markerErr != nil:
		lossCause = fmt.Sprint("the epoch marker is missing or damaged: ", markerErr)
	case state.Epoch < e.marker.Final.Epoch, e.marker.Voted.Epoch >= state.Epoch && voted.IsBefore(e.marker.Voted):
		lossCause = "data_directory is older than the epoch marker"
	}
	// The loss is durable before a new marker replaces the evidence of it.
	if isComplete := lossCause == ""; !isComplete || continuityErr != nil {
		err = e.writeContinuity(isComplete)
	}
	if err == nil {
		err = errors.Join(e.writeMarker(e.marker), revokeSealedFile(e.Data, unusedKeysFile))
	}
	return e, lossCause, err
}

func (e *evidence) writeContinuity(isComplete bool) error {
	if !isComplete {
		return revokeSealedFile(e.Data, continuityFile)
	}
	return writeSealedFile(e.Data, continuityFile, 0, new(e.Signer.GetIdentity()))
}

// recordTransition returns false after Host.Fail. A loss ends once the blocks and certificates that replace the votes are durable.
func (e *evidence) recordTransition(from, to phase) bool {
	if from == phaseLostVotes {
		return e.Chain.SyncFinalBlocks() && e.Engine.GetVoteLog().Sync() && e.checkDisk(e.writeContinuity(true))
	}
	return to != phaseLostVotes || e.checkDisk(e.writeContinuity(false))
}

// updateMarker records each new epoch in the background, and the progress within one while this validator votes.
func (e *evidence) updateMarker(isLogComplete bool) {
	marker, position, timestamp := e.marker, e.Chain.GetHeadPosition(), e.Chain.GetHead().Timestamp
	// A newer block at a lower position shows that the marker is of a lost chain.
	isOfLostChain := position.IsBefore(marker.Final) && timestamp > marker.Timestamp
	if isOfLostChain || !position.IsBefore(marker.Final) {
		marker.Final, marker.Timestamp = position, timestamp
	}
	if isLogComplete {
		marker.Voted = e.Engine.GetVoteLog().GetSyncedPosition()
	}
	isNewEpoch := marker.Final.Epoch != e.marker.Final.Epoch || isOfLostChain
	if e.isSavingMarker || isNewEpoch && !e.Chain.SyncFinalBlocks() || !isNewEpoch && marker.Voted == e.marker.Voted {
		return
	}
	e.marker, e.isSavingMarker = marker, true
	var err error
	e.Loop.RunBackground(func() { err = e.writeMarker(marker) }, func() { e.isSavingMarker = !e.checkDisk(err) })
}

func (e *evidence) writeMarker(marker epochMarker) error {
	if err := writeSealedFile(e.Markers, e.markerName, getFileID(e.Data, "."), &marker); err != nil {
		return fmt.Errorf("write the epoch marker (set epoch_marker_directory if key_file is in a read-only directory): %w", err)
	}
	return nil
}

// checkDisk stops the validator after a storage error, and reports whether the caller may continue.
func (c *Config) checkDisk(err error) bool {
	if err != nil {
		c.Loop.Fail(err)
	}
	return err == nil
}
