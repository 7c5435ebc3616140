package adversary

import (
	"math"
	"math/rand/v2"
	"reflect"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// mutatedProposalPeriod is the number of proposals of which one is replaced.
const mutatedProposalPeriod = 3

// mutateMessages precedes each message with a copy that has one altered field, and so reaches the handlers behind
// the decoders. An altered proposal is signed and replaces the original in every retransmission, which leaves no proof.
func mutateMessages(i *interceptor) {
	for kind := range kindCount {
		i.sendHooks[host.Kind(kind)] = func(message host.Message, peers []protocol.ValidatorID) {
			i.transmitMessage(mutateCopy(message, i.Random()), peers...)
			i.transmitMessage(message, peers...)
		}
	}
	interceptSends(i, func(proposal *simplex.Proposal, peers []protocol.ValidatorID) {
		header := &proposal.Block.Header
		if random := rand.New(rand.NewPCG(uint64(header.Timestamp), uint64(header.View))); random.IntN(mutatedProposalPeriod) == 0 {
			block := mutateCopy(proposal.Block, random)
			block.Header.BodyHash = block.Body.Hash()
			proposal = i.signRootProposal(block, proposal.Certificates)
		}
		i.transmitMessage(proposal, peers...)
	})
	interceptSends(i, func(proposal *shard.Proposal, peers []protocol.ValidatorID) {
		header := &proposal.Block.Header
		if random := rand.New(rand.NewPCG(uint64(header.Timestamp), uint64(header.Height))); random.IntN(mutatedProposalPeriod) == 0 {
			block := mutateCopy(proposal.Block, random)
			block.Header.PayloadRoot, block.Header.PayloadSize = block.Body.ComputeHashAndSize()
			proposal = &shard.Proposal{Block: block, Signature: i.signer.SignShardProposal(block.Header.Reference())}
			proposal.SignLeaves(i.signer)
		}
		i.transmitMessage(proposal, peers...)
	})
}

// mutateCopy returns a copy of the pointer original with one altered field, or original if that copy has no encoding.
func mutateCopy[P codec.Value](original P, random *rand.Rand) (mutated P) {
	defer func() {
		if recover() != nil {
			mutated = original
		}
	}()
	pointer := reflect.New(reflect.TypeOf(original).Elem())
	if mutated, _ = reflect.TypeAssert[P](pointer); codec.Decode(codec.Encode(original), mutated) != nil {
		return original
	}
	if fields := appendFields(nil, pointer); len(fields) > 0 {
		mutateField(fields[random.IntN(len(fields))], random)
	}
	codec.Encode(mutated)
	return mutated
}

// appendFields appends the settable values within value. It takes only the first element of a byte string.
func appendFields(fields []reflect.Value, value reflect.Value) []reflect.Value {
	kind := value.Kind()
	switch {
	case kind == reflect.Pointer && !value.IsNil():
		fields = appendFields(fields, value.Elem())
	case kind == reflect.Struct:
		for _, field := range value.Fields() {
			fields = appendFields(fields, field)
		}
	case kind == reflect.Slice || kind == reflect.Array:
		for index := 0; index < value.Len() && (index == 0 || value.Index(index).Kind() != reflect.Uint8); index++ {
			fields = appendFields(fields, value.Index(index))
		}
	}
	if value.CanSet() && kind != reflect.Struct {
		fields = append(fields, value)
	}
	return fields
}

func mutateField(field reflect.Value, random *rand.Rand) {
	drawNumber := func(old uint64) uint64 {
		numbers := []uint64{0, 1, old - 1, old + 1, old + 2, 2 * old, math.MaxUint8, math.MaxInt64, math.MaxUint64}
		return numbers[random.IntN(len(numbers))]
	}
	switch {
	case field.CanUint():
		field.SetUint(drawNumber(field.Uint()))
	case field.CanInt():
		field.SetInt(int64(drawNumber(uint64(field.Int()))))
	case field.Kind() == reflect.Bool:
		field.SetBool(!field.Bool())
	case field.Kind() == reflect.Slice && field.Len() == 0:
		field.Set(reflect.MakeSlice(field.Type(), 1, 1))
	case field.Kind() == reflect.Slice:
		count := field.Len()
		field.Set(reflect.AppendSlice(field.Slice3(0, count, count), field).Slice(0, random.IntN(2*count+1)))
	default:
		field.SetZero()
	}
}
