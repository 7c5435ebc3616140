package cli

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

// PrintResult writes result to the command's standard output, as JSON or as text.
func PrintResult(command *cobra.Command, result interface{ WriteText(io.Writer) error }, asJSON bool) error {
	if asJSON {
		return PrintJSON(command, result)
	}
	return result.WriteText(command.OutOrStdout())
}

// PrintJSON writes value to the command's standard output as one JSON object.
func PrintJSON(command *cobra.Command, value any) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// printFields writes fields as JSON, or else text as a line.
func printFields(command *cobra.Command, fields map[string]any, text string, asJSON bool) error {
	if asJSON {
		return PrintJSON(command, fields)
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), text)
	return err
}

// printWarning reports an error that must not change the exit code. err may be nil.
func printWarning(command *cobra.Command, err error) {
	if err != nil {
		command.PrintErrln("Warning:", err)
	}
}
