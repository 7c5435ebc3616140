package rootnode

import (
	"fmt"
	"slices"
	"sync"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// transitionRecord is an EpochTransition without the voting keys that genesis or an earlier record lists, which
// are over 95% of its size, and without the hash of its committee.
type transitionRecord struct {
	Proof   protocol.RootProof
	Members []protocol.ValidatorID
	NewKeys []memberKey // In seat order.
}

// Code implements codec.Value.
func (r *transitionRecord) Code(c *codec.Codec) {
	r.Proof.Header.Network.Code(c)
	r.Proof.CodeCompact(c)
	codec.UintList(c, &r.Members, protocol.MaxCommitteeSize)
	codec.List(c, &r.NewKeys, protocol.MaxCommitteeSize)
}

// transitionLog holds the transitions of epochs 0, 1, 2 and so on without a gap, all of one chain, and is never pruned.
// It is ahead of the state during a checkpoint sync, and behind it after damage to its files.
// Only readRange may be called from outside the root loop.
type transitionLog struct {
	last *protocol.EpochTransition // nil while the log is empty.

	mutex     sync.Mutex // Guards log, and writes to keys and locations.
	keys      *keyHistory
	log       *storage.Log
	locations []storage.Location // By epoch.
}

func openTransitionLog(fs storage.FS, genesis *rootchain.State) (*transitionLog, error) {
	log, err := storage.OpenLog(fs, transitionDirectory)
	if err != nil {
		return nil, err
	}
	t := &transitionLog{keys: newKeyHistory(genesis), log: log}
	hasGap := false
	err = log.Replay(func(epoch uint64, location storage.Location, data []byte) error {
		hasGap = hasGap || protocol.Epoch(epoch) != t.getCount()
		t.locations = append(t.locations, location)
		var record transitionRecord
		if err := codec.Decode(data, diskRecord{&record}); err != nil {
			return fmt.Errorf("decode the transition of epoch %d: %w", epoch, err)
		}
		t.keys.addKeys(protocol.Epoch(epoch), record.NewKeys)
		return nil
	})
	if err == nil && hasGap { // A segment is missing. Peers supply the log again.
		t.keys, t.locations, err = newKeyHistory(genesis), nil, log.Quarantine()
	}
	if err != nil || len(t.locations) == 0 {
		return t, err
	}
	if t.last, err = t.readTransition(t.getCount() - 1); err != nil {
		return nil, err
	}
	return t, checkNetwork(&t.last.Proof, genesis.Network)
}

// getCount returns the first epoch whose transition is missing.
func (t *transitionLog) getCount() protocol.Epoch { return protocol.Epoch(len(t.locations)) }

// getNextCommittee returns the root committee of epoch getCount.
func (t *transitionLog) getNextCommittee() *protocol.Committee {
	if t.last == nil {
		return t.keys.genesis.Assignment.Root
	}
	return &t.last.Next
}

// getNextOpening returns the RootHeader.Opening of epoch getCount.
func (t *transitionLog) getNextOpening() protocol.Hash {
	if t.last == nil {
		return protocol.Hash{}
	}
	return t.last.Proof.Header.Hash()
}

// findEpoch returns the RootHeader.Opening and the root committee of epoch. The committee is nil if the log cannot supply it.
func (t *transitionLog) findEpoch(epoch protocol.Epoch) (opening protocol.Hash, committee *protocol.Committee) {
	if epoch == 0 {
		return opening, t.keys.genesis.Assignment.Root
	}
	if transition := t.findTransition(epoch - 1); transition != nil {
		return transition.Proof.Header.Hash(), &transition.Next
	}
	return opening, nil
}

// truncateLog keeps the transitions before epoch. It rewrites them, so after a crash peers may have to supply them again.
func (t *transitionLog) truncateLog(epoch protocol.Epoch) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var records [][]byte
	for _, location := range t.locations[:epoch] {
		data, err := t.log.Read(location)
		if err != nil {
			break // Peers supply the rest.
		}
		records = append(records, data)
	}
	t.keys, t.locations, t.last = newKeyHistory(t.keys.genesis), nil, nil
	if err := t.log.Reset(); err != nil {
		return err
	}
	for _, data := range records {
		transition, err := decodeTransition(data, t.keys)
		if err == nil {
			err = t.writeTransition(transition)
		}
		if err != nil {
			return err
		}
	}
	return t.log.Sync()
}

// appendTransition stores a verified transition without fsync. It ignores any but the next epoch's.
func (t *transitionLog) appendTransition(transition *protocol.EpochTransition) error {
	if transition.Proof.Header.Epoch != t.getCount() {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.writeTransition(transition)
}

// writeTransition requires mutex.
func (t *transitionLog) writeTransition(transition *protocol.EpochTransition) error {
	epoch := transition.Proof.Header.Epoch
	record := transitionRecord{Proof: transition.Proof, Members: transition.Next.Members, NewKeys: t.keys.listNewKeys(transition)}
	location, err := t.log.Append(uint64(epoch), codec.Encode(diskRecord{&record}))
	if err != nil {
		return fmt.Errorf("append the transition of epoch %d: %w", epoch, err)
	}
	t.keys.addKeys(epoch, record.NewKeys)
	t.locations, t.last = append(t.locations, location), transition
	return nil
}

// syncLog makes the log durable. If it has every transition before epoch, it replaces the files that were quarantined.
func (t *transitionLog) syncLog(epoch protocol.Epoch) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.log.Sync(); err != nil || t.getCount() < epoch {
		return err
	}
	return t.log.RemoveDamaged()
}

// readRange returns up to limit consecutive transitions. With an error it returns those before it.
func (t *transitionLog) readRange(from protocol.Epoch, limit int) (transitions []*protocol.EpochTransition, err error) {
	for epoch := from; len(transitions) < limit; epoch++ {
		transition, err := t.readTransition(epoch)
		if transition == nil {
			return transitions, err
		}
		transitions = append(transitions, transition)
	}
	return transitions, nil
}

// readTransition returns nil for an epoch beyond the log.
func (t *transitionLog) readTransition(epoch protocol.Epoch) (*protocol.EpochTransition, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if epoch >= t.getCount() {
		return nil, nil
	}
	data, err := t.log.Read(t.locations[epoch])
	if err != nil {
		return nil, fmt.Errorf("read the transition of epoch %d: %w", epoch, err)
	}
	return decodeTransition(data, t.keys)
}

// findTransition is readTransition for the root loop, and reads no file for the last epoch. It returns nil after an error too.
func (t *transitionLog) findTransition(epoch protocol.Epoch) *protocol.EpochTransition {
	if t.last != nil && epoch == t.last.Proof.Header.Epoch {
		return t.last
	}
	transition, _ := t.readTransition(epoch)
	return transition
}

// readProof returns the proof of findTransition, or nil.
func (t *transitionLog) readProof(epoch protocol.Epoch) *protocol.RootProof {
	if transition := t.findTransition(epoch); transition != nil {
		return &transition.Proof
	}
	return nil
}

func decodeTransition(data []byte, history *keyHistory) (*protocol.EpochTransition, error) {
	var record transitionRecord
	if err := codec.Decode(data, diskRecord{&record}); err != nil {
		return nil, fmt.Errorf("decode an epoch transition: %w", err)
	}
	epoch, keys := record.Proof.Header.Epoch, make([]crypto.BLSPublicKey, len(record.Members))
	for seat, id := range record.Members {
		switch key, isKnown := history.findKey(id, epoch); {
		case len(record.NewKeys) > 0 && record.NewKeys[0].ID == id:
			keys[seat], record.NewKeys = record.NewKeys[0].Key, record.NewKeys[1:]
		case isKnown:
			keys[seat] = key
		default:
			return nil, fmt.Errorf("the transition of epoch %d lacks the key of validator %d", epoch, id)
		}
	}
	next := protocol.Committee{Members: record.Members, Keys: keys}
	record.Proof.Header.NextCommittee = next.Hash()
	return &protocol.EpochTransition{Proof: record.Proof, Next: next}, nil
}

// memberKey is the voting key of a validator.
type memberKey struct {
	ID  protocol.ValidatorID
	Key crypto.BLSPublicKey
}

// Code implements codec.Value.
func (k *memberKey) Code(c *codec.Codec) {
	codec.Uint(c, &k.ID)
	k.Key.Code(c)
}

// keyHistory holds the voting keys of the genesis and of consecutive transitions from epoch 0.
type keyHistory struct {
	genesis  *rootchain.State
	versions map[protocol.ValidatorID][]keyVersion // Oldest first. A reused ID has several.
}

type keyVersion struct {
	epoch protocol.Epoch // Of the first transition with key.
	key   crypto.BLSPublicKey
}

func newKeyHistory(genesis *rootchain.State) *keyHistory {
	return &keyHistory{genesis, make(map[protocol.ValidatorID][]keyVersion)}
}

func (h *keyHistory) findKey(id protocol.ValidatorID, epoch protocol.Epoch) (crypto.BLSPublicKey, bool) {
	for _, version := range slices.Backward(h.versions[id]) {
		if version.epoch <= epoch {
			return version.key, true
		}
	}
	if int(id) < len(h.genesis.Validators) {
		return h.genesis.Validators[id].VotingKey, true
	}
	return crypto.BLSPublicKey{}, false
}

// listNewKeys returns the keys of the next transition that h lacks.
func (h *keyHistory) listNewKeys(transition *protocol.EpochTransition) (keys []memberKey) {
	for seat, id := range transition.Next.Members {
		if key, isKnown := h.findKey(id, transition.Proof.Header.Epoch); !isKnown || key != transition.Next.Keys[seat] {
			keys = append(keys, memberKey{id, transition.Next.Keys[seat]})
		}
	}
	return keys
}

func (h *keyHistory) addKeys(epoch protocol.Epoch, keys []memberKey) {
	for _, added := range keys {
		h.versions[added.ID] = append(h.versions[added.ID], keyVersion{epoch, added.Key})
	}
}
