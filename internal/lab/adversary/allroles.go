package adversary

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/archive"
	"github.com/salvora/salvora/internal/service/beacon"
	"github.com/salvora/salvora/internal/service/broadcast"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/probe"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/internal/service/statesync"
	"github.com/salvora/salvora/protocol"
)

// These behaviors send every message kind to every honest validator. ListBehaviors omits them, because their traffic
// would slow down each simulator run that draws them.
const (
	FloodInvalid   = "flood-invalid"
	FloodFuture    = "flood-future"
	FloodTruncated = "flood-truncated"
)

const (
	// maxRandomPayloadSize covers a few integers and a signature.
	maxRandomPayloadSize = 80
	maxMutationCount     = 4
	maxFutureOffsetBits  = 32
)

func listAllRoleBehaviors() []behavior {
	return []behavior{
		{name: FloodInvalid, install: floodAllRoles(makeInvalid)},
		{name: FloodFuture, install: floodAllRoles(makeFuture)},
		{name: FloodTruncated, install: floodAllRoles(truncateMessage)},
	}
}

// listEmptyMessages returns a message of each exported type.
func listEmptyMessages() []host.Message {
	return slices.Concat(listEmptyBroadcastMessages[*simplex.Proposal](), listEmptyBroadcastMessages[*shard.Proposal](), []host.Message{
		&simplex.Proposal{}, &simplex.Vote{}, &simplex.Certificates{}, &simplex.Status{}, &simplex.Resignation{}, &simplex.Request{},
		&simplex.BlockResponse{}, &simplex.Omission{}, &simplex.ProposalSignature{}, &simplex.Query{}, &simplex.Poll{}, &simplex.PollVote{}, &simplex.PollResult{},
		&rootnode.Submission{}, &rootnode.SyncRequest{}, &rootnode.SyncResponse{}, &rootnode.Subscribe{}, &rootnode.BlockShare{}, &rootnode.BlockProof{}, &rootnode.Unsubscribe{},
		&restart.HeadRequest{}, &restart.HeadQuery{}, &restart.HeadVote{}, &restart.HeadResult{}, &restart.HeadAlert{}, &restart.LeaseReport{},
		&shard.SlotPush{}, &shard.Heartbeat{}, &shard.OmittedHeader{}, &shard.Proposal{}, &shard.Vote{}, &shard.CreditPull{}, &shard.Comparison{},
		&shard.TimeoutVote{}, &shard.Takeover{}, &shard.ProposalRequest{}, &shard.CreditSubscription{}, &shard.CreditPush{}, &beacon.Complaints{}, &beacon.Share{},
		&statesync.BlockRequest{}, &statesync.BlockResponse{}, &statesync.ChunkRequest{}, &statesync.ChunkResponse{},
		&ingress.Submit{}, &ingress.Forward{}, &ingress.Relay{}, &ingress.Acknowledgement{}, &ingress.Notification{},
		&archive.Request{}, &archive.Response{}, &archive.HolderRequest{}, &archive.HolderResponse{},
		&query.Request{}, &query.Response{}, &probe.Request{}, &probe.Response{},
	})
}

func listEmptyBroadcastMessages[M host.Message]() []host.Message {
	return []host.Message{&broadcast.Fragment[M]{}, &broadcast.Reminder[M]{}, &broadcast.Request[M]{}, &broadcast.Receipt[M]{}, &broadcast.Pause[M]{}, &broadcast.Resume[M]{}}
}

// sampleStore holds what a validator's loops know about each message kind.
type sampleStore struct {
	mutex    sync.Mutex
	kinds    []host.Kind             // That have a handler.
	types    [kindCount]reflect.Type // Pointer types; nil for an unexported one that this validator has not sent.
	payloads [kindCount][]byte       // The latest that an honest core has produced.
}

func newSampleStore() *sampleStore {
	s := new(sampleStore)
	for _, message := range listEmptyMessages() {
		s.types[message.Kind()] = reflect.TypeOf(message)
	}
	return s
}

func (s *sampleStore) addKind(kind host.Kind) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Contains(s.kinds, kind) {
		s.kinds = append(s.kinds, kind)
	}
}

func (s *sampleStore) recordSample(message host.Message) {
	payload := codec.Encode(message)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.payloads[message.Kind()] = payload
	if _, isRaw := message.(rawMessage); !isRaw {
		s.types[message.Kind()] = reflect.TypeOf(message)
	}
}

// copySample returns a new message of the kind with index, modulo their count. Without a recorded payload its fields are zero, and
// without a type either it is random bytes.
func (s *sampleStore) copySample(index int, random *rand.Rand) host.Message {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	kind := s.kinds[index%len(s.kinds)]
	payload := slices.Clone(s.payloads[kind])
	if s.types[kind] != nil {
		pointer := reflect.New(s.types[kind].Elem())
		message, _ := reflect.TypeAssert[host.Message](pointer)
		if payload == nil {
			allocatePointers(pointer)
			return message
		}
		if codec.Decode(payload, message) == nil {
			return message
		}
	}
	if payload == nil {
		payload = make([]byte, random.IntN(1+random.IntN(maxRandomPayloadSize)))
		for offset := range payload {
			payload[offset] = byte(random.IntN(4))
		}
	}
	return rawMessage{kind, payload}
}

// allocatePointers replaces the nil pointers within value, which have no encoding.
func allocatePointers(value reflect.Value) {
	for _, field := range appendFields(nil, value) {
		if field.Kind() == reflect.Pointer && field.IsNil() {
			field.Set(reflect.New(field.Type().Elem()))
			allocatePointers(field)
		}
	}
}

// floodAllRoles sends Config.FloodRate altered samples per second, one kind after the other.
func floodAllRoles(alter func(host.Message, *rand.Rand) host.Message) func(*interceptor) {
	return func(i *interceptor) {
		i.onRegister = i.samples.addKind
		for kind := range kindCount {
			i.receiveHooks[host.Kind(kind)] = func(from protocol.ValidatorID, payload []byte, handler host.Handler) error {
				i.samples.recordSample(rawMessage{host.Kind(kind), payload})
				return handler(from, payload)
			}
			i.sendHooks[host.Kind(kind)] = func(message host.Message, peers []protocol.ValidatorID) {
				if _, isAltered := message.(rawMessage); !isAltered {
					i.samples.recordSample(message)
				}
				i.transmitMessage(message, peers...)
			}
		}
		sentCount := 0
		i.repeatWhileActive(floodInterval, func() {
			var targets []protocol.ValidatorID
			for id := range protocol.ValidatorID(len(i.getRoot().Validators)) {
				if !i.isColluder(id) {
					targets = append(targets, id)
				}
			}
			for range max(i.config.FloodRate/int(time.Second/floodInterval), 1) {
				sample := i.samples.copySample(sentCount, i.Random())
				sentCount++
				i.transmitMessage(rawMessage{sample.Kind(), encodeIfPossible(alter(sample, i.Random()))}, targets...)
			}
		})
	}
}

// encodeIfPossible returns nil for a message that exceeds a limit of its encoding.
func encodeIfPossible(message host.Message) (payload []byte) {
	defer func() { _ = recover() }()
	return codec.Encode(message)
}

// makeInvalid alters a few fields, or one byte of a message without a type.
func makeInvalid(message host.Message, random *rand.Rand) host.Message {
	if raw, isRaw := message.(rawMessage); isRaw {
		if len(raw.payload) > 0 {
			raw.payload[random.IntN(len(raw.payload))] = byte(random.Uint32())
		}
		return raw
	}
	for range 1 + random.IntN(maxMutationCount) {
		if fields := appendFields(nil, reflect.ValueOf(message)); len(fields) > 0 {
			field := fields[random.IntN(len(fields))]
			if mutateField(field, random); field.Kind() == reflect.Slice {
				allocatePointers(field)
			}
		}
	}
	return message
}

// makeFuture raises the epochs, views, terms, heights or timestamps. The offsets vary, so a table without a bound keeps growing.
func makeFuture(message host.Message, random *rand.Rand) host.Message {
	offsets := map[reflect.Type]uint64{}
	for _, field := range appendFields(nil, reflect.ValueOf(message)) {
		switch field.Interface().(type) {
		case protocol.Epoch, protocol.View, protocol.TermNumber, protocol.TermIndex, protocol.Height, protocol.RootHeight, protocol.Timestamp, protocol.KeyNumber, protocol.SlotVersion:
			if _, isDrawn := offsets[field.Type()]; !isDrawn {
				offsets[field.Type()] = []uint64{0, 1, 1 + random.Uint64N(1<<random.IntN(maxFutureOffsetBits))}[random.IntN(3)]
			}
			field.SetUint(field.Uint() + offsets[field.Type()])
		}
	}
	return message
}

func truncateMessage(message host.Message, random *rand.Rand) host.Message {
	payload := encodeIfPossible(message)
	return rawMessage{message.Kind(), payload[:random.IntN(max(len(payload), 1))]}
}
