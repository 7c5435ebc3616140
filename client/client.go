// Package client is the Go SDK of Salvora. It trusts no node: it verifies each final status and each
// balance against the root chain, from the genesis file or a checkpoint (S10). Its reads reflect its own
// writes and never run backwards (S11). It resends a transfer's bytes until a status is proven, which
// cannot pay twice (S7).
package client

import (
	"cmp"
	"fmt"
	"net"
	"time"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/internal/client/submitter"
	"github.com/salvora/salvora/internal/client/verifier"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

const (
	// DefaultValidity is the time for which a transfer from NewTransfer can execute.
	DefaultValidity = 30 * time.Second
	// DefaultMaxPending is the default of Options.MaxPending.
	DefaultMaxPending = 1 << 20
)

// ErrClosed reports a call on a closed Client, or a transfer that was unresolved at Close.
var ErrClosed = nodepool.ErrClosed

// Checkpoint is a root of trust: the root committee of one epoch. It can be stored as JSON.
type Checkpoint = receipt.Checkpoint

// Options configures a Client.
type Options struct {
	Genesis *protocol.Genesis
	// Checkpoint replaces Genesis as the root of trust. It should be less than 24 hours old. Looking up an
	// earlier transfer downloads its shard's blocks up to the checkpoint.
	Checkpoint *Checkpoint
	// URLs lists the entry nodes. The default is every API URL in Genesis, and later those of the seated validators.
	URLs []string
	// DisableDirect sends every request to an entry node, and none to a member of the owning committee.
	DisableDirect bool
	// MaxAge bounds the distance between the local clock and the root time of a read. Beyond it, the read tries other nodes,
	// and ends with ErrStale. The default is DefaultMaxAge, or 12 root intervals if that is longer.
	MaxAge time.Duration
	// AcceptFrozen is a MaxAge without limit, to read a halted network.
	AcceptFrozen bool
	// OnStale, if set, is called once by each read that keeps waiting after several stale answers. It must not block.
	OnStale func(*StaleError)
	// MaxPending bounds the unresolved transfers.
	MaxPending int
	// LocalAddress is the source of all connections, as in net.Dialer. By default the system selects it.
	LocalAddress net.Addr
}

// Client accesses one network. It is safe for concurrent use.
type Client struct {
	network   protocol.NetworkID
	genesis   *protocol.Genesis
	session   *receipt.Session
	verifier  *verifier.Verifier
	reader    *reader.Reader
	submitter *submitter.Submitter
	charges   *chargeCalculator
}

// New returns a Client without waiting for the network. The caller must Close it.
func New(options Options) (*Client, error) {
	if options.MaxPending < 0 {
		return nil, fmt.Errorf("the MaxPending option is %d, expected 0 or more", options.MaxPending)
	}
	reads, err := reader.New(reader.Options{
		Genesis: options.Genesis, Checkpoint: options.Checkpoint, URLs: options.URLs, DisableDirect: options.DisableDirect,
		MaxAge: options.MaxAge, AcceptFrozen: options.AcceptFrozen, OnStale: options.OnStale, LocalAddress: options.LocalAddress,
	})
	if err != nil {
		return nil, err
	}
	return &Client{
		network: reads.Network, genesis: reads.Genesis, session: reads.Session, verifier: reads.Verifier, reader: reads,
		submitter: submitter.Start(reads, cmp.Or(options.MaxPending, DefaultMaxPending)), charges: newChargeCalculator(reads),
	}, nil
}

// Close ends every unresolved transfer with ErrClosed, and closes all connections. Those transfers may
// still commit.
func (c *Client) Close() {
	c.reader.Close()
	c.submitter.WaitUntilStopped()
}

// GetNetworkID returns the value for protocol.Transfer.Network.
func (c *Client) GetNetworkID() protocol.NetworkID { return c.network }

// GetShard returns the shard that holds the account of address, as far as this client knows. It learns
// of a slot move from the next proof about an account of that slot.
func (c *Client) GetShard(address protocol.Address) protocol.ShardID {
	return c.session.GetOwner(address)
}
