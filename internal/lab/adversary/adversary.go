package adversary

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/protocol"
)

// upcomingRootRuns is the number of root leaders that receive an adversary's own submissions.
const upcomingRootRuns = 3

// Config describes one faulty validator.
type Config struct {
	Behaviors  []string               // Names from ListBehaviors, or timed behaviors as NAME=DURATION.
	StartEpoch protocol.Epoch         // The validator is honest before this epoch.
	Colluders  []protocol.ValidatorID // ID is a colluder even if it is not listed.
	FloodRate  int                    // Messages per second of "flood"; 0 selects a rate that suits simulations.
	// FindHead, if set, returns the state of the head of shard at a root height, or nil.
	FindHead func(protocol.ShardID, protocol.RootHeight) *ledger.State
	// OnForgery, if set, takes the kind of each forgery of ListChangeBehaviors.
	OnForgery func(kind string)

	Genesis *protocol.Genesis
	ID      protocol.ValidatorID
	Keys    *keys.Validator
	BLS     crypto.BLS
}

// Adversary makes one validator faulty. Its methods are safe for concurrent use.
type Adversary struct {
	config     Config
	behaviors  []behavior
	network    protocol.NetworkID
	parameters *protocol.Parameters
	signer     *voting.Signer
	hasLoop    atomic.Bool
	recorder   messageRecorder
	samples    *sampleStore
	offenses   offenseRecorder
	// firstUpdate and update are nil before StartEpoch.
	firstUpdate, update atomic.Pointer[rootchain.Update]
}

// New returns the adversary that config describes. It refuses all but development networks.
func New(config Config) (*Adversary, error) {
	if !config.Genesis.Parameters.Development {
		return nil, fmt.Errorf("network %s is not a development network", config.Genesis.NetworkID())
	}
	if err := ValidateBehaviors(config.Behaviors); err != nil {
		return nil, err
	}
	for _, id := range config.Colluders {
		if count := len(config.Genesis.Validators); int(id) >= count {
			return nil, fmt.Errorf("colluder %d is not one of the %d validators", id, count)
		}
	}
	if config.FloodRate < 0 || config.FloodRate > maxFloodRate {
		return nil, fmt.Errorf("flood rate %d is outside the range [0, %d]", config.FloodRate, maxFloodRate)
	}
	config.Behaviors = resolveLeaderFault(config.Behaviors, config.ID)
	config.FloodRate = cmp.Or(config.FloodRate, defaultFloodRate)
	named := slices.DeleteFunc(listAvailableBehaviors(), func(b behavior) bool { return !slices.Contains(config.Behaviors, b.name) })
	return &Adversary{
		config:     config,
		behaviors:  append(listTimedBehaviors(config.Behaviors), named...),
		samples:    newSampleStore(),
		network:    config.Genesis.NetworkID(),
		parameters: &config.Genesis.Parameters,
		signer:     voting.NewSigner(config.BLS, config.Genesis.NetworkID(), config.ID, config.Keys.Identity, config.Keys.Voting),
	}, nil
}

// ValidateBehaviors reports the first name that is neither in ListBehaviors nor a valid timed behavior.
func ValidateBehaviors(names []string) error {
	for _, name := range names {
		if isTimedBehavior(name) {
			if _, _, err := ParseTimedBehavior(name); err != nil {
				return err
			}
		} else if !slices.ContainsFunc(listAvailableBehaviors(), func(b behavior) bool { return b.name == name }) && name != AnyLeaderFault {
			return fmt.Errorf("behavior %q is unknown, expected one of %s", name, strings.Join(ListBehaviors(), ", "))
		}
	}
	return nil
}

// WrapHost returns loop with the behaviors applied. Call it for each loop, before the loop runs.
func (a *Adversary) WrapHost(loop host.Host) host.Host {
	isFirstLoop := !a.hasLoop.Swap(true)
	loop = recordingHost{loop, a}
	var interceptors []*interceptor
	for _, b := range a.behaviors {
		wrapper := newInterceptor(a, loop, isFirstLoop)
		b.install(wrapper)
		applyProposalHookToFragments(wrapper)
		loop, interceptors = wrapper, append(interceptors, wrapper)
	}
	return draftingHost{Host: loop, interceptors: interceptors}
}

// WrapHandler returns the validator's API handler with the behaviors applied.
func (a *Adversary) WrapHandler(honest http.Handler) http.Handler {
	faulty := honest
	for _, b := range slices.Backward(a.behaviors) {
		if b.wrapHandler != nil {
			faulty = b.wrapHandler(a, faulty)
		}
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if a.isActive() {
			faulty.ServeHTTP(writer, request)
		} else {
			honest.ServeHTTP(writer, request)
		}
	})
}

// ObserveRoot takes each final root state of the wrapped validator.
func (a *Adversary) ObserveRoot(update *rootchain.Update) {
	if update.State.Epoch >= a.config.StartEpoch {
		if update.Block != nil {
			a.firstUpdate.CompareAndSwap(nil, update)
		}
		a.update.Store(update)
	}
}

func (a *Adversary) isActive() bool { return a.update.Load() != nil }

// getRoot returns the newest final root state of an active adversary.
func (a *Adversary) getRoot() *rootchain.State { return a.update.Load().State }

func (a *Adversary) isColluder(id protocol.ValidatorID) bool {
	return id == a.config.ID || slices.Contains(a.config.Colluders, id)
}

// splitPeers returns the colluding and the honest validators among ids, without this validator.
func (a *Adversary) splitPeers(ids []protocol.ValidatorID) (colluders, honest []protocol.ValidatorID) {
	for _, id := range ids {
		switch {
		case id == a.config.ID:
		case a.isColluder(id):
			colluders = append(colluders, id)
		default:
			honest = append(honest, id)
		}
	}
	return colluders, honest
}

// findTerm returns an open term. shard may come from a peer's message.
func (a *Adversary) findTerm(shard protocol.ShardID, number protocol.TermNumber) (*rootchain.Term, bool) {
	if records := a.getRoot().Shards; int(shard) < len(records) {
		return records[shard].FindTerm(number)
	}
	return nil, false
}

// findOwnTerm returns the term of header, if it is open and this validator leads it.
func (a *Adversary) findOwnTerm(header *protocol.ShardHeader) (*rootchain.Term, bool) {
	term, isOpen := a.findTerm(header.Shard, header.Term)
	return term, isOpen && term.Leader == a.config.ID
}

// isRootLeader reports whether this validator leads the view of header.
func (a *Adversary) isRootLeader(header *protocol.RootHeader) bool {
	root := a.getRoot()
	return header.Epoch == root.Epoch && root.Assignment.GetRootLeader(header.View.GetRun()) == a.config.ID
}

// listRootLeaders returns the leader of the newest final root block and its successors.
func (a *Adversary) listRootLeaders() []protocol.ValidatorID {
	update, run := a.update.Load(), uint64(1)
	if update.Block != nil && update.Block.Header.Epoch == update.State.Epoch {
		run = update.Block.Header.View.GetRun()
	}
	leaders := make([]protocol.ValidatorID, upcomingRootRuns)
	for offset := range leaders {
		leaders[offset] = update.State.Assignment.GetRootLeader(run + uint64(offset))
	}
	return leaders
}
