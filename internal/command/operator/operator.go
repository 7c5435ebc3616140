// Package operator owns what the operator of one validator does: creating its files, joining a live
// network, and exiting. Every result comes from a verified root state, and every step may be repeated.
package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxClaimAttempts bounds the nodes that are tried after a deposit, since some may not have seen it yet.
	maxClaimAttempts = 4
	headPollInterval = 100 * time.Millisecond
	// contactTimeout is the time after which a command that also works offline does without the network.
	contactTimeout   = 3 * time.Second
	maxContactedURLs = 16
)

// Operator acts for the validator of one configuration file. The caller must Close it.
type Operator struct {
	config   *node.Config
	genesis  *protocol.Genesis
	keys     *keys.Validator // Those of the key file that the latest state has listed, or else of key_file.
	client   *client.Client
	progress io.Writer
	openTime protocol.Timestamp
	// openEpoch is the first result of awaitEpochSinceOpen. A slow link may never get the state of the newest epoch.
	openEpoch *protocol.Epoch
	// nextDepositEpoch keeps nodes that deny a deposit from causing another before it is refunded.
	nextDepositEpoch protocol.Epoch
}

// Open reads the validator's files, without waiting for the network. maxAge is client.Options.MaxAge.
func Open(configPath string, maxAge time.Duration, progress io.Writer) (*Operator, error) {
	config, err := node.ReadConfig(configPath)
	if err != nil {
		return nil, err
	}
	genesis, genesisErr := protocol.ReadGenesis(config.GenesisFile)
	secrets, keyErr := keys.ReadValidator(config.KeyFile)
	if err := errors.Join(genesisErr, keyErr); err != nil {
		return nil, err
	}
	config.BootstrapURLs = listEntryURLs(config, genesis)
	ledgerClient, err := config.NewClient(genesis, maxAge)
	if err != nil {
		return nil, err
	}
	return &Operator{config: config, genesis: genesis, keys: secrets, client: ledgerClient, progress: progress, openTime: protocol.NewTimestamp(time.Now())}, nil
}

// listEntryURLs returns bootstrap_urls, or else the API URLs of the founders and of this validator, which may outlast them.
func listEntryURLs(config *node.Config, genesis *protocol.Genesis) (urls []string) {
	if len(config.BootstrapURLs) > 0 {
		return config.BootstrapURLs
	}
	for _, info := range genesis.Validators {
		// A genesis may hold an empty or malformed URL, which client.New refuses as an option.
		if parsed, err := url.Parse(info.APIURL); err == nil && parsed.Host != "" && (parsed.Scheme == "http" || parsed.Scheme == "https") {
			urls = append(urls, info.APIURL)
		}
	}
	rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	// The published URL may be unreachable from behind its NAT, but a TLS certificate is valid only for that name.
	if hostName, port, err := net.SplitHostPort(config.APIListenAddress); err == nil && port != "0" && config.TLSCertificateFile == "" {
		if hostName == "" || net.ParseIP(hostName).IsUnspecified() {
			hostName = "localhost"
		}
		return append(urls, (&url.URL{Scheme: "http", Host: net.JoinHostPort(hostName, port)}).String())
	}
	if config.APIURL != nil && *config.APIURL != "" {
		return append(urls, *config.APIURL)
	}
	return urls
}

// Close closes the connections.
func (o *Operator) Close() { o.client.Close() }

// GetStatus returns the validator's status at the start of the current epoch.
func (o *Operator) GetStatus(ctx context.Context) (*Status, error) {
	return o.awaitStatus(ctx, func(*rootchain.State) (bool, error) { return true, nil })
}

// fetchStateIfOnline fails after contactTimeout if no node answers. It asks them concurrently, because most founders may have left.
func (o *Operator) fetchStateIfOnline(ctx context.Context) (*rootchain.State, error) {
	contactCtx, cancel := context.WithTimeout(ctx, contactTimeout)
	defer cancel()
	urls := o.config.BootstrapURLs[max(len(o.config.BootstrapURLs)-maxContactedURLs, 0):] // The validator's own is the last.
	failures := make([]error, len(urls))
	var group sync.WaitGroup
	for index, url := range urls {
		group.Go(func() {
			if failures[index] = o.contactNode(contactCtx, url); failures[index] == nil {
				cancel()
			}
		})
	}
	if group.Wait(); len(urls) > 0 && !slices.Contains(failures, nil) {
		return nil, failures[0]
	}
	return o.client.AwaitEpochState(ctx, func(*rootchain.State) (bool, error) { return true, nil })
}

func (o *Operator) contactNode(ctx context.Context, url string) error {
	nodeClient, err := client.New(client.Options{Genesis: o.genesis, URLs: []string{url}, DisableDirect: true})
	if err != nil {
		return err
	}
	defer nodeClient.Close()
	_, err = nodeClient.GetNetworkStatus(ctx, false)
	return err
}

// GetJoinCost returns what the validator's account needs for Join. isCurrent is false if no node has proved the current
// rules, and the cost is that of the genesis.
func (o *Operator) GetJoinCost(ctx context.Context) (cost protocol.Amount, isCurrent bool) {
	parameters := &o.genesis.Parameters
	state, err := o.fetchStateIfOnline(ctx)
	if err == nil {
		parameters = &state.Parameters
	}
	if parameters.Bond > 0 {
		cost = parameters.Bond + parameters.Fee + parameters.AccountPrice
	}
	return cost, err == nil
}

// Join registers the validator, and pays the bond from its account. For a registered validator it
// publishes the configured addresses, and asks for a released seat back.
func (o *Operator) Join(ctx context.Context) (*Status, error) {
	return o.awaitStatus(ctx, func(state *rootchain.State) (bool, error) {
		entry, isRegistered := o.findEntry(state)
		request := &protocol.MembershipRequest{Info: o.config.GetAddresses().ApplyTo(entry.ValidatorInfo), Sequence: entry.Membership.RequestCount}
		if owner := o.config.Owner; owner != nil && *owner != entry.GetOwner() {
			return false, fmt.Errorf("owner is %s, but the validator is registered with owner %s, which cannot change", owner, entry.GetOwner())
		}
		if entry.Penalty.HasEquivocated {
			return false, errors.New("the validator loses its seat, because it has signed two conflicting statements; another seat needs new keys")
		}
		isCurrent := isRegistered && request.Info == entry.ValidatorInfo && entry.Membership.Status != rootchain.Released
		if err := o.config.CheckPeerAddress(request.Info.PeerAddress); err != nil {
			return false, err
		}
		if isCurrent && !entry.Membership.IsExitRequested && !entry.Penalty.IsBanned {
			return true, nil
		}
		return false, o.submitRequest(ctx, state, request)
	})
}

// Exit requests the validator's exit, which cannot be revoked.
func (o *Operator) Exit(ctx context.Context) (*Status, error) {
	getIdentity := func(state *rootchain.State) protocol.Address { return followIdentity(state, o.keys.Identity.Public()) }
	return o.awaitStatusOf(ctx, getIdentity, func(state *rootchain.State) (bool, error) {
		if entry := findSeat(state, o.keys.Identity.Public()); entry != nil && entry.Membership.IsExitRequested {
			return true, nil
		}
		entry, _ := o.findEntry(state)
		request := &protocol.MembershipRequest{Info: entry.ValidatorInfo, Sequence: entry.Membership.RequestCount, IsExit: true}
		return false, o.submitRequest(ctx, state, request)
	})
}

// findEntry returns the validator's registry entry, or one that holds only its keys.
func (o *Operator) findEntry(state *rootchain.State) (entry *rootchain.Validator, isRegistered bool) {
	if id, isRegistered := state.FindIdentity(o.keys.Identity.Public()); isRegistered {
		return &state.Validators[id], true
	}
	entry = &rootchain.Validator{ValidatorInfo: o.keys.BuildInfo("", "")}
	if o.config.Owner != nil {
		entry.Owner = *o.config.Owner
	}
	return entry, false
}

// submitRequest fails at once if the verified state refuses request, and so before any payment.
func (o *Operator) submitRequest(ctx context.Context, state *rootchain.State, request *protocol.MembershipRequest) error {
	_, isRegistered := o.findEntry(state)
	if !isRegistered { // A read may be max age old, and so precede the registration that an earlier command has reported.
		if epoch, err := o.awaitEpochSinceOpen(ctx); err != nil || epoch > state.Epoch {
			return err
		}
	}
	request.Sign(state.Network, o.keys.Identity, o.keys.Voting)
	err := state.CheckMembershipRequest(request)
	if err != nil && !errors.Is(err, rootchain.ErrNoDeposit) && !errors.Is(err, rootchain.ErrRequestTooEarly) {
		return err
	}
	submit := func(ctx context.Context) error { return o.client.SubmitMembershipRequest(ctx, request) }
	// Only a node knows of a deposit since the start of the epoch. A needless one is refunded.
	if err = o.submitInEpoch(ctx, state.Epoch, submit); errors.Is(err, client.ErrNoDeposit) && !isRegistered && state.Epoch >= o.nextDepositEpoch {
		o.nextDepositEpoch = state.Epoch + rootchain.DepositEpochs + 1
		if err := o.payBond(ctx, &state.Parameters); err != nil {
			return err
		}
		for attempt := 0; attempt < maxClaimAttempts && errors.Is(err, client.ErrNoDeposit); attempt++ {
			err = o.submitInEpoch(ctx, state.Epoch, submit)
		}
	}
	if err != nil && !errors.Is(err, client.ErrNoDeposit) {
		return err
	}
	fmt.Fprintf(o.progress, "Sent the request; waiting for epoch %d, whose state can prove it\n", state.Epoch+1)
	return nil
}

// awaitEpochSinceOpen returns the epoch of a root block that is not older than the Operator.
func (o *Operator) awaitEpochSinceOpen(ctx context.Context) (protocol.Epoch, error) {
	for o.openEpoch == nil {
		heads, err := o.client.GetHeads(ctx)
		if err != nil {
			return 0, err
		}
		if heads.Timestamp >= o.openTime {
			o.openEpoch = &heads.Epoch
		} else if !realtime.Sleep(ctx, headPollInterval) {
			return 0, fmt.Errorf("wait for a root block after %s: %w", o.openTime.Time().Format(time.RFC3339), context.Cause(ctx))
		}
	}
	return *o.openEpoch, nil
}

func (o *Operator) payBond(ctx context.Context, parameters *protocol.Parameters) error {
	address := protocol.Address(o.keys.Identity.Public())
	balance, err := o.client.GetBalance(ctx, address)
	if err != nil {
		return err
	}
	if spendable := parameters.GetSpendableAmount(balance.Amount); spendable < parameters.Bond+parameters.Fee {
		return fmt.Errorf("nothing was sent: account %s holds %d, expected at least the bond of %d plus the fee of %d and the account price of %d",
			address, balance.Amount, parameters.Bond, parameters.Fee, parameters.AccountPrice)
	}
	fmt.Fprintf(o.progress, "Depositing the bond of %d; it is refunded unless a join claims it\n", parameters.Bond)
	if _, err := o.client.Pay(ctx, o.keys.Identity, protocol.GetBondAddress(), parameters.Bond); err != nil {
		return fmt.Errorf("deposit the bond (it is safe to repeat the command): %w", err)
	}
	return nil
}

func (o *Operator) awaitStatus(ctx context.Context, isDone func(*rootchain.State) (bool, error)) (*Status, error) {
	return o.awaitStatusOf(ctx, func(*rootchain.State) protocol.Address { return o.keys.Identity.Public() }, isDone)
}

// awaitStatusOf returns the status of getIdentity in the first epoch whose state satisfies isDone.
func (o *Operator) awaitStatusOf(ctx context.Context, getIdentity func(*rootchain.State) protocol.Address, isDone func(*rootchain.State) (bool, error)) (*Status, error) {
	hasState := false
	state, err := o.client.AwaitEpochState(ctx, func(state *rootchain.State) (bool, error) {
		hasState = true
		files, err := o.config.ReadKeyFiles() // The keys may change during the wait.
		if err != nil {
			return false, err
		}
		o.keys = cmp.Or(files.SelectRegistered(state), o.keys)
		entry, _ := o.findEntry(state)
		if err := o.config.CheckVotingKey(o.keys, entry.VotingKey); err != nil {
			return false, err
		}
		return isDone(state)
	})
	if !hasState && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return nil, fmt.Errorf("%w; if those nodes have left the network, set bootstrap_urls to the API URLs of current validators", err)
	}
	if err != nil {
		return nil, err
	}
	identity := getIdentity(state)
	balance, err := o.client.GetBalance(ctx, identity)
	if err != nil {
		return nil, err
	}
	status := newStatus(state, identity, balance.Amount, o.config.DataDirectory)
	status.AsOf = balance.Timestamp.Time()
	return status, nil
}
