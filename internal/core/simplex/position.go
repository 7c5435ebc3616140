package simplex

import (
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// Position identifies a view among those of all epochs.
type Position struct {
	Epoch protocol.Epoch
	View  protocol.View
}

// Code implements codec.Value.
func (p *Position) Code(c *codec.Codec) {
	codec.Uint(c, &p.Epoch)
	codec.Uint(c, &p.View)
}

// IsBefore reports whether p precedes other.
func (p Position) IsBefore(other Position) bool {
	return p.Epoch < other.Epoch || p.Epoch == other.Epoch && p.View < other.View
}

// Max returns the later of p and other.
func (p Position) Max(other Position) Position {
	if p.IsBefore(other) {
		return other
	}
	return p
}
