// Command salvora runs validators and local clusters, and sends, measures and audits payments.
package main

import (
	"os"
	"runtime"

	"github.com/salvora/salvora/internal/command/cli"
)

// heapProfileBytes is the mean allocation between two samples of the heap profile. At the runtime's default, their
// stack walks take 0.7% of a validator's CPU time.
const heapProfileBytes = 8 << 20

func main() {
	runtime.MemProfileRate = heapProfileBytes
	os.Exit(cli.Execute(cli.NewRootCommand()))
}
