package cli

import (
	"github.com/spf13/cobra"

	"github.com/salvora/salvora/protocol"
)

func (f *verifyFlags) addOnlineFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.BoolVar(&f.isOnline, "online", false, "also fail as forked unless the live chain contains the proof's root block")
	flags.StringSliceVar(&f.urls, "url", nil, "with --online, API `URLs` of the only nodes to contact (default: those in the genesis)")
	flags.DurationVar(&f.timeout, "timeout", defaultEpochTimeout, "with --online, time after which the command stops waiting")
	addMaxAgeFlag(command, &f.maxAge)
	command.MarkFlagsMutuallyExclusive("online", "checkpoint")
}

// checkLiveChain takes the root header of a verified proof. checkContinuedChain has checked one of an earlier network.
func (f *verifyFlags) checkLiveChain(command *cobra.Command, root *protocol.RootHeader) error {
	if err := checkPositiveFlags(command, "timeout", maxAgeFlag); err != nil {
		return err
	}
	if err := f.openClient(); err != nil {
		return err
	}
	defer f.client.Close()
	if root.Network != f.client.GetNetworkID() {
		return nil
	}
	ctx, cancel := applyTimeoutFlag(command, f.timeout)
	defer cancel()
	err := f.client.CheckRootBlock(ctx, root.GetReference())
	f.asOf = f.getAsOf()
	return addNextStep(command, err)
}
