package main

import (
	"os"
	"testing"

	"github.com/salvora/salvora/internal/command/cli/clitest"
)

func TestMain(m *testing.M) {
	clitest.RunTestsOrMain(m, func() {
		if len(os.Args) == 3 && os.Args[1] == cloneCommand {
			runClone(os.Args[2])
		} else {
			main()
		}
	})
}
