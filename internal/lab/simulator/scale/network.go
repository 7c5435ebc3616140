package scale

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/parallel"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

const (
	// groupCount is fixed, so that the trace does not depend on the number of cores.
	groupCount = 128
	// lookahead is the shortest one-way delay. No packet arrives within the step in which it was sent,
	// so the groups can run each step in parallel.
	lookahead = hardware.MinRoundTrip / 2
)

// group is the machines that share one event queue.
type group struct {
	world    *hosttest.World
	machines []*machine
	outbox   []remoteEvent // Sent in the current step.
}

// remoteEvent is the arrival of a packet at another machine.
type remoteEvent struct {
	recipient protocol.ValidatorID
	arrival   time.Duration
	callback  func()
}

// network runs the groups in steps of lookahead, and carries packets between the steps.
type network struct {
	options  Options
	groups   []*group
	machines []*machine // By validator ID.
	elapsed  time.Duration
	onStep   func() // Optional. It runs between the steps.
}

func newNetwork(options Options, limits []hardware.Limits) *network {
	n := &network{options: options}
	for index := range uint64(min(groupCount, len(limits))) {
		g := &group{world: hosttest.NewWorld(options.Seed*groupCount + index)}
		g.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
			n.machines[packet.From].sendPacket(packet, n.getRoundTrip(packet.From, packet.To), func() {
				n.runAtPeer(packet.From, packet.To, func() { n.machines[packet.To].receivePacket(packet) })
			})
			return hosttest.BlockedLink() // The recipient may be in another world.
		})
		if options.Log != nil {
			g.world.SetLogger(slog.New(slog.NewTextHandler(options.Log, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: g.replaceLogTime})))
		}
		n.groups = append(n.groups, g)
	}
	for id := range limits {
		g := n.groups[id%groupCount]
		m := newMachine(protocol.ValidatorID(id), &n.options, g.world, limits[id])
		m.sessions = newSessionTable(n, m)
		n.machines, g.machines = append(n.machines, m), append(g.machines, m)
	}
	return n
}

func (n *network) getRoundTrip(from, to protocol.ValidatorID) time.Duration {
	if n.options.RoundTrip != 0 {
		return n.options.RoundTrip + n.options.AddedRoundTrip
	}
	return hardware.ComputeRoundTrip(n.options.Seed, from, to) + n.options.AddedRoundTrip
}

// runAtPeer runs callback in the world of the machine to, after the propagation delay. Call it in the world of from.
func (n *network) runAtPeer(from, to protocol.ValidatorID, callback func()) {
	g := n.groups[from%groupCount]
	g.outbox = append(g.outbox, remoteEvent{to, g.world.Elapsed() + n.getRoundTrip(from, to)/2, callback})
}

func (n *network) startValidators(ctx context.Context, initial *genesis.Network) error {
	attackers := drawValidators(rand.New(rand.NewPCG(n.options.Seed, 1)), nil, len(n.machines), n.options.AttackerShare)
	cache := &stateCache{hasAttackers: len(attackers) > 0}
	root := schedule.NewGenesisState(initial.Genesis).WithApplyHook(cache.applyOnce)
	inputs := &sharedInputs{initial, root, &blobTable{indices: map[string]int{}}, cache, attackers}
	return parallel.Run(ctx, len(n.groups), func(index int) error {
		for _, m := range n.groups[index].machines {
			if err := m.startValidator(inputs); err != nil {
				return fmt.Errorf("start validator %d: %w", m.id, err)
			}
		}
		return nil
	})
}

func (n *network) getNewestRoot() *rootchain.Update {
	newest := n.machines[0].root
	for _, m := range n.machines {
		if m.root.State.Height > newest.State.Height {
			newest = m.root
		}
	}
	return newest
}

func (n *network) setMeasuring(isMeasuring bool) {
	for _, m := range n.machines {
		m.recordUsage()
		m.isMeasuring = isMeasuring
	}
}

func (n *network) runFor(ctx context.Context, duration time.Duration) error {
	return n.runUntil(ctx, func() bool { return false }, duration)
}

// runUntil runs steps until condition holds or timeout passes.
func (n *network) runUntil(ctx context.Context, condition func() bool, timeout time.Duration) error {
	for deadline := n.elapsed + timeout; n.elapsed < deadline && !condition(); {
		if n.onStep != nil {
			n.onStep()
		}
		if err := parallel.Run(ctx, len(n.groups), func(index int) error { return n.groups[index].runStep() }); err != nil {
			return fmt.Errorf("at %v: %w", n.elapsed, err)
		}
		for _, g := range n.groups {
			for _, event := range g.outbox {
				world := n.machines[event.recipient].world
				world.After(event.arrival-world.Elapsed(), event.callback)
			}
			g.outbox = nil
		}
		n.elapsed += lookahead
		if n.elapsed%time.Second == 0 && n.options.OnProgress != nil {
			n.options.OnProgress(n.elapsed)
		}
	}
	return nil
}

// replaceLogTime makes log records show the simulated time.
func (g *group) replaceLogTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		return slog.String(slog.TimeKey, fmt.Sprintf("%08.3f", g.world.Elapsed().Seconds()))
	}
	return attribute
}

// runStep fails if a validator stops itself, or refuses a message in a network without attackers.
func (g *group) runStep() error {
	g.world.RunFor(lookahead)
	for _, m := range g.machines {
		if m.options.AttackerShare == 0 {
			if oversized := g.world.GetHandlerErrors(); len(oversized) > 0 {
				return oversized[0]
			} else if m.refusal != nil {
				return m.refusal
			}
		}
		if err := m.node.Err(); err != nil {
			return fmt.Errorf("validator %d failed: %w", m.id, err)
		}
	}
	return nil
}
