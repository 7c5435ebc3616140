package cli

import (
	"errors"
	"os/signal"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/service/node"
)

// prepareDaemon configures the process of a long-running server, for which SIGHUP means a reload and not an exit.
func prepareDaemon(command *cobra.Command) {
	signal.Ignore(syscall.SIGPIPE) // A closed log must not end the process.
	signal.Ignore(syscall.SIGHUP)  // Undoes the subscription of Execute.
	command.SetErr(node.NewLogWriter(command.ErrOrStderr()))
	printWarning(command, limitHeap(memlimit.FromCgroup))
}

// limitHeap makes the garbage collector keep the process within a container's memory limit, unless GOMEMLIMIT is set.
func limitHeap(readLimit memlimit.Provider) error {
	_, err := memlimit.Set(memlimit.WithProvider(readLimit))
	if errors.Is(err, memlimit.ErrNoCgroup) || errors.Is(err, memlimit.ErrCgroupsNotSupported) {
		return nil
	}
	return err
}
