// Command salvora-lab injects faults into Salvora networks and checks the ledger's guarantees.
package main

import (
	"os"

	"github.com/salvora/salvora/internal/command/cli"
	"github.com/salvora/salvora/internal/lab/labcli"
)

func main() { os.Exit(cli.Execute(labcli.NewRootCommand())) }
