package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"

	"github.com/floorguard/floorguard/internal/net/transport"
)

// discoveredGuardsVariable passes transport.NewEpochError.DiscoveredGuards to the restarted process.
const discoveredGuardsVariable = "FLOORGUARD_DISCOVERED_GUARDS"

func getDiscoveredGuards() []string { return strings.Fields(os.Getenv(discoveredGuardsVariable)) }

func isRestartRequired(cause error) bool {
	newEpoch, isNewEpoch := errors.AsType[*transport.NewEpochError](cause)
	return isNewEpoch && newEpoch.IsRestartRequired
}

// restartProcess replaces the process with a new one that has the same arguments and process ID, so that no
// state of an earlier epoch remains and no supervisor is needed. It returns only an error.
func restartProcess(cause error) error {
	executable, err := os.Executable()
	if newEpoch, hasGuards := errors.AsType[*transport.NewEpochError](cause); hasGuards && err == nil {
		err = os.Setenv(discoveredGuardsVariable, strings.Join(newEpoch.DiscoveredGuards, " "))
	}
	if err == nil {
		err = syscall.Exec(executable, os.Args, os.Environ())
	}
	return fmt.Errorf("restarting for a new epoch: %w", err)
}
