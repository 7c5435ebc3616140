package protocol

import "github.com/salvora/salvora/internal/platform/codec"

// MaxEarlySourcesPerShard times the shard count bounds ShardHeader.EarlySources.
const MaxEarlySourcesPerShard = 2

// CreditSource names a block of another shard whose credits a block applies before that one is final. The
// root records the dependent header only after a source header with this OutboxRoot (S4, S9).
type CreditSource struct {
	Shard      ShardID
	Height     Height
	OutboxRoot Hash
}

// Code implements codec.Value.
func (s *CreditSource) Code(c *codec.Codec) {
	codec.Uint(c, &s.Shard)
	codec.Uint(c, &s.Height)
	s.OutboxRoot.Code(c)
}
