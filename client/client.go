// Package client is the Go SDK of Salvora. It trusts no node: it verifies each final status and each
// balance against the root chain, from the genesis file or a checkpoint (S10). Its reads reflect its own
// writes and never run backwards (S11). It resends a transfer's bytes until a status is proven, which
// cannot pay twice (S7).
package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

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
var ErrClosed = errors.New("client is closed")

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
	network           protocol.NetworkID
	shardCount        int
	genesis           *protocol.Genesis
	initialCheckpoint Checkpoint

	session     *receipt.Session
	verifier    *verifier
	directory   *directory
	tracker     *tracker
	history     *transitionHistory
	segments    *segmentCache
	payees      *payeeCache
	tokenChecks singleflight.Group

	getAccountReader func() *Client // Calls newAccountReader once.
}

// New returns a Client without waiting for the network. The caller must Close it.
func New(options Options) (*Client, error) {
	genesis := options.Genesis
	if genesis == nil {
		return nil, errors.New("the Genesis option is required")
	}
	if options.MaxPending < 0 {
		return nil, fmt.Errorf("the MaxPending option is %d, expected 0 or more", options.MaxPending)
	}
	if options.MaxAge < 0 {
		return nil, fmt.Errorf("the MaxAge option is %v, expected 0 or more", options.MaxAge)
	}
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", err)
	}
	checkpoint := options.Checkpoint
	if checkpoint == nil {
		checkpoint = new(receipt.NewGenesisCheckpoint(genesis))
	} else if err := checkpoint.Validate(genesis.NetworkID()); err != nil {
		return nil, err
	}

	ctx, cancel := context.WithCancelCause(context.Background())
	nodes, err := newDirectory(ctx, options)
	if err != nil {
		cancel(err)
		return nil, err
	}
	shardCount := genesis.Parameters.ShardCount
	c := &Client{
		network: checkpoint.Network, shardCount: shardCount,
		genesis: genesis, initialCheckpoint: *checkpoint,
		session: receipt.NewGenesisSession(&genesis.Parameters), directory: nodes,
	}
	c.verifier = newVerifier(c, options, cancel)
	nodes.verifier, nodes.fetchLaterState, nodes.registryEpoch = c.verifier, c.fetchNewEpochState, checkpoint.Epoch
	c.ResumeSession(checkpoint.RootBlock)
	c.history, c.segments = newTransitionHistory(c.verifier), newSegmentCache(c)
	c.payees = newPayeeCache()
	c.getAccountReader = sync.OnceValue(c.newAccountReader)
	c.tracker = startTracker(ctx, c, options.MaxPending)
	return c, nil
}

// Close ends every unresolved transfer with ErrClosed, and closes all connections. Those transfers may
// still commit.
func (c *Client) Close() {
	c.verifier.closeClient(ErrClosed)
	<-c.tracker.stopped
	c.directory.httpClient.CloseIdleConnections()
}

// GetCheckpoint returns the newest verified root committee and root block, from which a later Client can start.
func (c *Client) GetCheckpoint() Checkpoint {
	root := c.GetRootBlock() // Read first, so that the committee is not older.
	checkpoint := c.verifier.light.GetCheckpoint()
	checkpoint.RootBlock, checkpoint.GenesisCommittee = root, new(c.verifier.getGenesisCheckpoint().Committee).Hash()
	checkpoint.SetGenesisFields(c.genesis)
	checkpoint.SetRules(c.GetRules())
	return checkpoint
}

// GetNetworkID returns the value for protocol.Transfer.Network.
func (c *Client) GetNetworkID() protocol.NetworkID { return c.network }

// GetFees returns the protocol.Transfer.MaxCharge that covers paymentCount payments to existing accounts, by GetPriceLimits.
func (c *Client) GetFees(paymentCount int) protocol.Amount {
	return c.GetPriceLimits().Fee * protocol.Amount(paymentCount)
}

// GetShard returns the shard that holds the account of address, as far as this client knows. It learns
// of a slot move from the next proof about an account of that slot.
func (c *Client) GetShard(address protocol.Address) protocol.ShardID {
	return c.session.GetOwner(address)
}

// NewTransfer returns a signed transfer with a random id, valid for DefaultValidity, that may cost only its fees. To survive a crash
// without paying twice, store it before submitting it. Until the client has verified a recent block, the call
// waits a few seconds for one: the anchor follows block time, and a local clock beyond Options.MaxAge of it gives ErrStale.
func (c *Client) NewTransfer(key *protocol.SigningKey, reference []byte, payments ...protocol.Payment) (*protocol.Transfer, error) {
	c.awaitPrices()
	return c.NewTransferWithCharge(key, c.GetFees(len(payments)), reference, payments...)
}

// NewTransferWithCharge is NewTransfer for a transfer that may cost maxCharge, such as the result of GetRequiredCharge.
// If that exceeds the fees, the transfer is anchored at the present and so valid for protocol.ExecutionWindow: a faulty
// leader could prove a payee absent at any time from the anchor on (S23).
func (c *Client) NewTransferWithCharge(
	key *protocol.SigningKey, maxCharge protocol.Amount, reference []byte, payments ...protocol.Payment,
) (*protocol.Transfer, error) {
	transfer := &protocol.Transfer{Network: c.network, Payer: key.Public(), Reference: slices.Clone(reference), Payments: slices.Clone(payments)}
	if err := transfer.Validate(c.network); err != nil {
		return nil, err
	}
	if _, err := c.setOwnFields(transfer, len(payments), maxCharge); err != nil {
		return nil, err
	}
	transfer.Sign(key)
	return transfer, nil
}

// setOwnFields gives a new transfer that costs feeCount fees its id, anchor and MaxCharge. It returns the block time.
func (c *Client) setOwnFields(transfer *protocol.Transfer, feeCount int, maxCharge protocol.Amount) (protocol.Timestamp, error) {
	if fees := c.GetRules().Fee * protocol.Amount(feeCount); maxCharge < fees {
		return 0, &ChargeError{Required: fees, Limit: maxCharge}
	}
	now, err := c.getSigningTime()
	if err != nil {
		return 0, err
	}
	transfer.AnchorTime, transfer.MaxCharge = protocol.GetAnchorTime(now.Add(DefaultValidity)), maxCharge
	if maxCharge > c.GetFees(feeCount) {
		transfer.AnchorTime = now
	}
	rand.Read(transfer.ID[:])
	return now, nil
}
