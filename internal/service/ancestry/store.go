package ancestry

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strconv"
	"sync"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	// Directory holds one subdirectory for each tier.
	Directory     = "ancestry"
	segmentSuffix = ".pages"
	pageBytes     = merkle.PageSize * crypto.HashSize
)

// store holds closed pages. A segment is the file of the pages that have one parent, which names it. It holds a prefix
// of them. A store is safe for concurrent use.
type store struct {
	fs      storage.FS
	horizon protocol.RootHeight

	mutex         sync.Mutex
	pageCounts    map[merkle.PageID]int // By segment, once its size has been read.
	firstRetained int                   // The segments of tier 0 below it have been removed.
}

func newStore(filesystem storage.FS, horizon protocol.RootHeight) *store {
	return &store{fs: filesystem, horizon: horizon, pageCounts: make(map[merkle.PageID]int)}
}

func getTierDirectory(tier int) string { return path.Join(Directory, strconv.Itoa(tier)) }

func getSegmentName(segment merkle.PageID) string {
	return path.Join(getTierDirectory(segment.Tier-1), storage.FormatNumberedName(uint64(segment.Index), segmentSuffix))
}

// fillSegments appends each page that ancestors holds or that fetched proves, and removes the segments beyond the
// horizon. It returns the first missing page of each incomplete segment: parents first, and then newest first.
func (s *store) fillSegments(ancestors merkle.Accumulator, fetched *PageResponse) (missing []merkle.PageID, err error) {
	if fetched != nil && s.newReader(ancestors).verifyPage(fetched.ID, fetched.Hashes[:]) != nil {
		fetched = nil
	}
	findPage := func(id merkle.PageID) ([]protocol.Hash, bool) {
		if fetched != nil && fetched.ID == id {
			return fetched.Hashes[:], true
		}
		return ancestors.FindPage(id)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err = s.removeSegments(max(ancestors.CountClosedPages(0)-int(s.horizon/merkle.PageSize), 0) / merkle.PageSize)
	for tier := ancestors.CountTiers() - 1; tier >= 0; tier-- {
		closedCount := ancestors.CountClosedPages(tier)
		for index := closedCount / merkle.PageSize; index >= 0 && (tier > 0 || index >= s.firstRetained); index-- {
			segment := merkle.PageID{Tier: tier + 1, Index: index}
			for s.countPages(segment) < min(closedCount-index*merkle.PageSize, merkle.PageSize) {
				id := merkle.PageID{Tier: tier, Index: index*merkle.PageSize + s.countPages(segment)}
				page, isFound := findPage(id)
				if !isFound {
					missing = append(missing, id)
					break
				}
				if err := s.appendPage(id, page); err != nil {
					return nil, err
				}
			}
		}
	}
	return missing, err
}

func (s *store) removeSegments(firstRetained int) error {
	if firstRetained <= s.firstRetained {
		return nil
	}
	s.firstRetained = firstRetained
	indexes, err := storage.ListNumberedFiles(s.fs, getTierDirectory(0), segmentSuffix)
	for _, index := range indexes {
		if segment := (merkle.PageID{Tier: 1, Index: int(index)}); segment.Index < firstRetained {
			delete(s.pageCounts, segment)
			err = errors.Join(err, s.fs.Remove(getSegmentName(segment)))
		}
	}
	return err
}

// countPages counts an unreadable segment as empty.
func (s *store) countPages(segment merkle.PageID) int {
	count, isKnown := s.pageCounts[segment]
	if !isKnown {
		if file, err := s.fs.Open(getSegmentName(segment)); err == nil {
			size, _ := file.Size()
			count = int(size / pageBytes)
			_ = file.Close()
		}
		s.pageCounts[segment] = count
	}
	return count
}

// appendPage overwrites whatever follows the previous page: a torn or damaged one, and those after it.
func (s *store) appendPage(id merkle.PageID, page []protocol.Hash) (err error) {
	segment, offset := id.GetParent()
	openFile := s.fs.Open
	if offset == 0 {
		openFile = s.fs.Create
	}
	delete(s.pageCounts, segment)
	file, err := openFile(getSegmentName(segment))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := file.Truncate(int64(offset) * pageBytes); err != nil {
		return err
	}
	if err := binary.Write(file, binary.BigEndian, page); err != nil {
		return err
	}
	return errors.Join(file.Sync(), s.fs.SyncDirectory(getTierDirectory(id.Tier)))
}

// readStoredPage returns a page that is not verified.
func (s *store) readStoredPage(id merkle.PageID) ([]protocol.Hash, error) {
	segment, offset := id.GetParent()
	file, err := s.fs.Open(getSegmentName(segment))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, page := make([]byte, pageBytes), make([]protocol.Hash, merkle.PageSize)
	if _, err := file.ReadAt(data, int64(offset)*pageBytes); err != nil {
		return nil, err
	}
	for index := range page {
		page[index] = protocol.Hash(data[index*crypto.HashSize:])
	}
	return page, nil
}

// markMissing makes fillSegments replace id and the later pages of its segment.
func (s *store) markMissing(id merkle.PageID, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	segment, offset := id.GetParent()
	if errors.Is(cause, fs.ErrNotExist) {
		offset = 0
	}
	s.pageCounts[segment] = min(s.countPages(segment), offset)
}

// reader returns the verified pages of one tree. It reads each page once.
type reader struct {
	store     *store
	ancestors merkle.Accumulator
	pages     map[merkle.PageID][]protocol.Hash
}

func (s *store) newReader(ancestors merkle.Accumulator) *reader {
	return &reader{s, ancestors, make(map[merkle.PageID][]protocol.Hash)}
}

// readPage takes a page that is open or closed in r.ancestors.
func (r *reader) readPage(id merkle.PageID) ([]protocol.Hash, error) {
	if page, isFound := r.ancestors.FindPage(id); isFound {
		return page, nil
	}
	if page := r.pages[id]; page != nil {
		return page, nil
	}
	parent, _ := id.GetParent()
	if _, err := r.readPage(parent); err != nil {
		return nil, err
	}
	page, err := r.store.readStoredPage(id)
	if err == nil {
		err = r.verifyPage(id, page)
	}
	if err != nil {
		r.store.markMissing(id, err)
		return nil, fmt.Errorf("page %d of tier %d is missing or damaged", id.Index, id.Tier)
	}
	r.pages[id] = page
	return page, nil
}

func (r *reader) verifyPage(id merkle.PageID, page []protocol.Hash) error {
	parentID, offset := id.GetParent()
	parent, err := r.readPage(parentID)
	if err == nil && parent[offset] != merkle.ComputeTop(page) {
		err = storage.ErrCorrupt
	}
	return err
}

func (r *reader) proveAncestors(heights []protocol.RootHeight, rootHeight protocol.RootHeight) ([]*protocol.AncestorProof, error) {
	indexes := make([]int, len(heights))
	for position, height := range heights {
		indexes[position] = int(height)
	}
	paths, err := merkle.ProveLeaves(indexes, int(rootHeight), r.readPage)
	proofs := make([]*protocol.AncestorProof, len(paths))
	for position, path := range paths {
		page, _ := r.readPage(merkle.PageID{Index: path.Index / merkle.PageSize}) // ProveLeaves has read it.
		proofs[position] = &protocol.AncestorProof{Hash: page[path.Index%merkle.PageSize], Path: path}
	}
	return proofs, err
}
