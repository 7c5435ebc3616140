package legacy

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// rootStore is the union of what some validators hold of the root chain.
type rootStore struct {
	genesis        *Genesis
	light          *lightClient
	transitions    [][]byte                                     // Those that light has applied, encoded.
	keys           map[protocol.ValidatorID]crypto.BLSPublicKey // Of the genesis and of transitions.
	blocks         map[protocol.Hash]*rootBlock
	states         map[protocol.Hash][]byte // Encoded states, by their own hash.
	certificates   map[certificate]string   // Unverified, each with a directory that holds it.
	directory      string                   // The one that is being read.
	directoryIndex int
	finalRoots     export.FinalRoots
	decoder        deltaDecoder // Of the log that is being read.
	readErr        error        // As in shardStore.
}

func newRootStore(genesis *Genesis) *rootStore {
	keys := map[protocol.ValidatorID]crypto.BLSPublicKey{}
	for id, info := range slices.Concat(genesis.Validators, genesis.Membership.Released, genesis.Membership.Banned) {
		keys[protocol.ValidatorID(id)] = info.VotingKey
	}
	return &rootStore{
		genesis: genesis, keys: keys, light: newLightClient(genesis.Network, 0, genesis.DrawFirstRoot()),
		blocks: map[protocol.Hash]*rootBlock{}, states: map[protocol.Hash][]byte{}, certificates: map[certificate]string{},
	}
}

// readRootState returns the state after the notarized root block of the highest view. A validator announced a
// final block before it stored it, so only the vote logs are sure to hold every acknowledged block. Each
// notarized block extends all final blocks of earlier views, and holds only headers that a shard quorum stored.
func readRootState(genesis *Genesis, dataDirectories []string) (*rootState, error) {
	s := newRootStore(genesis)
	for index, directory := range dataDirectories {
		filesystem := storage.NewReadOnlyDirectory(directory)
		s.directory, s.directoryIndex = directory, index
		err := cmp.Or(storage.ScanLog(filesystem, "root/transitions", s.addTransition), s.addCheckpoints(directory, "checkpoint"), s.addCheckpoints(directory, "snapshot"))
		tailErr := errors.Join(s.scanBlocks(filesystem, "root/blocks", s.addFinalBlock), s.scanBlocks(filesystem, "simplex", s.addVoteRecord))
		if tailErr != nil { // A scan skips a torn record, so this one was written whole.
			return nil, fmt.Errorf("%s: %w; %w", directory, tailErr, export.ErrUnreadableTail)
		}
		if err != nil {
			s.readErr = cmp.Or(s.readErr, fmt.Errorf("%s: %w", directory, err))
		}
	}
	if err := s.finalRoots.CheckOrder(dataDirectories); err != nil {
		return nil, err
	}
	result, err := s.replayChain()
	if err != nil || result.last.height == 0 {
		return result, errors.Join(err, s.readErr)
	}
	return result, nil
}

func (s *rootStore) scanBlocks(filesystem storage.FS, name string, addRecord func(uint64, []byte) error) error {
	s.decoder = deltaDecoder{}
	return storage.ScanLog(filesystem, name, addRecord)
}

// readCompressedBlock reads a block that is compressed against the earlier ones of its log.
func (s *rootStore) readCompressedBlock(r *reader, read func(*reader) *rootBlock) (block *rootBlock) {
	if data, isDecoded := s.decoder.decodeRecord(r.readBytes()); isDecoded && r.err == nil {
		block, r.err = decodeAll(r.format, slices.Clone(data), read)
	}
	return block
}

func (s *rootStore) addFinalBlock(_ uint64, data []byte) error {
	_, err := decodeVersioned(s.genesis.Version, data, func(r *reader) *rootBlock {
		if r.format == Format1 {
			return s.readFinalBlock(r)
		}
		return s.readCompressedBlock(r, s.readFinalBlock)
	})
	return err
}

func (s *rootStore) addTransition(epoch uint64, data []byte) error {
	if epoch != s.light.epoch {
		return nil
	}
	// The record omits the keys that the genesis lists. Format 3 also omits those of earlier records, and names each key's member.
	var owners []protocol.ValidatorID
	stored, err := decodeVersioned(s.genesis.Version, data, func(r *reader) transition {
		return readTransitionFields(r, func(r *reader) crypto.BLSPublicKey {
			if r.format >= Format3 {
				owners = append(owners, readValidatorID(r))
			}
			return readVotingKey(r)
		})
	})
	if err != nil {
		return err
	}
	if s.genesis.Version < Format3 {
		owners = slices.DeleteFunc(slices.Clone(stored.next.Members), func(id protocol.ValidatorID) bool { return int(id) < len(s.genesis.Validators) })
	}
	listedKeys := stored.next.Keys
	stored.next.Keys, s.certificates[stored.certificate] = nil, s.directory
	for _, id := range stored.next.Members {
		key := s.keys[id]
		if index := slices.Index(owners, id); index >= 0 && index < len(listedKeys) {
			key = listedKeys[index]
		}
		stored.next.Keys = append(stored.next.Keys, key)
	}
	if err = s.light.applyTransition(stored); s.light.epoch > epoch {
		s.transitions = append(s.transitions, slices.Concat(stored.proofEncoding, encodeCommittee(stored.next)))
		for seat, id := range stored.next.Members {
			s.keys[id] = stored.next.Keys[seat]
		}
	}
	return err
}

func (s *rootStore) readBlock(r *reader, header rootHeader) *rootBlock {
	block := readRootBody(r, header)
	if r.err == nil {
		s.blocks[header.hash] = block
	}
	return block
}

func (s *rootStore) readFinalBlock(r *reader) *rootBlock {
	proof := readRootProof(r)
	s.certificates[proof.certificate] = s.directory
	block := s.readBlock(r, proof.header)
	if r.err == nil {
		s.finalRoots.AddBlock(s.directoryIndex, protocol.RootReference{
			Height: protocol.RootHeight(block.height), Timestamp: protocol.Timestamp(block.timestamp), ID: protocol.NewRootID(block.hash),
		})
	}
	return block
}

func (s *rootStore) addCheckpoints(directory, name string) error {
	file, err := openChunkFile(filepath.Join(directory, "root", name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	for index := range file.Count() {
		data, readErr := file.Read(index)
		encoded, decodeErr := decodeVersioned(s.genesis.Version, data, func(r *reader) []byte {
			s.readFinalBlock(r)
			return r.readBytes()
		})
		s.states[crypto.Sum(crypto.DomainRootState, encoded)], err = encoded, cmp.Or(err, readErr, decodeErr)
	}
	return err
}

func (s *rootStore) addVoteRecord(key uint64, data []byte) error {
	const viewBits = 32
	readVote := func(r *reader) certificate {
		vote := certificate{epoch: key >> viewBits, kind: r.readUint(), view: r.readUint()}
		if vote.kind != voteNullify {
			vote.blockHash = r.readHash()
		}
		return vote
	}
	_, err := decodeAll(s.genesis.Version, data, func(r *reader) []*rootBlock {
		r.readVersion(uint64(min(r.format, Format2)))
		readList(r, readVote)
		for range r.readElements() {
			vote := readVote(r)
			if vote.readSignature(r); vote.kind == voteNotarize || vote.kind == voteFinalize {
				s.certificates[vote] = s.directory
			}
		}
		readProposal := func(r *reader) *rootBlock { return s.readBlock(r, readRootHeader(r)) }
		if r.format == Format1 {
			return readList(r, readProposal)
		}
		return []*rootBlock{s.readCompressedBlock(r, readProposal)}
	})
	return err
}

func (s *rootStore) replayChain() (*rootState, error) {
	if len(s.certificates) == 0 {
		return newRootState(s.genesis), nil
	}
	highest := slices.MaxFunc(slices.Collect(maps.Keys(s.certificates)), func(a, b certificate) int {
		return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.view, b.view))
	})
	// Falling back to a lower certificate could drop acknowledged transfers.
	if err := s.light.verifyCertificate(highest); err != nil {
		return nil, fmt.Errorf("%s: %w; omit that directory if it is forged, or else let the old release run for a few seconds", s.certificates[highest], err)
	}
	return s.replayTo(highest.blockHash)
}

// replayTo starts from the newest stored state that an ancestor commits to, or else from the genesis.
func (s *rootStore) replayTo(hash protocol.Hash) (result *rootState, err error) {
	var descendants []*rootBlock
	for result == nil {
		block := s.blocks[hash]
		switch {
		case block == nil:
			return nil, fmt.Errorf("no data directory holds root block %s", hash)
		case block.kind != kindFiller && s.states[block.stateHash] != nil:
			result, err = decodeAll(s.genesis.Version, s.states[block.stateHash], func(r *reader) *rootState { return readOpeningState(r, s.genesis) })
			result.last = block.rootHeader
		case block.kind != kindFiller:
			if descendants = append(descendants, block); block.height == 1 {
				result = newRootState(s.genesis)
			}
		}
		hash = block.parent
	}
	for _, block := range slices.Backward(descendants) {
		if err == nil {
			err = result.applyBlock(s.genesis.Version, block)
		}
	}
	return result, err
}
