// Package clitest lets a test binary act as floorguard, so that a test starts nodes without building the program.
package clitest

import (
	"os"
	"strings"
	"testing"

	"github.com/floorguard/floorguard/internal/cli"
)

// RunCommandOrTests runs the floorguard command in os.Args if its first argument is not a flag,
// and otherwise the tests of m. Call it from TestMain. It exits the process.
func RunCommandOrTests(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Main())
	}
	os.Exit(m.Run())
}
