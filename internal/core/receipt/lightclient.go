package receipt

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

const (
	// retainedEpochs bounds the root committees whose certificates prove the present: a balance, a head or
	// a pending transfer's status. The security assumption covers a committee for 5 epochs.
	retainedEpochs = 4
	// rootCacheSize is the number of verified root proofs that are remembered.
	rootCacheSize = 1024
)

var (
	// ErrFutureEpoch reports a proof that can be verified only after more epoch transitions.
	ErrFutureEpoch = errors.New("root committee is not yet known")
	// ErrRetiredEpoch reports a proof by a root committee that is too old to be trusted.
	ErrRetiredEpoch = errors.New("root committee is retired")
)

// Checkpoint is a root of trust: the root committee of one epoch.
type Checkpoint struct {
	Network   protocol.NetworkID `json:"network_id"`
	Epoch     protocol.Epoch     `json:"epoch"`
	Committee protocol.Committee `json:"root_committee"`
	// RootBlock, if it is set, is a block that the chain must contain. Otherwise a client fails with protocol.ErrForked.
	RootBlock protocol.RootReference `json:"root_block,omitzero"`
	// GenesisCommittee is the hash of the root committee of epoch 0, from which a client without the genesis proves a fork.
	GenesisCommittee protocol.Hash `json:"genesis_committee,omitzero"`
	// Fee and AccountPrice are those of ProtocolVersion, which is 0 for the first one, for a client that has no genesis.
	ProtocolVersion protocol.Version `json:"protocol_version,omitzero"`
	Fee             protocol.Amount  `json:"fee"`
	AccountPrice    protocol.Amount  `json:"account_price"`
	// GenesisStateRoots, by shard, prove opening balances to such a client.
	GenesisStateRoots []protocol.Hash `json:"genesis_state_roots"`
	InitialShardCount int             `json:"initial_shard_count,omitzero"` // As in protocol.Parameters.
	// GenesisTime and KeyedSince are Genesis.Timestamp and Genesis.GetKeyedSince, for the orders of such a client.
	GenesisTime protocol.Timestamp `json:"genesis_timestamp_ms"`
	KeyedSince  protocol.Timestamp `json:"keyed_since_ms,omitzero"`
}

// NewGenesisCheckpoint returns the Checkpoint of epoch 0. genesis must be valid.
func NewGenesisCheckpoint(genesis *protocol.Genesis) Checkpoint {
	checkpoint := Checkpoint{Network: genesis.NetworkID(), Committee: *rootchain.DrawGenesisRoot(genesis)}
	checkpoint.SetGenesisFields(genesis)
	return checkpoint
}

// SetGenesisFields sets the fields that repeat parts of genesis.
func (c *Checkpoint) SetGenesisFields(genesis *protocol.Genesis) {
	c.SetRules(new(genesis.GetRules()).GetRuleSet())
	c.GenesisStateRoots, c.InitialShardCount = genesis.ListStateRoots(), genesis.Parameters.InitialShardCount
	c.GenesisTime, c.KeyedSince = genesis.Timestamp, genesis.GetKeyedSince()
}

// SetRules sets ProtocolVersion and the prices.
func (c *Checkpoint) SetRules(rules protocol.RuleSet) {
	if c.ProtocolVersion, c.Fee, c.AccountPrice = 0, rules.Fee, rules.AccountPrice; rules.Version > protocol.FirstProtocolVersion {
		c.ProtocolVersion = rules.Version
	}
}

// Validate checks that the checkpoint is well-formed and belongs to network.
func (c *Checkpoint) Validate(network protocol.NetworkID) error {
	if c.Network != network {
		return fmt.Errorf("%w: checkpoint has network id %s, expected %s", protocol.ErrWrongNetwork, c.Network, network)
	}
	if size := c.Committee.Size(); size == 0 || size != len(c.Committee.Keys) {
		return fmt.Errorf("checkpoint's root committee has %d members and %d keys", size, len(c.Committee.Keys))
	}
	return nil
}

// LightClient verifies finality by following the root committees from a Checkpoint (S10). It is safe for
// concurrent use.
type LightClient struct {
	bls     crypto.BLS
	network protocol.NetworkID

	mutex         sync.Mutex // Held during a certificate check, so that concurrent callers do not repeat it.
	epoch         protocol.Epoch
	committees    map[protocol.Epoch]*protocol.Committee
	transitions   []*protocol.EpochTransition      // That close the epochs of committees before epoch.
	verifiedRoots [rootCacheSize]protocol.Hash     // Of whole root proofs, because callers store them. Indexed by a prefix.
	openings      map[protocol.Epoch]protocol.Hash // From every applied transition, also after its retirement.
	// confirmed is the newest epoch that ConfirmHeader has shown to be of the caller's chain. After a fork, the later
	// transitions may be of the other chain.
	confirmed Checkpoint
}

// NewLightClient returns a LightClient that trusts checkpoint.
func NewLightClient(bls crypto.BLS, checkpoint Checkpoint) *LightClient {
	return &LightClient{
		bls: bls, network: checkpoint.Network, epoch: checkpoint.Epoch,
		committees: map[protocol.Epoch]*protocol.Committee{checkpoint.Epoch: &checkpoint.Committee},
		openings:   map[protocol.Epoch]protocol.Hash{},
		confirmed:  Checkpoint{Network: checkpoint.Network, Epoch: checkpoint.Epoch, Committee: checkpoint.Committee},
	}
}

// GetEpoch returns the newest epoch whose root committee is known.
func (l *LightClient) GetEpoch() protocol.Epoch {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.epoch
}

// GetCheckpoint returns the Checkpoint of the newest epoch that ConfirmHeader has confirmed, or else the initial one.
func (l *LightClient) GetCheckpoint() Checkpoint {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	checkpoint := l.confirmed
	checkpoint.Committee = protocol.Committee{Members: slices.Clone(checkpoint.Committee.Members), Keys: slices.Clone(checkpoint.Committee.Keys)}
	return checkpoint
}

// ConfirmHeader takes a header of the caller's chain. If it names an applied transition, no branch replaces that or an earlier one.
func (l *LightClient) ConfirmHeader(header *protocol.RootHeader) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if committee := l.committees[header.Epoch]; header.Epoch > l.confirmed.Epoch && committee != nil && l.openings[header.Epoch] == header.Opening {
		l.confirmed.Epoch, l.confirmed.Committee = header.Epoch, *committee
	}
}

// IsRecent reports whether the committee of epoch may prove the present.
func (l *LightClient) IsRecent(epoch protocol.Epoch) bool { return epoch+retainedEpochs > l.GetEpoch() }

// Replace makes l continue as branch, which has started from GetCheckpoint, and which the caller must not use afterwards.
// It does nothing if a later epoch has been confirmed meanwhile.
func (l *LightClient) Replace(branch *LightClient) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	origin := branch.confirmed.Epoch
	if origin != l.confirmed.Epoch {
		return
	}
	maps.DeleteFunc(l.openings, func(epoch protocol.Epoch, _ protocol.Hash) bool { return epoch > origin })
	maps.Copy(l.openings, branch.openings)
	if branch.committees[origin] != nil && l.committees[origin] != nil { // The earlier committees still prove old blocks.
		common := l.transitions[:len(l.transitions)-int(l.epoch-origin)]
		for _, transition := range common {
			branch.committees[transition.Proof.Header.Epoch] = l.committees[transition.Proof.Header.Epoch]
		}
		branch.transitions = slices.Concat(common, branch.transitions)
	}
	l.epoch, l.committees, l.transitions, l.verifiedRoots = branch.epoch, branch.committees, branch.transitions, branch.verifiedRoots
}

// ApplyTransition verifies the transition that closes the newest known epoch, and enters the next. It
// ignores an older transition, which a concurrent caller may have applied.
func (l *LightClient) ApplyTransition(transition *protocol.EpochTransition) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	header := &transition.Proof.Header
	if header.Epoch < l.epoch {
		return nil
	}
	if header.Epoch > l.epoch {
		return fmt.Errorf("%w: transition closes epoch %d, expected %d", protocol.ErrInvalidProof, header.Epoch, l.epoch)
	}
	if err := l.checkOpening(header); err != nil {
		return err
	}
	if err := transition.Verify(l.bls, l.network, l.committees[l.epoch]); err != nil {
		return err
	}
	l.epoch++
	l.committees[l.epoch], l.openings[l.epoch] = &transition.Next, header.Hash()
	l.transitions = append(l.transitions, transition)
	for len(l.transitions) >= retainedEpochs && measureAge(l.transitions) > protocol.HistoryRetention {
		delete(l.committees, l.transitions[0].Proof.Header.Epoch)
		l.transitions = l.transitions[1:]
	}
	return nil
}

// measureAge returns the time from the first of transitions to the last, without long halts. An epoch counts for at most
// protocol.MaxAgeStep, or for a second per root block if that is more.
func measureAge(transitions []*protocol.EpochTransition) (age time.Duration) {
	for index, transition := range transitions[1:] {
		opening, closing := &transitions[index].Proof.Header, &transition.Proof.Header
		age += min(closing.Timestamp.Sub(opening.Timestamp), max(protocol.MaxAgeStep, time.Duration(closing.Height-opening.Height)*time.Second))
	}
	return age
}

// FindTransition returns the verified transition that closes epoch, or nil if it is not retained.
func (l *LightClient) FindTransition(epoch protocol.Epoch) *protocol.EpochTransition {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.findTransition(epoch)
}

func (l *LightClient) findTransition(epoch protocol.Epoch) *protocol.EpochTransition {
	if epoch >= l.epoch || l.committees[epoch] == nil {
		return nil
	}
	return l.transitions[len(l.transitions)-int(l.epoch-epoch)]
}

// HasTransition reports whether l has applied the transition with the block closing, even if it has retired it since.
func (l *LightClient) HasTransition(closing *protocol.RootHeader) bool {
	hash := closing.Hash()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.openings[closing.Epoch+1] == hash
}

// checkOpening refuses a header that follows another transition than the applied one. Both chains of a fork can have the same
// committees, so certificates alone would let l mix their transitions.
func (l *LightClient) checkOpening(header *protocol.RootHeader) error {
	if expected, isKnown := l.openings[header.Epoch]; isKnown && header.Opening != expected {
		return fmt.Errorf("%w: root height %d is of another chain: block %s opened its epoch %d, expected %s",
			protocol.ErrInvalidProof, header.Height, header.Opening, header.Epoch, expected)
	}
	return nil
}

// VerifyHeader checks that proof.Header is final. It verifies each distinct root proof once.
func (l *LightClient) VerifyHeader(proof *protocol.HeaderProof) error {
	return l.verifyHeader(proof, retainedEpochs)
}

// VerifyPastHeader is VerifyHeader for a block of the history. It also accepts a committee that retired within
// protocol.HistoryRetention, for root blocks up to the one that closed its epoch.
//
// A client whose checkpoint is of that age trusts these committees already, because each could have forged the
// transition to its successor. A client that followed them while they served makes the same assumption here:
// that no root quorum's keys are taken over within protocol.HistoryRetention of its retirement. If it fails,
// the client's view of the present stays sound, because no retired committee can change the chain of transitions.
func (l *LightClient) VerifyPastHeader(proof *protocol.HeaderProof) error {
	return l.verifyHeader(proof, math.MaxUint64)
}

func (l *LightClient) verifyHeader(proof *protocol.HeaderProof, epochCount protocol.Epoch) error {
	if err := proof.VerifyInclusion(); err != nil {
		return err
	}
	root := &proof.Root.Header
	hash := protocol.Hash(sha256.Sum256(codec.Encode(&proof.Root)))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	cached, committee := &l.verifiedRoots[binary.BigEndian.Uint16(hash[:])%rootCacheSize], l.committees[root.Epoch]
	closing := l.findTransition(root.Epoch)
	switch {
	case root.Epoch > l.epoch:
		return fmt.Errorf("%w: proof is of epoch %d, after epoch %d", ErrFutureEpoch, root.Epoch, l.epoch)
	case *cached == hash:
		return nil
	case committee == nil || l.epoch-root.Epoch >= epochCount:
		return fmt.Errorf("%w: proof is of epoch %d, and epoch %d has begun", ErrRetiredEpoch, root.Epoch, l.epoch)
	case closing != nil && (root.Height > closing.Proof.Header.Height || root.Timestamp > closing.Proof.Header.Timestamp):
		return fmt.Errorf("%w: root height %d at time %d is after the end of epoch %d", protocol.ErrInvalidProof, root.Height, root.Timestamp, root.Epoch)
	}
	if err := l.checkOpening(root); err != nil {
		return err
	}
	if err := proof.Root.Verify(l.bls, l.network, committee); err != nil {
		return err
	}
	if l.epoch-root.Epoch < retainedEpochs {
		*cached = hash
	}
	return nil
}
