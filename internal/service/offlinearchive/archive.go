// Package offlinearchive owns the archived blocks of a stopped network. They give outcomes, proofs and histories
// after a move to a new genesis.
//
// A genesis does not commit to these files, so the network id does not depend on whose archives an export has read.
// Each segment is verified from the first root committee and, since format 4, against the last root block. A missing or
// invalid one only leaves an answer unknown.
package offlinearchive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/parallel"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/ancestry"
	"github.com/salvora/salvora/protocol"
)

const (
	// DirectoryName is the directory beside a genesis file that has one archive for each predecessor.
	DirectoryName = "archives"

	// validatorDirectoryName is the archive in a validator's data directory. It has no transitions file.
	validatorDirectoryName = "archive"
	segmentDirectoryName   = "segments"
	transitionsFileName    = "transitions"
	segmentNameFormat      = "%d-%d-%d-%d-%d-%d.segment"
)

var errMissingTransitions = fmt.Errorf("restore the archive's file %q from another copy", transitionsFileName)

// Source names unverified copies of one network's archive.
type Source struct {
	// Directories are results of GetDirectory, or validators' data directories. They need not exist.
	Directories []string
	// AncestryHead is an encoded ancestry.Head, or nil.
	AncestryHead []byte
	// Transitions are encoded, from epoch 0. A longer list in one of Directories replaces them.
	Transitions [][]byte
	// Prices gives the cost of the events of formats 2 and 3, whose blocks do not state it.
	Prices legacy.Prices
}

// GetDirectory returns the archive of network in parent, which is a DirectoryName or a copy of one.
func GetDirectory(parent string, network protocol.NetworkID) string {
	return filepath.Join(parent, network.String())
}

// GetPublishedDirectory returns the archive of network beside the genesis file in genesisDirectory.
func GetPublishedDirectory(genesisDirectory string, network protocol.NetworkID) string {
	return GetDirectory(filepath.Join(genesisDirectory, DirectoryName), network)
}

// GetValidatorDirectory returns the archive in dataDirectory.
func GetValidatorDirectory(dataDirectory string) string {
	return filepath.Join(dataDirectory, validatorDirectoryName)
}

// segmentFile is a file whose name claims a range.
type segmentFile struct {
	protocol.SegmentRange
	path string
}

// Archive reads the union of a Source. It is safe for concurrent use.
type Archive struct {
	predecessor *protocol.Predecessor
	format      format
	files       [][]segmentFile // By shard, ordered by their heights.
	transitions [][]byte
	chain       *ancestry.Chain // Nil before format 4.

	committeeMutex sync.Mutex
	committees     []*protocol.Committee // Verified, by epoch.
}

// Open lists the files of source. It does not use the outcome fields of predecessor.
func Open(predecessor *protocol.Predecessor, source Source) (*Archive, error) {
	a := &Archive{predecessor: predecessor, transitions: slices.Clip(source.Transitions), committees: []*protocol.Committee{&predecessor.FirstRoot}}
	if a.format = (currentFormat{}); predecessor.Version <= legacy.Format3 {
		a.format = legacy.ArchiveFormat{Prices: source.Prices}
	}
	a.chain = OpenChain(predecessor, source)
	for _, directory := range source.Directories {
		if err := cmp.Or(a.addSegmentFiles(filepath.Join(directory, segmentDirectoryName)), a.addValidatorFiles(directory),
			a.addTransitions(filepath.Join(directory, transitionsFileName))); err != nil {
			return nil, fmt.Errorf("read the archive %s: %w", directory, err)
		}
	}
	a.sortFiles()
	return a, nil
}

func (a *Archive) addValidatorFiles(dataDirectory string) error {
	return a.addSegmentFiles(filepath.Join(GetValidatorDirectory(dataDirectory), segmentDirectoryName))
}

func (a *Archive) sortFiles() {
	for _, files := range a.files {
		slices.SortStableFunc(files, func(x, y segmentFile) int {
			return cmp.Or(cmp.Compare(x.FirstHeight, y.FirstHeight), cmp.Compare(y.LastHeight, x.LastHeight))
		})
	}
}

// OpenChain returns the root chain that ends with the last block of predecessor. It returns nil before format 4, whose
// root headers are the first that commit to their ancestors.
func OpenChain(predecessor *protocol.Predecessor, source Source) *ancestry.Chain {
	if predecessor.Version <= legacy.Format3 {
		return nil
	}
	return ancestry.OpenChain(predecessor.RootHeight, predecessor.RootHash, source.AncestryHead, source.Directories)
}

func (a *Archive) addSegmentFiles(directory string) error {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		f, size := segmentFile{path: filepath.Join(directory, entry.Name())}, 0
		_, scanErr := fmt.Sscanf(entry.Name(), segmentNameFormat, &f.Shard, &f.FirstHeight, &f.LastHeight, &f.FirstTime, &f.LastTime, &size)
		if scanErr == nil && f.Shard < protocol.MaxShards && filepath.Ext(f.path) != storage.TemporarySuffix {
			a.files = append(a.files, make([][]segmentFile, max(int(f.Shard)+1-len(a.files), 0))...)
			a.files[f.Shard] = append(a.files[f.Shard], f)
		}
	}
	return err
}

// addTransitions reads the file at path up to its first damage. Another source may have the rest.
func (a *Archive) addTransitions(path string) error {
	file, err := storage.OpenChunkFile(storage.NewReadOnlyDirectory(""), path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, storage.ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	for index := len(a.transitions); index < file.Count(); index++ {
		data, err := file.Read(index)
		if errors.Is(err, storage.ErrCorrupt) {
			break
		} else if err != nil {
			return err
		}
		a.transitions = append(a.transitions, data)
	}
	return nil
}

// GetCommittee returns the root committee of epoch. It verifies each transition once.
func (a *Archive) GetCommittee(epoch protocol.Epoch) (*protocol.Committee, error) {
	a.committeeMutex.Lock()
	defer a.committeeMutex.Unlock()
	if epoch > protocol.Epoch(len(a.transitions)) {
		return nil, fmt.Errorf("the transitions end before epoch %d: %w", epoch, errMissingTransitions)
	}
	for index := len(a.committees) - 1; protocol.Epoch(index) < epoch; index++ {
		next, err := a.format.VerifyTransition(a.transitions[index], a.predecessor.Network, protocol.Epoch(index), a.committees[index])
		if err != nil {
			return nil, fmt.Errorf("transition %d: %w", index, err)
		}
		a.committees = append(a.committees, next)
	}
	return a.committees[epoch], nil
}

// readSegment returns the verified segment in file, and its encoding. With errMissingTransitions or
// ancestry.ErrUnknownChain, it returns the encoding of a segment that a restored file may verify.
func (a *Archive) readSegment(file segmentFile) (*export.Segment, []byte, error) {
	var segment *export.Segment
	data, err := storage.ReadFile(storage.NewReadOnlyDirectory(""), file.path)
	if err == nil {
		segment, err = a.format.DecodeSegment(data)
	}
	if err == nil {
		err = a.verifySegment(segment, file.SegmentRange)
	}
	if err != nil {
		return nil, data, fmt.Errorf("%s: %w", file.path, err)
	}
	return segment, data, nil
}

func (a *Archive) verifySegment(segment *export.Segment, expected protocol.SegmentRange) error {
	if segment.Range != expected {
		return fmt.Errorf("%w: the segment has the range %v, expected %v", protocol.ErrInvalidProof, segment.Range, expected)
	}
	// The new genesis has no effect of a later block, so that block must prove no payment.
	if height := segment.RootHeight; height > a.predecessor.RootHeight {
		return fmt.Errorf("%w: root height %d is after the network's last one, %d", protocol.ErrInvalidProof, height, a.predecessor.RootHeight)
	}
	if hash := segment.UncertifiedRootHash; hash != nil {
		if *hash != a.predecessor.RootHash {
			return fmt.Errorf("%w: root block %s has no certificate, and is not the network's last one", protocol.ErrInvalidProof, *hash)
		}
		return nil
	}
	committee, err := a.GetCommittee(segment.Epoch)
	if err != nil {
		return err
	}
	if err := segment.VerifyFinality(a.predecessor.Network, committee); err != nil || a.chain == nil {
		return err
	}
	return a.chain.CheckRootBlock(protocol.RootReference{Height: segment.RootHeight, ID: segment.RootID})
}

// visitShard passes to visit one valid copy of each block of shard, and skips the ranges for which isKnown is true.
// The segment is nil if the transitions or the ancestry that would verify it are missing.
func (a *Archive) visitShard(ctx context.Context, shard int, isKnown func(protocol.SegmentRange) bool, visit func(segmentFile, *export.Segment, []byte) error) error {
	var lastHeight protocol.Height
	for _, file := range a.files[shard] {
		if file.LastHeight <= lastHeight || isKnown(file.SegmentRange) {
			continue
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		segment, data, err := a.readSegment(file)
		if errors.Is(err, fs.ErrPermission) {
			return err
		} else if err != nil && !errors.Is(err, errMissingTransitions) && !errors.Is(err, ancestry.ErrUnknownChain) { // Another holder's copy follows, or else readers report the gap.
			continue
		}
		if err := visit(file, segment, data); err != nil {
			return err
		}
		lastHeight = file.LastHeight
	}
	return nil
}

// VisitBlocks passes the verified blocks to visit, some of them twice. It skips a segment if isKnown is true for its range.
func (a *Archive) VisitBlocks(ctx context.Context, isKnown func(protocol.SegmentRange) bool, visit func(*export.Block)) error {
	for shard := range a.files {
		err := a.visitShard(ctx, shard, isKnown, func(_ segmentFile, segment *export.Segment, _ []byte) error {
			if segment != nil {
				for _, block := range segment.Blocks {
					visit(block)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// WriteCopy durably stores the ancestry, the transitions and one verified copy of each block in GetDirectory of parent, and
// returns the verified ranges. It writes no transitions if there is no segment. It keeps the segments that a restored file can verify.
// buildMissingSegments may be nil.
func (a *Archive) WriteCopy(ctx context.Context, parent string, buildMissingSegments export.SegmentBuilder) ([]export.BlockRange, error) {
	directory := GetDirectory(parent, a.predecessor.Network)
	if a.chain != nil {
		if err := a.chain.WriteCopy(directory); err != nil {
			return nil, err
		}
	}
	output, shardRanges := storage.NewUnlockedDirectory(directory), make([][]export.BlockRange, len(a.files))
	err := parallel.Run(ctx, len(a.files), func(shard int) error {
		return a.visitShard(ctx, shard, func(protocol.SegmentRange) bool { return false }, func(file segmentFile, segment *export.Segment, data []byte) error {
			if segment != nil {
				shardRanges[shard] = append(shardRanges[shard], getBlockRange(segment))
			}
			return storage.WriteFile(output, segmentDirectoryName+"/"+filepath.Base(file.path), data)
		})
	})
	ranges := slices.Concat(shardRanges...)
	if err == nil && buildMissingSegments != nil {
		ranges, err = a.writeMissingSegments(ctx, output, ranges, buildMissingSegments)
	}
	if err != nil || len(a.files)+len(ranges) == 0 {
		return nil, err
	}
	return ranges, storage.WriteChunkFile(output, transitionsFileName, len(a.transitions), func(index int) []byte { return a.transitions[index] })
}

// writeMissingSegments stores the results of buildSegments that verify, and appends their ranges to archived.
func (a *Archive) writeMissingSegments(ctx context.Context, output storage.FS, archived []export.BlockRange, buildSegments export.SegmentBuilder) ([]export.BlockRange, error) {
	segments, err := buildSegments(ctx, archived)
	if err != nil {
		return nil, err
	}
	for _, built := range segments {
		data, r := codec.Encode(built), built.GetRange()
		segment, err := a.format.DecodeSegment(data)
		if err != nil || a.verifySegment(segment, r) != nil { // The caller sees which blocks are missing.
			continue
		}
		name := fmt.Sprintf(segmentNameFormat, r.Shard, r.FirstHeight, r.LastHeight, r.FirstTime, r.LastTime, len(data))
		if err := storage.WriteFile(output, segmentDirectoryName+"/"+name, data); err != nil {
			return nil, err
		}
		archived = append(archived, getBlockRange(segment))
	}
	return archived, nil
}

func getBlockRange(segment *export.Segment) export.BlockRange {
	r := segment.Range
	return export.BlockRange{Shard: r.Shard, FirstHeight: r.FirstHeight, LastHeight: r.LastHeight, MinTime: r.FirstTime, MaxTime: r.LastTime}
}

// ListClaimedRanges returns the ranges in the names of the segments, which it does not verify.
func (a *Archive) ListClaimedRanges() (ranges []export.BlockRange) {
	for _, file := range slices.Concat(a.files...) {
		ranges = append(ranges, export.BlockRange{Shard: file.Shard, FirstHeight: file.FirstHeight, LastHeight: file.LastHeight})
	}
	return ranges
}
