package scale

import (
	"time"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/service/probe"
	"github.com/salvora/salvora/internal/service/validator"
	"github.com/salvora/salvora/internal/service/validator/validatortest"
	"github.com/salvora/salvora/protocol"
)

// Indices of the counters of a usage.
const (
	counterRootBlocks = iota
	counterRootBytesSent
	counterRootBytesReceived
	counterRootMessagesSent
	counterRootMessagesReceived
	counterOtherBytesSent
	counterOtherMessagesSent
	counterVerifications
	counterCount
)

// usage is what one validator did in some period.
type usage struct {
	duration time.Duration
	counters [counterCount]int
}

// machine is one validator with its links, its client and its counters.
type machine struct {
	id               protocol.ValidatorID
	world            *hosttest.World
	node             *hosttest.Node
	uplink, downlink *link
	processor        *processor
	bls              cryptotest.CountingBLS
	client           client

	isMeasuring, isRootMember bool
	total                     usage // At the last recordUsage.
	// A validator's role changes with the epoch, so its measured usage is split by role.
	memberUsage, followerUsage usage
}

func newMachine(id protocol.ValidatorID, world *hosttest.World, limits hardware.Limits) *machine {
	cpu := &processor{BLS: cryptotest.NewFastBLS(), world: world, cores: limits.CPUCores}
	return &machine{
		id: id, world: world, node: world.StartNode(id), processor: cpu, bls: cryptotest.CountingBLS{BLS: cpu},
		uplink: newLink(world, limits.UploadMbps), downlink: newLink(world, limits.DownloadMbps),
	}
}

func (m *machine) startValidator(initial *genesis.Network, root *rootchain.State, blobs *blobTable) error {
	m.client.loop = m.node.NewLoop()
	config := validatortest.NewConfig(initial, m.id, deduplicatedFS{storagetest.NewMemoryFS(), blobs})
	config.RootLoop, config.ShardLoop, config.QueryLoop = timedHost{m.node.NewLoop(), m.processor}, m.node.NewLoop(), m.client.loop
	config.BLS, config.RootGenesis, config.OnUpdate = &m.bls, root, m.observeRoot
	cores, err := validator.New(config)
	if err == nil {
		m.client.query = cores.Query
	}
	return err
}

func (m *machine) receivePacket(packet hosttest.Packet) {
	m.downlink.transmitMessage(packet.From, len(packet.Payload), func() {
		m.processor.runWork(receiveCost+receivedByteCost*time.Duration(len(packet.Payload)), func() { m.world.DeliverPacket(packet) })
	})
}

// sendPacket calls onSent when the last byte of packet has left the machine.
func (m *machine) sendPacket(packet hosttest.Packet, onSent func()) {
	if packet.Kind == new(probe.Response).Kind() && len(packet.Payload) > crypto.HashSize {
		m.processor.addWork(challengeCost)
	}
	m.processor.runWork(sendCost, func() { m.uplink.transmitMessage(packet.To, len(packet.Payload), onSent) })
}

func (m *machine) observeRoot(update *rootchain.Update) {
	m.client.observeRoot(update.State)
	if isMember := update.State.Assignment.Root.HasMember(m.id); isMember != m.isRootMember {
		m.recordUsage()
		m.isRootMember = isMember
	}
}

// recordUsage adds everything since its previous call to the current role, if the machine is measuring.
func (m *machine) recordUsage() {
	var rootKinds []host.Kind
	for kind := range host.KindBaseShard {
		rootKinds = append(rootKinds, kind)
	}
	root, all, previous := m.world.GetTraffic(m.id, rootKinds...), m.world.GetTraffic(m.id), m.total
	m.total = usage{m.world.Elapsed(), [...]int{
		counterRootBlocks:           int(m.client.root.Height),
		counterRootBytesSent:        root.SentBytes,
		counterRootBytesReceived:    root.ReceivedBytes,
		counterRootMessagesSent:     root.SentMessages,
		counterRootMessagesReceived: root.ReceivedMessages,
		counterOtherBytesSent:       all.SentBytes - root.SentBytes,
		counterOtherMessagesSent:    all.SentMessages - root.SentMessages,
		counterVerifications:        m.bls.VerifyCount,
	}}
	if !m.isMeasuring {
		return
	}
	role := &m.followerUsage
	if m.isRootMember {
		role = &m.memberUsage
	}
	role.duration += m.total.duration - previous.duration
	for counter := range role.counters {
		role.counters[counter] += m.total.counters[counter] - previous.counters[counter]
	}
}
