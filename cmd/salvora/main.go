// Command salvora runs validators and local clusters, and sends, measures and audits payments.
package main

import (
	"os"

	"github.com/salvora/salvora/internal/command/cli"
)

func main() { os.Exit(cli.Execute(cli.NewRootCommand())) }
