package genesis

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/protocol"
)

// maxDevelopmentAccounts bounds Options.AccountCount; all accounts are built in memory.
const maxDevelopmentAccounts = 300_000_000

// progressAccountCount is the number of accounts between two calls of Options.OnProgress.
const progressAccountCount = 2_000_000

// Options describes a development network. Equal options give an identical network on any machine.
type Options struct {
	Seed           uint64 // determines every validator key, so the keys are not secret
	ValidatorCount int
	AccountCount   uint64
	Parameters     protocol.Parameters // Development is set regardless
	Timestamp      protocol.Timestamp
	// ProtocolVersion is Specification.ProtocolVersion.
	ProtocolVersion protocol.Version
	// GetAddresses returns a validator's registered addresses. If nil, FormatSimulatedAddress gives the peer address.
	GetAddresses func(id protocol.ValidatorID) (peerAddress, apiURL string)
	// OnProgress, if set, is called from any goroutine with the approximate number of derived accounts.
	OnProgress func(derivedCount int)
}

// seedPurpose separates the seeds that are derived from Options.Seed.
type seedPurpose byte

const (
	purposeIdentity seedPurpose = iota
	purposeVoting
)

// NewDevelopment is NewDevelopmentContext without cancellation.
func NewDevelopment(options Options) (*Network, error) {
	return NewDevelopmentContext(context.Background(), options)
}

// NewDevelopmentContext derives a development network, in which each development account holds
// protocol.DevelopmentBalance.
func NewDevelopmentContext(ctx context.Context, options Options) (*Network, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	specification := Specification{
		Timestamp:               options.Timestamp,
		Parameters:              options.Parameters,
		Validators:              make([]protocol.ValidatorInfo, options.ValidatorCount),
		Accounts:                make([]protocol.Payment, options.AccountCount),
		DevelopmentAccountCount: options.AccountCount,
		ProtocolVersion:         options.ProtocolVersion,
	}
	specification.Parameters.Development = true
	secrets := make([]*keys.Validator, options.ValidatorCount)
	for index := range secrets {
		secrets[index] = DeriveValidatorKeys(options.Seed, index)
		peerAddress, apiURL := FormatSimulatedAddress(protocol.ValidatorID(index)), ""
		if options.GetAddresses != nil {
			peerAddress, apiURL = options.GetAddresses(protocol.ValidatorID(index))
		}
		specification.Validators[index] = secrets[index].BuildInfo(peerAddress, apiURL)
	}
	err := protocol.DeriveDevelopmentAddresses(ctx, len(specification.Accounts), func(index int, address protocol.Address) {
		specification.Accounts[index] = protocol.Payment{Payee: address, Amount: protocol.DevelopmentBalance}
		if (index+1)%progressAccountCount == 0 && options.OnProgress != nil {
			options.OnProgress(index + 1)
		}
	})
	if err != nil {
		return nil, err
	}
	network, err := Build(ctx, specification)
	if err != nil {
		return nil, err
	}
	network.Keys = secrets
	return network, nil
}

// Validate checks the counts and parameters without deriving anything.
func (o Options) Validate() error {
	if o.AccountCount > maxDevelopmentAccounts {
		return fmt.Errorf("account count %d exceeds the limit of %d", o.AccountCount, maxDevelopmentAccounts)
	}
	return checkShape(o.ValidatorCount, o.Parameters)
}

// DeriveValidatorKeys returns the identity and voting keys of a development network's validator.
func DeriveValidatorKeys(seed uint64, index int) *keys.Validator {
	return &keys.Validator{
		Identity: crypto.NewSigningKey(deriveSeed(seed, purposeIdentity, index)),
		Voting:   crypto.NewBLSSecretKey(deriveSeed(seed, purposeVoting, index)),
	}
}

func deriveSeed(seed uint64, purpose seedPurpose, index int) [32]byte {
	input := binary.BigEndian.AppendUint64([]byte{byte(purpose)}, seed)
	return crypto.Sum(crypto.DomainDevelopmentValidator, binary.BigEndian.AppendUint32(input, uint32(index)))
}

// FormatSimulatedAddress returns a peer address under the reserved .invalid domain.
func FormatSimulatedAddress(id protocol.ValidatorID) string {
	return fmt.Sprintf("validator-%d.invalid:1", id)
}
