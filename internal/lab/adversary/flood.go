package adversary

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/internal/service/statesync"
	"github.com/salvora/salvora/protocol"
)

const (
	defaultFloodRate = 100
	maxFloodRate     = 1_000_000
	floodInterval    = 50 * time.Millisecond
	// floodBatchSize is the number of transfers or blocks that one flooding request names.
	floodBatchSize = 8
	// oversizedRateDivisor converts Config.FloodRate to the rate of oversized messages.
	oversizedRateDivisor = 500
)

// rawMessage is a message of any kind with any payload.
type rawMessage struct {
	kind    host.Kind
	payload []byte
}

// Kind implements host.Message.
func (m rawMessage) Kind() host.Kind { return m.kind }

// Code implements codec.Value, for encoding only.
func (m rawMessage) Code(c *codec.Codec) { c.Fixed(m.payload) }

// messageRecorder holds the latest inbound message of each kind, from all loops of a validator.
type messageRecorder struct {
	mutex    sync.Mutex
	messages []rawMessage
}

func (r *messageRecorder) recordMessage(message rawMessage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.messages = append(slices.DeleteFunc(r.messages, func(old rawMessage) bool { return old.kind == message.kind }), message)
}

// listReplays returns each recorded message, and a copy of it with one random byte.
func (r *messageRecorder) listReplays(random *rand.Rand) (replays []host.Message) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, message := range r.messages {
		mutated := slices.Clone(message.payload)
		if len(mutated) > 0 {
			mutated[random.IntN(len(mutated))] = byte(random.Uint32())
		}
		replays = append(replays, message, rawMessage{message.kind, mutated})
	}
	return replays
}

// floodLeaders sends the leaders replayed messages, mutated messages and expensive requests.
func floodLeaders(i *interceptor) {
	for kind := range kindCount {
		i.receiveHooks[host.Kind(kind)] = func(from protocol.ValidatorID, payload []byte, handler host.Handler) error {
			if !i.isColluder(from) {
				i.recorder.recordMessage(rawMessage{host.Kind(kind), slices.Clone(payload)})
			}
			return handler(from, payload)
		}
	}
	i.repeatFlood(func(record *rootchain.ShardRecord) []host.Message {
		return slices.Concat(i.recorder.listReplays(i.Random()), i.listValidRequests(record), i.listInvalidRequests(record))
	})
}

// floodWithRequests sends only what an honest peer could send, so the validator is never throttled
// for misbehavior.
func floodWithRequests(i *interceptor) { i.repeatFlood(i.listValidRequests) }

// repeatFlood sends Config.FloodRate messages per second, drawn from listMessages.
func (i *interceptor) repeatFlood(listMessages func(*rootchain.ShardRecord) []host.Message) {
	count := max(i.config.FloodRate/int(time.Second/floodInterval), 1)
	i.repeatWhileActive(floodInterval, func() {
		record, targets := i.selectTargets()
		messages := listMessages(record)
		for range count {
			i.transmitMessage(messages[i.Random().IntN(len(messages))], targets...)
		}
	})
}

// selectTargets returns a random shard, and the honest ones among its leader and the root leader.
func (i *interceptor) selectTargets() (*rootchain.ShardRecord, []protocol.ValidatorID) {
	records := i.getRoot().ListOpenShards()
	record := records[i.Random().IntN(len(records))]
	_, targets := i.splitPeers([]protocol.ValidatorID{record.Term.Leader, i.listRootLeaders()[0]})
	return record, targets
}

// listValidRequests returns requests that cost their recipient disk reads, memory or signature checks.
func (i *interceptor) listValidRequests(record *rootchain.ShardRecord) []host.Message {
	root, head := i.getRoot(), record.Head
	newQuery := func(request query.Request) *query.Request {
		request.ID, request.Shard, request.Timeout = i.Random().Uint64(), head.Shard, query.MaxTimeout
		return &request
	}
	return []host.Message{
		&rootnode.SyncRequest{},
		&simplex.Query{Epoch: root.Epoch},
		&simplex.Request{Epoch: root.Epoch, Hash: root.BlockHash},
		&statesync.BlockRequest{Shard: head.Shard, Height: head.Height, Hash: record.HeadHash, Count: floodBatchSize},
		&statesync.ChunkRequest{Shard: head.Shard, Height: record.Checkpoints[len(record.Checkpoints)-1].Height},
		newQuery(query.Request{Operation: query.OperationChunk, Height: head.Height}),
		newQuery(query.Request{Operation: query.OperationBlocks, Height: record.Checkpoints[0].Height + 1}),
		newQuery(query.Request{Operation: query.OperationBalance, MinHeight: head.Height + inventedHeightOffset}),
		&ingress.Submit{
			RequestOptions: ingress.RequestOptions{Stream: i.Random().Uint64(), Shard: head.Shard}, Timeout: query.MaxTimeout, Transfers: i.listForgedTransfers(),
		},
	}
}

// listInvalidRequests returns messages that only a signature check exposes.
func (i *interceptor) listInvalidRequests(record *rootchain.ShardRecord) []host.Message {
	root := i.getRoot()
	statement := simplex.Statement{Kind: protocol.RootFinalize, View: inventedHeightOffset}
	votes := protocol.Certificate{
		Signers: newFullBitmap(root.Assignment.Root), Signature: i.signer.SignRootVote(root.Epoch, statement),
	}
	return []host.Message{
		&simplex.Certificates{Epoch: root.Epoch, Certificates: []*simplex.Certificate{{Statement: statement, Votes: votes}}},
		&ingress.Forward{Shard: record.Head.Shard, Term: record.Term.Number, Transfers: i.listForgedTransfers()},
	}
}

func (i *interceptor) listForgedTransfers() []*protocol.Transfer {
	return slices.Repeat([]*protocol.Transfer{newForgedTransfer(i.config.Genesis, i.network, i.Now(), i.Random())}, floodBatchSize)
}

// newForgedTransfer returns a payment from a funded account that its payee has signed.
func newForgedTransfer(genesis *protocol.Genesis, network protocol.NetworkID, now protocol.Timestamp, random *rand.Rand) *protocol.Transfer {
	payee := protocol.DeriveDevelopmentKey(random.Uint64())
	transfer := &protocol.Transfer{
		Network:    network,
		Payer:      protocol.DeriveDevelopmentKey(random.Uint64N(max(genesis.DevelopmentAccountCount, 1))).Public(),
		AnchorTime: now.Add(-protocol.ExecutionWindow / 4),
		MaxCharge:  protocol.MaxAmount,
		Payments:   []protocol.Payment{{Payee: payee.Public(), Amount: forgedAmount}},
	}
	transfer.Sign(payee)
	return transfer
}

// sendOversizedMessages sends the leaders messages at the size limit: malformed ones of a random kind,
// and blocks that wait for a root height that never comes. It also sends lists above their length limit.
func sendOversizedMessages(i *interceptor) {
	getPadding := sync.OnceValue(func() []byte { return make([]byte, protocol.MaxMessageSize) })
	getHashes := sync.OnceValue(func() []protocol.Hash { return make([]protocol.Hash, protocol.MaxPayloadSize/len(protocol.Hash{})) })
	sentCount := 0
	i.repeatWhileActive(time.Second*oversizedRateDivisor/time.Duration(i.config.FloodRate), func() {
		record, targets := i.selectTargets()
		early := &protocol.ShardBlock{Header: *record.Head, Body: protocol.ShardBody{Deliveries: []*protocol.Delivery{{LaterBatches: getHashes()}}}}
		early.Header.RootHeight += inventedHeightOffset
		requests := i.listValidRequests(record)
		messages := []host.Message{
			rawMessage{requests[i.Random().IntN(len(requests))].Kind(), getPadding()},
			&shard.Proposal{Block: early},
			&ingress.Forward{Shard: record.Head.Shard, Term: record.Term.Number, Transfers: slices.Repeat(i.listForgedTransfers(), ingress.MaxBatchTransfers)},
		}
		i.transmitMessage(messages[sentCount%len(messages)], targets...)
		sentCount++
	})
}
