package cli

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/protocol"
)

// networkFlags are the flags of every command that creates a network.
type networkFlags struct {
	genesis.Shape
	genesisTime time.Time
}

func (f *networkFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.IntVar(&f.CommitteeCount, "committees", 0, "number of committees, one for each shard")
	flags.IntVar(&f.CommitteeSize, "committee-size", 0, fmt.Sprintf("seats for each committee, whose number then follows the seats; 0 keeps --committees (default %d; 0 on a development network)", genesis.ProductionCommitteeSize))
	flags.IntVar(&f.MaxCommitteeCount, "max-committees", 0, fmt.Sprintf("highest number of committees with --committee-size (default %d)", genesis.DefaultMaxCommitteeCount))
	flags.DurationVar(&f.EpochDuration, "epoch", 0, fmt.Sprintf("time between reshuffles (default %v; %v on a development network)", genesis.ProductionEpochDuration, genesis.DefaultEpochDuration))
	flags.IntVar(&f.RootSize, "root-size", 0, "least seats of the root committee; exact on a development network (default 400, and more as safety needs)")
	flags.DurationVar(&f.RootInterval, "round", 0, "time between root blocks; timeouts scale with it (default 250ms)")
	flags.DurationVar(&f.UpgradeNotice, "upgrade-notice", 0, fmt.Sprintf("least time from the scheduling of new rules to their activation (default %v)", protocol.DefaultUpgradeNotice))
	flags.TextVar(&f.Fee, "fee", f.Fee, "`amount` charged for each payee, and paid to the validators")
	flags.TextVar(&f.Bond, "bond", f.Bond, "`amount` that a seat costs; the first validators' bonds are added to the supply")
	flags.Func("account-price", fmt.Sprintf("`amount` that stays in each account, and that a smaller payment to a new payee costs (default %d fees; 0 on a development network)", genesis.FeesPerAccount), func(text string) error {
		f.AccountPrice = new(protocol.Amount)
		return f.AccountPrice.UnmarshalText([]byte(text))
	})
	addGenesisTimeFlag(flags, &f.genesisTime, "now")
}

func addGenesisTimeFlag(flags *pflag.FlagSet, genesisTime *time.Time, defaultText string) {
	flags.Func("genesis-time", "genesis `time`, in Unix seconds or RFC 3339 (default: "+defaultText+")", func(text string) (err error) {
		if seconds, err := strconv.ParseUint(text, 10, 33); err == nil {
			*genesisTime = time.Unix(int64(seconds), 0)
			return nil
		}
		if *genesisTime, err = time.Parse(time.RFC3339, text); err != nil || genesisTime.Unix() < 0 {
			return errors.New("expected Unix seconds, or a time after 1970 such as 2026-01-02T15:04:05Z")
		}
		return nil
	})
}
