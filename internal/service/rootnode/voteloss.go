package rootnode

import (
	"errors"
	"io/fs"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/rootengine"
)

// continuityRecord states whether the vote log holds every vote of this validator that can still matter.
// A missing record counts as a loss, so no restart forgets one.
type continuityRecord struct {
	IsComplete  bool
	DirectoryID uint64
}

// Code implements codec.Value.
func (r *continuityRecord) Code(c *codec.Codec) {
	c.Bool(&r.IsComplete)
	codec.Uint(c, &r.DirectoryID)
}

// voteLossTracker detects at the start that this validator may have lost votes, and records the end of that loss (S6).
type voteLossTracker struct {
	continuityRecord
	loop   host.Host
	store  *store
	engine *rootengine.Engine
	marker *epochMarker
}

func openVoteLossTracker(config *Config, store *store, engine *rootengine.Engine) (*voteLossTracker, error) {
	t := &voteLossTracker{loop: config.Loop, store: store, engine: engine, marker: loadEpochMarker(config)}
	readErr := readRecordFile(store.fs, continuityFile, &t.continuityRecord)
	stored, cause := t.continuityRecord, t.findLossCause(config, readErr)
	if t.continuityRecord = (continuityRecord{cause == "", config.DirectoryID}); !t.IsComplete {
		t.logLoss(cause)
	}
	engine.SetVoteLoss(!t.IsComplete)
	// The loss is durable before a new marker replaces the evidence of it.
	if readErr != nil || stored != t.continuityRecord {
		if err := writeRecordFile(store.fs, continuityFile, &t.continuityRecord); err != nil {
			return nil, err
		}
	}
	return t, t.marker.writeRecord(t.marker.epochRecord)
}

func (t *voteLossTracker) logLoss(cause string) {
	t.loop.Logger().Warn("root votes may be lost, so this validator abstains until its peers confirm the head",
		"cause", cause, "epoch", t.store.head.state.Epoch, "required_epoch", t.marker.Final.Epoch)
}

// beginLoss records a loss that only a peer's certificate has shown.
func (t *voteLossTracker) beginLoss() {
	t.logLoss("a certificate holds a vote that data_directory lacks")
	t.IsComplete = false
	t.engine.SetVoteLoss(true)
	checkDisk(t.loop, writeRecordFile(t.store.fs, continuityFile, &t.continuityRecord))
}

// findLossCause returns "" if nothing indicates a loss. readErr is that of the stored continuityRecord.
func (t *voteLossTracker) findLossCause(config *Config, readErr error) string {
	voted := t.engine.GetLoggedPosition()
	isUnused := t.store.head.state.Height == 0 && voted == simplex.Position{} && t.marker.epochRecord == epochRecord{}
	switch {
	case (config.IsFirstStartPermitted || config.HasUnusedKeys) && isUnused && (t.IsComplete || errors.Is(t.marker.readErr, fs.ErrNotExist)):
		return ""
	case readErr != nil || !t.IsComplete:
		return "data_directory is new, or has not recovered from an earlier loss"
	case t.DirectoryID != config.DirectoryID:
		return "data_directory is a copy"
	case t.marker.readErr != nil:
		return "the epoch marker is missing or damaged"
	case t.marker.isCopy:
		return "the epoch marker is a copy"
	case t.store.head.state.Epoch < t.marker.Final.Epoch, t.marker.Voted.Epoch >= t.store.head.state.Epoch && voted.IsBefore(t.marker.Voted):
		return "data_directory is older than the epoch marker"
	}
	return ""
}

// updateMarker records each new epoch, and the progress within one while this validator votes.
func (t *voteLossTracker) updateMarker() {
	record := t.marker.epochRecord
	if final := t.store.getHeadPosition(); record.Final.IsBefore(final) {
		record.Final = final
	}
	if t.IsComplete {
		record.Voted = t.engine.GetLoggedPosition()
	}
	isNewEpoch := record.Final.Epoch != t.marker.Final.Epoch
	if isNewEpoch && checkDisk(t.loop, t.store.blocks.Sync()) || !isNewEpoch && record.Voted != t.marker.Voted {
		t.marker.saveRecord(record)
	}
}

// endLoss lets the validator sign polls again, once the blocks and certificates that replace its votes are durable.
func (t *voteLossTracker) endLoss() {
	t.IsComplete = true
	if checkDisk(t.loop, t.store.blocks.Sync()) && t.engine.SyncVoteLog() && checkDisk(t.loop, writeRecordFile(t.store.fs, continuityFile, &t.continuityRecord)) {
		t.engine.SetVoteLoss(false)
		t.loop.Logger().Info("no lost root vote can matter any more", "height", t.store.head.state.Height)
	}
}
