package cli

import "github.com/spf13/cobra"

// NewCommandGroup returns a command that only holds subcommands.
func NewCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	return newCommandGroup(name, summary, subcommands...)
}

// RequireFlags marks flags of command as mandatory.
func RequireFlags(command *cobra.Command, names ...string) { requireFlags(command, names...) }

// AddJSONFlag adds --json to command.
func AddJSONFlag(command *cobra.Command, enabled *bool) { addJSONFlag(command, enabled) }

// PrintJSON writes value to the command's standard output as one JSON object.
func PrintJSON(command *cobra.Command, value any) error { return printJSON(command, value) }
