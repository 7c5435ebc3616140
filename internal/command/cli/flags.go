package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

// RequireFlags marks flags of command as mandatory.
func RequireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

// AddJSONFlag adds --json to command.
func AddJSONFlag(command *cobra.Command, enabled *bool) {
	command.Flags().BoolVar(enabled, "json", false, "print one JSON object")
}

// checkPositiveFlags refuses an explicit zero or negative value, because zero selects a default.
func checkPositiveFlags(command *cobra.Command, names ...string) error {
	for _, name := range names {
		flag := command.Flags().Lookup(name)
		if value := flag.Value.String(); flag.Changed && (value == "0" || value == "0s" || strings.HasPrefix(value, "-")) {
			return fmt.Errorf("--%s is %s, expected a positive value", name, value)
		}
	}
	return nil
}

// applyTimeoutFlag returns a context of command that ends after timeout, with a cause that names the flag.
func applyTimeoutFlag(command *cobra.Command, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(command.Context(), timeout, fmt.Errorf("--timeout of %v expired", timeout))
}
