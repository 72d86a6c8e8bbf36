package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"

	"github.com/floorguard/floorguard/internal/gateway"
	"github.com/floorguard/floorguard/internal/net/transport"
)

// discoveredGuardsVariable passes transport.NewEpochError.DiscoveredGuards to the restarted process.
const discoveredGuardsVariable = "FLOORGUARD_DISCOVERED_GUARDS"

func getDiscoveredGuards() []string { return strings.Fields(os.Getenv(discoveredGuardsVariable)) }

// unreportedCountsVariable passes gateway.EpochEndError.Unreported to the restarted process, as JSON.
const unreportedCountsVariable = "FLOORGUARD_UNREPORTED_COUNTS"

func getUnreportedCounts() (counts gateway.UnreportedCounts, err error) {
	if encoded := os.Getenv(unreportedCountsVariable); encoded != "" {
		if err := json.Unmarshal([]byte(encoded), &counts); err != nil {
			return counts, fmt.Errorf("invalid %s: %w", unreportedCountsVariable, err)
		}
	}
	return counts, nil
}

func setUnreportedCounts(counts gateway.UnreportedCounts) error {
	encoded, err := json.Marshal(counts)
	if err != nil {
		return err
	}
	return os.Setenv(unreportedCountsVariable, string(encoded))
}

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
	if epochEnd, isGateway := errors.AsType[*gateway.EpochEndError](cause); isGateway && err == nil {
		err = setUnreportedCounts(epochEnd.Unreported)
	}
	if err == nil {
		err = syscall.Exec(executable, os.Args, os.Environ())
	}
	return fmt.Errorf("restarting for a new epoch: %w", err)
}
