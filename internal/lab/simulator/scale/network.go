package scale

import (
	"context"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/parallel"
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
	outbox   []timedPacket // Sent in the current step.
}

type timedPacket struct {
	hosttest.Packet
	arrival time.Duration
}

// network runs the groups in steps of lookahead, and carries packets between the steps.
type network struct {
	options  Options
	groups   []*group
	machines []*machine // By validator ID.
	elapsed  time.Duration
}

func newNetwork(options Options, limits []hardware.Limits) *network {
	n := &network{options: options}
	for index := range uint64(groupCount) {
		g := &group{world: hosttest.NewWorld(options.Seed*groupCount + index)}
		g.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
			n.machines[packet.From].sendPacket(packet, func() {
				delay := hardware.ComputeRoundTrip(options.Seed, packet.From, packet.To) / 2
				g.outbox = append(g.outbox, timedPacket{packet, g.world.Elapsed() + delay})
			})
			return hosttest.BlockedLink() // The recipient may be in another world.
		})
		n.groups = append(n.groups, g)
	}
	for id := range limits {
		g := n.groups[id%groupCount]
		m := newMachine(protocol.ValidatorID(id), g.world, limits[id])
		n.machines, g.machines = append(n.machines, m), append(g.machines, m)
	}
	return n
}

func (n *network) startValidators(ctx context.Context, initial *genesis.Network) error {
	root := rootchain.NewGenesisState(initial.Genesis).WithApplyHook(new(stateCache).applyOnce)
	blobs := &blobTable{indices: map[string]int{}}
	return parallel.Run(ctx, len(n.groups), func(index int) error {
		for _, m := range n.groups[index].machines {
			if err := m.startValidator(initial, root, blobs); err != nil {
				return fmt.Errorf("start validator %d: %w", m.id, err)
			}
		}
		return nil
	})
}

func (n *network) getEpoch() (epoch protocol.Epoch) {
	for _, m := range n.machines {
		epoch = max(epoch, m.client.root.Epoch)
	}
	return epoch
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
		if err := parallel.Run(ctx, len(n.groups), func(index int) error { return n.groups[index].runStep() }); err != nil {
			return fmt.Errorf("at %v: %w", n.elapsed, err)
		}
		for _, g := range n.groups {
			for _, packet := range g.outbox {
				recipient := n.machines[packet.To]
				recipient.world.After(packet.arrival-recipient.world.Elapsed(), func() { recipient.receivePacket(packet.Packet) })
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

// runStep fails if a validator stops or refuses a message, since nothing here is faulty.
func (g *group) runStep() error {
	g.world.RunFor(lookahead)
	if refusals := g.world.GetHandlerErrors(); len(refusals) > 0 {
		return refusals[0]
	}
	for _, m := range g.machines {
		if err := m.node.Err(); err != nil {
			return fmt.Errorf("validator %d failed: %w", m.id, err)
		}
	}
	return nil
}
