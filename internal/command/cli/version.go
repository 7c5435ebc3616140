package cli

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

type versionResult struct {
	// Version is the module version that the Go tool derives from the tag or the commit.
	Version   string `json:"version"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
}

func (r versionResult) WriteText(writer io.Writer) error {
	_, err := fmt.Fprintln(writer, "salvora", r.Version, r.GoVersion, r.Platform)
	return err
}

func newVersionCommand() *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:   "version",
		Short: "Print the version of this program",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			build, isAvailable := debug.ReadBuildInfo()
			if !isAvailable {
				return errors.New("the executable has no build information")
			}
			return PrintResult(command, versionResult{build.Main.Version, build.GoVersion, runtime.GOOS + "/" + runtime.GOARCH}, asJSON)
		},
	}
	AddJSONFlag(command, &asJSON)
	return command
}
