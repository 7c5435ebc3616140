package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/operator"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/protocol"
)

func (c *Cluster) countFounders() int { return len(ListRunnableValidators(c.Genesis)) }

// openJoiners appends the validators whose directories follow those of c.Validators.
func (c *Cluster) openJoiners() error {
	for index := len(c.Validators); ; index++ {
		validator := Validator{Index: index, Local: true, Directory: getValidatorDirectory(c.Directory, index)}
		if _, err := os.Stat(validator.getPath(configFileName)); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		config, err := node.ReadConfig(validator.getPath(configFileName))
		if err != nil || config.APIURL == nil {
			return err
		}
		validator.APIURL = *config.APIURL
		c.Validators = append(c.Validators, validator)
	}
}

// ListJoiners returns the indices of the validators that CreateJoiners has added.
func (c *Cluster) ListJoiners() (indices []int) {
	for index := c.countFounders(); index < len(c.Validators); index++ {
		indices = append(indices, index)
	}
	return indices
}

// ListEntryURLs returns client.Options.URLs: none before the first joiner, and then all, because the founders may have left.
func (c *Cluster) ListEntryURLs() (urls []string) {
	for _, index := range rand.Perm(len(c.Validators)) {
		if address := c.Validators[index].APIURL; address != "" && len(c.Validators) > c.countFounders() {
			urls = append(urls, address)
		}
	}
	return urls
}

// Add creates count validators, joins and starts them, and waits until they are ready. It also completes an interrupted Add.
func (c *Cluster) Add(ctx context.Context, count int) error {
	if err := c.CreateJoiners(ctx, count); err != nil {
		return err
	}
	var pending []int
	for _, index := range c.ListJoiners() {
		if _, err := os.Stat(c.Validators[index].getPath(pidFileName)); err != nil { // It has never started.
			pending = append(pending, index)
		}
	}
	if err := c.FundJoiners(ctx, 1, pending...); err != nil {
		return err
	}
	if err := c.Join(ctx, pending...); err != nil {
		return err
	}
	return c.WaitReady(ctx, pending...)
}

// CreateJoiners writes the directories of count further validators, as "salvora validator init" does. Unlike the other
// methods, it is not safe for concurrent use.
func (c *Cluster) CreateJoiners(ctx context.Context, count int) error {
	if len(c.ListLocal()) < max(len(c.Validators), c.countFounders()) {
		return fmt.Errorf(`cluster %s spans several machines; add validators with "salvora validator init" and "salvora validator join"`, c.Directory)
	}
	lock, err := lockDirectory(ctx, c.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	var reservation portReservation
	defer reservation.release()
	addresses, err := reservation.assignAddresses(ctx, Options{ValidatorCount: count})
	if err = errors.Join(err, c.openJoiners()); err != nil {
		return err
	}
	for offset, address := range addresses {
		config := newConfig(address)
		config.PeerAddress, config.APIURL = new(address.getPeerAddress()), new(address.getAPIURL())
		if _, err := operator.CreateDirectory(getValidatorDirectory(c.Directory, len(c.Validators)+offset), c.Genesis, config); err != nil {
			return err
		}
	}
	return c.openJoiners()
}

func newConfig(address validatorAddress) node.Config {
	return node.Config{
		GenesisFile:           filepath.Join("..", "..", genesis.FileName),
		GenesisStateDirectory: filepath.Join("..", "..", genesis.StateDirectoryName),
		KeyFile:               filepath.Join(keysDirectoryName, keyFileName),
		DataDirectory:         dataDirectoryName,
		CPUTimeFile:           cpuTimeFileName,
		LogFile:               logFileName,
		LimitsFile:            limitsFileName,
		PeerListenAddress:     address.getListenAddress(peerPort),
		APIListenAddress:      address.getListenAddress(apiPort),
		AdminListenAddress:    address.getListenAddress(adminPort),
	}
}

// ReadIdentity returns the identity in the validator's key file.
func (v *Validator) ReadIdentity() (protocol.Address, error) {
	config, err := node.ReadConfig(v.getPath(configFileName))
	if err != nil {
		return protocol.Address{}, err
	}
	key, err := keys.ReadAccount(config.KeyFile)
	if err != nil {
		return protocol.Address{}, err
	}
	return key.Public(), nil
}

// FundJoiners pays each of indices priceFactor times what a join costs, from the development account with its index.
func (c *Cluster) FundJoiners(ctx context.Context, priceFactor protocol.Amount, indices ...int) error {
	payer, err := client.New(client.Options{Genesis: c.Genesis})
	if err != nil {
		return err
	}
	defer payer.Close()
	if _, err := payer.GetHeads(ctx); err != nil || payer.GetRules().Bond == 0 {
		return err
	}
	rules := payer.GetRules()
	cost := priceFactor * (rules.Bond + rules.Fee + rules.AccountPrice)
	payments, ctx := errgroup.WithContext(ctx)
	for _, index := range indices {
		payments.Go(func() error {
			identity, err := c.Validators[index].ReadIdentity()
			if err == nil {
				_, err = payer.Pay(ctx, protocol.DeriveDevelopmentKey(uint64(index)%max(c.Genesis.DevelopmentAccountCount, 1)), identity, cost)
			}
			if err != nil {
				return fmt.Errorf("pay validator %d the %d units of its join: %w", index, cost, err)
			}
			return nil
		})
	}
	return payments.Wait()
}

// RunOperator runs one of the operator's commands for the validator at index.
func (c *Cluster) RunOperator(ctx context.Context, index int, run func(*operator.Operator, context.Context) (*operator.Status, error)) (*operator.Status, error) {
	o, err := operator.Open(c.Validators[index].getPath(configFileName), 0, io.Discard)
	if err != nil {
		return nil, err
	}
	defer o.Close()
	status, err := run(o, ctx)
	if err != nil {
		return nil, fmt.Errorf("validator %d: %w", index, err)
	}
	return status, nil
}

// Join registers and starts the validators at indices. It sends each join once the previous one is recorded, so that
// their IDs equal their indices, but waits for all proofs together, because those take until the end of an epoch.
func (c *Cluster) Join(ctx context.Context, indices ...int) error {
	observer, err := client.New(client.Options{Genesis: c.Genesis})
	if err != nil {
		return err
	}
	defer observer.Close()
	joins, joinCtx := errgroup.WithContext(ctx)
	for _, index := range indices {
		joins.Go(func() error {
			_, err := c.RunOperator(joinCtx, index, (*operator.Operator).Join)
			return err
		})
		for realtime.Sleep(joinCtx, minReadyPollInterval) {
			if status, err := observer.GetNetworkStatus(joinCtx, true); err == nil && len(status.GetValidators()) > index {
				reportProgress(c.Progress, "Registered validator %d", index)
				break
			}
		}
	}
	if err := joins.Wait(); err != nil {
		return err
	}
	return c.Start(ctx, indices...)
}
