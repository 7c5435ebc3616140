// Package broadcasttest lets tests and the lab see the messages that a broadcast.Channel sends as fragments.
package broadcasttest

import (
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/erasure"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/broadcast"
)

// Observer decodes the fragments that origins send to their relays, in the order of sending.
type Observer[T any, P interface {
	*T
	host.Message
}] struct {
	manifest broadcast.Manifest[P]
	decoder  *erasure.Decoder
}

// ObserveSend returns sent if it has type P, or the message that it completes if it is a fragment, or nil.
func (o *Observer[T, P]) ObserveSend(sent host.Message) P {
	if message, isWhole := sent.(P); isWhole {
		return message
	}
	fragment, isFragment := sent.(*broadcast.Fragment[P])
	if !isFragment || len(fragment.ForwardTo) == 0 {
		return nil
	}
	if fragment.Manifest != o.manifest {
		o.manifest, o.decoder = fragment.Manifest, erasure.NewDecoder(fragment.Manifest.Commitment)
	}
	message := P(new(T))
	if hasCompleted, _ := o.decoder.AddFragment(&fragment.Part); !hasCompleted {
		return nil
	}
	if payload, err := broadcast.DecompressPayload(o.decoder.Decode()); err != nil || codec.Decode(payload, message) != nil {
		return nil
	}
	return message
}
