package main

import (
	"testing"

	"github.com/salvora/salvora/internal/command/cli/clitest"
)

func TestMain(m *testing.M) { clitest.RunTestsOrMain(m, main) }
