package rootnode

import (
	"fmt"
	"sync"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// transitionRecord is an EpochTransition without the voting keys that genesis lists, which are over
// 95% of its size.
type transitionRecord struct {
	Proof     protocol.RootProof
	Members   []protocol.ValidatorID
	OtherKeys []crypto.BLSPublicKey // Of the members that genesis does not list, in seat order.
}

// Code implements codec.Value.
func (r *transitionRecord) Code(c *codec.Codec) {
	r.Proof.Code(c)
	codec.UintList(c, &r.Members, protocol.MaxCommitteeSize)
	codec.List(c, &r.OtherKeys, protocol.MaxCommitteeSize)
}

// transitionLog holds the transitions of epochs 0, 1, 2 and so on without a gap, and is never pruned.
// It is ahead of the state during a checkpoint sync, and behind it after damage to its files.
// Only readRange may be called from outside the root loop.
type transitionLog struct {
	genesis *rootchain.State
	last    *protocol.EpochTransition // nil while the log is empty.

	mutex     sync.Mutex // Guards log, and writes to locations.
	log       *storage.Log
	locations []storage.Location // By epoch.
}

func openTransitionLog(fs storage.FS, genesis *rootchain.State) (*transitionLog, error) {
	log, err := storage.OpenLog(fs, transitionDirectory)
	if err != nil {
		return nil, err
	}
	t := &transitionLog{genesis: genesis, log: log}
	hasGap := false
	err = log.Replay(func(epoch uint64, location storage.Location, _ []byte) error {
		hasGap = hasGap || protocol.Epoch(epoch) != t.getCount()
		t.locations = append(t.locations, location)
		return nil
	})
	if err == nil && hasGap { // A segment is missing. Peers supply the log again.
		t.locations, err = nil, log.SetAside()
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
		return t.genesis.Assignment.Root
	}
	return &t.last.Next
}

// appendTransition stores a verified transition without fsync. It ignores any but the next epoch's.
func (t *transitionLog) appendTransition(transition *protocol.EpochTransition) error {
	epoch := transition.Proof.Header.Epoch
	if epoch != t.getCount() {
		return nil
	}
	record := transitionRecord{Proof: transition.Proof, Members: transition.Next.Members}
	for seat, id := range record.Members {
		if int(id) >= len(t.genesis.Validators) {
			record.OtherKeys = append(record.OtherKeys, transition.Next.Keys[seat])
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	location, err := t.log.Append(uint64(epoch), codec.Encode(diskRecord{&record}))
	if err != nil {
		return fmt.Errorf("append the transition of epoch %d: %w", epoch, err)
	}
	t.locations, t.last = append(t.locations, location), transition
	return nil
}

// syncLog makes the log durable. If it has every transition before epoch, it replaces the files that were set aside.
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
	return decodeTransition(data, t.genesis)
}

func decodeTransition(data []byte, genesis *rootchain.State) (*protocol.EpochTransition, error) {
	var record transitionRecord
	if err := codec.Decode(data, diskRecord{&record}); err != nil {
		return nil, fmt.Errorf("decode an epoch transition: %w", err)
	}
	keys := make([]crypto.BLSPublicKey, len(record.Members))
	for seat, id := range record.Members {
		switch {
		case int(id) < len(genesis.Validators):
			keys[seat] = genesis.Validators[id].VotingKey
		case len(record.OtherKeys) > 0:
			keys[seat], record.OtherKeys = record.OtherKeys[0], record.OtherKeys[1:]
		default:
			return nil, fmt.Errorf("the transition of epoch %d lacks the key of validator %d", record.Proof.Header.Epoch, id)
		}
	}
	return &protocol.EpochTransition{Proof: record.Proof, Next: protocol.Committee{Members: record.Members, Keys: keys}}, nil
}
