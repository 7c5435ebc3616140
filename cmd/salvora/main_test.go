package main

import (
	"os"
	"testing"

	"github.com/salvora/salvora/internal/command/cli/clitest"
)

func TestMain(m *testing.M) {
	clitest.RunTestsOrMain(m, func() {
		switch {
		case len(os.Args) == 3 && os.Args[1] == cloneCommand:
			runClone(os.Args[2])
		case len(os.Args) == 4 && os.Args[1] == paidServerCommand:
			runPaidServer(os.Args[2], os.Args[3])
		default:
			main()
		}
	})
}
