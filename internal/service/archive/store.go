package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"sort"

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
	isDamaged bool // The file is no longer served, and stays on disk until it is replaced or expires.
}

func (f *segmentFile) getPath() string {
	return path.Join(segmentDirectory, fmt.Sprintf(segmentNameFormat, f.Shard, f.FirstHeight, f.LastHeight, f.FirstTime, f.LastTime, f.size))
}

// store keeps each segment in one immutable file. All I/O after openStore runs in the background.
type store struct {
	Config
	files     []*segmentFile // Oldest first.
	byteCount uint64
	// prunedHeights holds the highest deleted height of each shard.
	prunedHeights []protocol.Height
	// onChange follows each change to the intact files of a shard.
	onChange func(protocol.ShardID)
	// writes holds the write in progress, and then those that wait. Two of one segment would share a temporary file.
	writes []segmentWrite
}

type segmentWrite struct {
	segments []*protocol.Segment
	done     func()
}

// openStore applies Config.MaxBytes at once, because the validator's other stores need free space to recover.
func openStore(config Config, onChange func(protocol.ShardID)) (*store, error) {
	s := &store{Config: config, prunedHeights: make([]protocol.Height, config.Parameters.ShardCount), onChange: onChange}
	names, err := config.FS.List(segmentDirectory)
	for _, name := range names {
		f := new(segmentFile)
		_, err := fmt.Sscanf(name, segmentNameFormat, &f.Shard, &f.FirstHeight, &f.LastHeight, &f.FirstTime, &f.LastTime, &f.size)
		if err == nil && path.Base(f.getPath()) == name && int(f.Shard) < config.Parameters.ShardCount {
			s.files, s.byteCount = append(s.files, f), s.byteCount+f.size
		}
	}
	slices.SortStableFunc(s.files, func(a, b *segmentFile) int { return cmp.Compare(a.LastTime, b.LastTime) })
	return s, cmp.Or(err, storage.RemoveTemporaryFiles(config.FS, segmentDirectory), s.removeFiles(s.takeObsoleteFiles(0)))
}

// listArchivedHeights returns the heights of shard that need no write: those of the intact files, and those that are
// too old for Config.MaxBytes or for protocol.HistoryDuration.
func (s *store) listArchivedHeights(shard protocol.ShardID, retentionTime protocol.Timestamp) heightSet {
	ranges := []heightRange{{0, s.prunedHeights[shard]}}
	for _, file := range s.files {
		switch {
		case file.Shard != shard || file.isDamaged:
		case retentionTime.Sub(file.FirstTime) > protocol.HistoryDuration:
			ranges = append(ranges, heightRange{0, file.LastHeight})
		default:
			ranges = append(ranges, heightRange{file.FirstHeight, file.LastHeight})
		}
	}
	return newHeightSet(ranges)
}

// listStoredHeights returns the heights of shard in the intact files that start within protocol.HistoryDuration.
func (s *store) listStoredHeights(shard protocol.ShardID, retentionTime protocol.Timestamp) heightSet {
	var ranges []heightRange
	for _, file := range s.files {
		if file.Shard == shard && !file.isDamaged && retentionTime.Sub(file.FirstTime) <= protocol.HistoryDuration {
			ranges = append(ranges, heightRange{file.FirstHeight, file.LastHeight})
		}
	}
	return newHeightSet(ranges)
}

// writeSegments stores segments durably and in order, up to the first failure.
func (s *store) writeSegments(segments []*protocol.Segment, done func()) {
	if s.writes = append(s.writes, segmentWrite{segments, done}); len(s.writes) == 1 {
		s.startWrite(s.writes[0])
	}
}

func (s *store) startWrite(write segmentWrite) {
	var written []*segmentFile
	var err error
	s.Loop.RunBackground(func() {
		for _, segment := range write.segments {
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
			s.addFile(file)
		}
		if s.writes = slices.Delete(s.writes, 0, 1); len(s.writes) > 0 {
			s.startWrite(s.writes[0])
		}
		write.done()
	})
}

func (s *store) addFile(added *segmentFile) {
	if index := slices.IndexFunc(s.files, func(f *segmentFile) bool { return f.SegmentRange == added.SegmentRange && f.size == added.size }); index >= 0 {
		s.files[index] = added
	} else {
		index = sort.Search(len(s.files), func(index int) bool { return s.files[index].LastTime > added.LastTime })
		s.files, s.byteCount = slices.Insert(s.files, index, added), s.byteCount+added.size
	}
	s.onChange(added.Shard)
}

// takeObsoleteFiles removes from the index the files that have expired or exceed Config.MaxBytes.
func (s *store) takeObsoleteFiles(retentionTime protocol.Timestamp) (obsolete []*segmentFile) {
	for len(s.files) > 0 && (s.byteCount > s.MaxBytes || isExpired(s.files[0].LastTime, retentionTime)) {
		file := s.files[0]
		obsolete, s.byteCount, s.files = append(obsolete, file), s.byteCount-file.size, s.files[1:]
		s.prunedHeights[file.Shard] = max(s.prunedHeights[file.Shard], file.LastHeight)
	}
	return obsolete
}

func (s *store) removeFiles(files []*segmentFile) (err error) {
	for _, file := range files {
		err = cmp.Or(err, s.FS.Remove(file.getPath()))
	}
	return err
}

func (s *store) pruneSegments(retentionTime protocol.Timestamp) {
	obsolete := s.takeObsoleteFiles(retentionTime)
	if len(obsolete) == 0 {
		return
	}
	for shard := range protocol.ShardID(s.Parameters.ShardCount) {
		if slices.ContainsFunc(obsolete, func(file *segmentFile) bool { return file.Shard == shard }) {
			s.onChange(shard)
		}
	}
	var err error
	s.Loop.RunBackground(func() { err = s.removeFiles(obsolete) }, func() {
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

// readSegment is readFile for the result of findFile. After damage, it reads what has replaced file for query.
func (s *store) readSegment(file *segmentFile, query protocol.SegmentQuery, done func([]byte)) {
	s.readFile(file, func(data []byte) {
		if data == nil && file.isDamaged {
			if replacement := s.findFile(query); replacement != nil {
				s.readFile(replacement, done)
				return
			}
		}
		done(data)
	})
}

// readFile calls done with the encoded segment, or with nil after a failure. It first stores the intact blocks of a damaged file again.
func (s *store) readFile(file *segmentFile, done func([]byte)) {
	name := file.getPath()
	var data []byte
	var salvaged []*protocol.Segment
	var err error
	s.Loop.RunBackground(func() {
		if data, err = storage.ReadFile(s.FS, name); errors.Is(err, storage.ErrCorrupt) {
			salvaged = s.salvageSegments(file)
		}
	}, func() {
		if err == nil {
			done(data)
			return
		}
		s.Loop.Logger().Warn("could not read a segment", "file", name, "error", err)
		file.isDamaged = errors.Is(err, storage.ErrCorrupt) || errors.Is(err, fs.ErrNotExist)
		if s.onChange(file.Shard); len(salvaged) == 0 {
			done(nil)
		} else {
			s.writeSegments(salvaged, func() { done(nil) })
		}
	})
}
