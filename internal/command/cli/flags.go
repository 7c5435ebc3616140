package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// RequireFlags marks flags of command as mandatory.
func RequireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

// IsRepeatable reports whether flag keeps each of its values. Its type or its help text declares that.
func IsRepeatable(flag *pflag.Flag) bool {
	_, isList := flag.Value.(pflag.SliceValue)
	return isList || strings.Contains(flag.Usage, "repeatable")
}

// checkDroppedFlags refuses arguments of which command would ignore some: different values of a flag that keeps only the last, and
// an empty path, which is the same as none.
func checkDroppedFlags(command *cobra.Command, arguments []string) error {
	values, flags := make(map[string]string), pflag.NewFlagSet(command.Name(), pflag.ContinueOnError) // Parsing replaces a set's arguments.
	flags.AddFlagSet(command.Flags())
	err := flags.ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		if earlier, isSet := values[flag.Name]; isSet && earlier != value && !IsRepeatable(flag) {
			return fmt.Errorf("--%s has the values %q and %q, expected one", flag.Name, earlier, value)
		}
		if placeholder, _ := pflag.UnquoteUsage(flag); value == "" && placeholder == "file" {
			return fmt.Errorf("--%s is empty, expected a file", flag.Name)
		}
		values[flag.Name] = value
		return nil
	})
	if err != nil {
		return command.FlagErrorFunc()(command, err)
	}
	return nil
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
