package archive

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	// DirectoryName is the subdirectory of Config.FS that holds all files of the archive.
	DirectoryName    = "archive"
	segmentDirectory = DirectoryName + "/segments"
	// segmentNameFormat lists the fields of a segmentFile, so that a restart reads no file.
	segmentNameFormat = "%d-%d-%d-%d-%d-%d.segment"
)

type segmentFile struct {
	protocol.SegmentRange
	size      uint64
	isDamaged bool // The file is no longer served, and stays on disk until it expires.
}

func (f *segmentFile) getPath() string {
	return path.Join(segmentDirectory, fmt.Sprintf(segmentNameFormat, f.Shard, f.FirstHeight, f.LastHeight, f.FirstTime, f.LastTime, f.size))
}

// store keeps each segment in one immutable file. All I/O after openStore runs in the background.
type store struct {
	Config
	files     []*segmentFile // Oldest first.
	byteCount uint64
}

func openStore(config Config) (*store, error) {
	s := &store{Config: config}
	names, err := config.FS.List(segmentDirectory)
	for _, name := range names {
		f := new(segmentFile)
		_, err := fmt.Sscanf(name, segmentNameFormat, &f.Shard, &f.FirstHeight, &f.LastHeight, &f.FirstTime, &f.LastTime, &f.size)
		if err == nil && path.Base(f.getPath()) == name {
			s.files, s.byteCount = append(s.files, f), s.byteCount+f.size
		}
	}
	slices.SortStableFunc(s.files, func(a, b *segmentFile) int { return cmp.Compare(a.LastTime, b.LastTime) })
	return s, cmp.Or(err, storage.RemoveTemporaryFiles(config.FS, segmentDirectory))
}

// getHeight returns the highest stored height of shard, or 0.
func (s *store) getHeight(shard protocol.ShardID) (height protocol.Height) {
	for _, file := range s.files {
		if file.Shard == shard {
			height = max(height, file.LastHeight)
		}
	}
	return height
}

// writeSegments stores segments durably and in order, up to the first failure.
func (s *store) writeSegments(segments []*protocol.Segment, done func()) {
	var written []*segmentFile
	var err error
	s.Loop.RunBackground(func() {
		for _, segment := range segments {
			file := &segmentFile{SegmentRange: segment.GetRange()}
			codec.WithEncoding(segment.Code, func(data []byte) {
				file.size = uint64(len(data))
				err = storage.WriteFile(s.FS, file.getPath(), data)
			})
			if err != nil {
				return
			}
			written = append(written, file)
		}
	}, func() {
		if err != nil {
			s.Loop.Logger().Warn("could not archive a segment", "error", err)
		}
		for _, file := range written {
			s.files, s.byteCount = append(s.files, file), s.byteCount+file.size
		}
		done()
	})
}

// pruneSegments counts root time, because a wrong local clock must not delete history.
func (s *store) pruneSegments(rootTime protocol.Timestamp) {
	var removed []*segmentFile
	for len(s.files) > 0 && (s.byteCount > s.MaxBytes || isExpired(s.files[0].LastTime, rootTime)) {
		removed, s.byteCount, s.files = append(removed, s.files[0]), s.byteCount-s.files[0].size, s.files[1:]
	}
	if len(removed) == 0 {
		return
	}
	var err error
	s.Loop.RunBackground(func() {
		for _, file := range removed {
			err = cmp.Or(err, s.FS.Remove(file.getPath()))
		}
	}, func() {
		if err != nil {
			s.Loop.Logger().Warn("could not delete a segment", "error", err)
		}
	})
}

// findFile returns nil if no intact file answers query.
func (s *store) findFile(query protocol.SegmentQuery) *segmentFile {
	for _, file := range slices.Backward(s.files) {
		if query.MatchesRange(file.SegmentRange) && !file.isDamaged {
			return file
		}
	}
	return nil
}

// readFile calls done with the encoded segment, or with nil after a failure.
func (s *store) readFile(file *segmentFile, done func([]byte)) {
	name := file.getPath()
	var data []byte
	var err error
	s.Loop.RunBackground(func() { data, err = storage.ReadFile(s.FS, name) }, func() {
		if err != nil {
			s.Loop.Logger().Warn("could not read a segment", "file", name, "error", err)
			data, file.isDamaged = nil, errors.Is(err, storage.ErrCorrupt)
		}
		done(data)
	})
}
