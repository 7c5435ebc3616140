package simplex

import (
	"cmp"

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
func (p Position) IsBefore(other Position) bool { return p.Compare(other) < 0 }

// Compare orders positions as cmp.Compare does.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.View, other.View))
}

// Max returns the later of p and other.
func (p Position) Max(other Position) Position {
	if p.IsBefore(other) {
		return other
	}
	return p
}
