package statesync

import (
	"errors"
	"fmt"
	"path"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	partialFileName = "download.partial"
	// maxQueuedOperations is the backlog of a partialFile at which its download stops requesting chunks.
	maxQueuedOperations = 64
)

// partialFile holds the verified chunks of a shard's unfinished download, so that a restart resumes it.
// The complete file becomes the snapshot, without encoding the state again. Its methods queue
// operations, which run in order off the loop.
type partialFile struct {
	store  *store
	file   *storage.ChunkFile // used only by operations
	queue  []fileOperation
	exists bool // once the queue is empty
	// recovered is the unverified header of the file that an earlier process has left, until a download starts.
	recovered *protocol.ShardHeader
	isBusy    bool
}

type fileOperation struct {
	work   func() error
	finish func() // optional; runs on the loop
}

func (p *partialFile) getName() string { return path.Join(p.store.directory, partialFileName) }

// recoverHeader reads the manifest of the file that an earlier process has left. A damaged file has none.
func (p *partialFile) recoverHeader() (err error) {
	p.exists = true
	if p.file, err = storage.ResumeChunkFile(p.store.fs, p.getName()); err == nil {
		var header *protocol.ShardHeader
		if header, err = readManifest(p.file); err == nil {
			p.recovered = header
		}
	}
	if isDamage(err) {
		err = nil
	}
	return errors.Join(err, p.closeFile())
}

// findResumable returns the checkpoint of record that the recovered file holds part of, or nil.
func (p *partialFile) findResumable(record *rootchain.ShardRecord) *protocol.ShardHeader {
	for _, checkpoint := range record.Checkpoints {
		if p.recovered != nil && p.recovered.Height == checkpoint.Height && p.recovered.Hash() == checkpoint.Hash() {
			return checkpoint
		}
	}
	return nil
}

// isAheadOf reports whether the recovered file is of a later block than root, which a power loss has set back.
func (p *partialFile) isAheadOf(root *rootchain.State) bool {
	return p.recovered != nil && p.recovered.Height > root.GetHead(p.store.shard).Height && p.recovered.Epoch >= root.Epoch
}

// openCheckpoint passes finish an importer with the chunks of checkpoint that an earlier download has left, or that
// a quarantined snapshot holds. It discards any other contents.
func (p *partialFile) openCheckpoint(config *ledger.Config, checkpoint *protocol.ShardHeader, finish func(*ledger.Importer)) {
	var importer *ledger.Importer
	p.exists, p.recovered = true, nil
	p.queueOperation(func() (err error) {
		if importer, err = p.openFile(config, checkpoint); err != nil {
			return err
		}
		err = salvageChunks(p.store.fs, p.store.getQuarantinedName(checkpoint.Height), checkpoint, importer, p.writeChunk)
		if isDamage(err) {
			return nil
		}
		return err
	}, func() { finish(importer) })
}

func (p *partialFile) openFile(config *ledger.Config, checkpoint *protocol.ShardHeader) (importer *ledger.Importer, err error) {
	if err := p.closeFile(); err != nil {
		return nil, err
	}
	if importer, err = p.resumeImport(config, checkpoint); !isDamage(err) {
		return importer, err
	}
	if err := p.closeFile(); err != nil {
		return nil, err
	}
	p.file, err = createSnapshotFile(p.store.fs, p.getName(), checkpoint)
	return ledger.NewImporter(config, checkpoint), err
}

func (p *partialFile) resumeImport(config *ledger.Config, checkpoint *protocol.ShardHeader) (_ *ledger.Importer, err error) {
	if p.file, err = storage.ResumeChunkFile(p.store.fs, p.getName()); err != nil {
		return nil, err
	}
	header, err := readManifest(p.file)
	if err != nil {
		return nil, err
	}
	if header.Hash() != checkpoint.Hash() {
		return nil, fmt.Errorf("%w: download is of height %d, expected %d", storage.ErrCorrupt, header.Height, checkpoint.Height)
	}
	return importChunks(p.file, config, checkpoint)
}

func (p *partialFile) appendChunk(index int, data []byte) {
	p.queueOperation(func() error { return p.writeChunk(index, data) }, nil)
}

func (p *partialFile) writeChunk(index int, data []byte) error {
	return p.file.Append(firstStateChunk+index, data)
}

// commitSnapshot adds the complete file to the store as the snapshot of checkpoint.
func (p *partialFile) commitSnapshot(checkpoint *protocol.ShardHeader) {
	committed := &snapshot{header: checkpoint}
	p.exists = false
	p.queueOperation(func() error {
		committed.file, p.file = p.file, nil
		return committed.file.Commit(p.store.getSnapshotName(checkpoint.Height))
	}, func() { p.store.addDownloadedSnapshot(committed) })
}

func (p *partialFile) removeFile() {
	if p.exists {
		p.exists, p.recovered = false, nil
		p.queueOperation(func() error { return errors.Join(p.closeFile(), p.store.fs.Remove(p.getName())) }, nil)
	}
}

func (p *partialFile) closeFile() (err error) {
	if p.file != nil {
		err, p.file = p.file.Close(), nil
	}
	return err
}

func (p *partialFile) queueOperation(work func() error, finish func()) {
	p.queue = append(p.queue, fileOperation{work, finish})
	p.runOperations()
}

func (p *partialFile) runOperations() {
	if p.isBusy || len(p.queue) == 0 {
		return
	}
	batch := p.queue
	p.queue, p.isBusy = nil, true
	var err error
	p.store.loop.RunBackground(func() {
		for index := 0; err == nil && index < len(batch); index++ {
			err = batch[index].work()
		}
	}, func() {
		for _, operation := range batch {
			if p.store.checkWrite(err) && operation.finish != nil {
				operation.finish()
			}
		}
		if !p.store.hasFailed {
			p.isBusy = false
			p.runOperations()
		}
	})
}
