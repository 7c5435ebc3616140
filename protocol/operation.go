package protocol

import "github.com/salvora/salvora/internal/platform/codec"

const (
	// MaxBlockOperations bounds the operations of a root block, and so the cost of verifying them.
	MaxBlockOperations = 8
	// MaxOperationSize bounds Operation.Payload.
	MaxOperationSize = 128 << 10
)

// OperationKind identifies the format of an Operation's payload.
type OperationKind uint8

// Operation is a validator's signed request to the root chain, such as a proof of misbehavior. It is
// valid in Epoch and in the next one.
type Operation struct {
	Sender    ValidatorID
	Epoch     Epoch
	Kind      OperationKind
	Payload   []byte
	Signature [64]byte // By the identity key of Sender, on OperationMessage.
}

// Code implements codec.Value.
func (o *Operation) Code(c *codec.Codec) {
	o.codeSignedFields(c)
	c.Fixed(o.Signature[:])
}

func (o *Operation) codeSignedFields(c *codec.Codec) {
	codec.Uint(c, &o.Sender)
	codec.Uint(c, &o.Epoch)
	codec.Uint(c, &o.Kind)
	c.Bytes(&o.Payload, MaxOperationSize)
}

// OperationMessage returns what the sender of operation signs.
func (n NetworkID) OperationMessage(operation *Operation) []byte {
	return n.encodeMessage(messageOperation, operation.codeSignedFields)
}
