package restart

import (
	"errors"
	"io/fs"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// The operator's statements are sealed files in the data directory. Each is revoked after its use, so no restored copy is valid.
const (
	firstStartFile   = "first-start" // A ResumePermit for height 0.
	unusedKeysFile   = "unused-keys" // An identity.
	resumePermitFile = "root/resume" // A ResumePermit.
)

// ResumePermit is the operator's statement that no validator has a final block above Height. At that height, it
// replaces the head votes of Excluded.
type ResumePermit struct {
	Height   protocol.RootHeight
	Excluded []protocol.ValidatorID
}

// Code implements codec.Value.
func (p *ResumePermit) Code(c *codec.Codec) {
	codec.Uint(c, &p.Height)
	codec.UintList(c, &p.Excluded, protocol.MaxValidators)
}

// PermitResume stores permit in the data directory of a validator, which may be running.
func PermitResume(data storage.FS, permit *ResumePermit) error {
	return writeSealedFile(data, resumePermitFile, 0, permit)
}

// PermitFirstStart lets the validator that uses data help to start the chain from genesis.
func PermitFirstStart(data storage.FS) error {
	return writeSealedFile(data, firstStartFile, 0, new(ResumePermit))
}

// IsFirstStartPermitted reports whether data holds the original file of PermitFirstStart.
func IsFirstStartPermitted(data storage.FS) bool {
	return readSealedFile(data, firstStartFile, new(ResumePermit)) == nil
}

// MarkKeysUnused records that the keys of identity have just been generated, so that an empty vote log is complete.
func MarkKeysUnused(data storage.FS, identity protocol.Address) error {
	return writeSealedFile(data, unusedKeysFile, 0, &identity)
}

func (e *evidence) readResumePermit() {
	var permit ResumePermit
	err := readSealedFile(e.Data, resumePermitFile, &permit)
	if e.permit = nil; err == nil {
		e.permit = &permit
		e.revokePermits()
	} else if !errors.Is(err, fs.ErrNotExist) && !e.Engine.IsCaughtUp() {
		e.Loop.Logger().Warn(`cannot read the permit; check the height, and repeat "salvora validator resume" as the validator's user`, "error", err)
	}
}

// revokePermits revokes those below the head, which a restore in place would otherwise leave valid.
func (e *evidence) revokePermits() {
	height := e.Chain.GetHead().Height
	if e.hasFirstStartFile && height > 0 {
		e.hasFirstStartFile = !e.checkDisk(revokeSealedFile(e.Data, firstStartFile))
	}
	if e.permit != nil && e.permit.Height < height {
		e.permit = nil
		e.checkDisk(revokeSealedFile(e.Data, resumePermitFile))
	}
}

// getPermit returns nil unless the operator has permitted a resumption at the head.
func (e *evidence) getPermit() *ResumePermit {
	if e.permit != nil && e.permit.Height == e.Chain.GetHead().Height {
		return e.permit
	}
	return nil
}

// lacksChain is true at genesis, whose registry omits every validator that has joined.
func (e *evidence) lacksChain() bool {
	return e.Chain.GetHead().Height == 0 && !e.isFirstStartPermitted
}

// needsPermit is true in epoch 0 if the marker was lost too. Any founder can keep the data of that epoch.
func (e *evidence) needsPermit() bool {
	return e.Chain.GetHead().Epoch == 0 && e.marker.IsRecreated && !e.isFirstStartPermitted && e.getPermit() == nil
}
