// Package models checks the Promela models of the ticket, reservation and move protocols with spin.
package models

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/testenv"
)

// verifyModel runs an exhaustive search with the given macro defined, and returns its report.
func verifyModel(t *testing.T, model, macro string) string {
	testenv.RequireProgram(t, "spin")
	source, err := filepath.Abs(model)
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), "spin", "-D"+macro, "-run", "-O1", "-m1000000", source)
	command.Dir = t.TempDir()
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestProtocolsAreSafeAndInjectedBugsAreFound(t *testing.T) {
	for model, bugs := range map[string][]string{
		"ticket.pml":      {"BUG_NO_FENCE", "BUG_NO_WATERMARK", "BUG_TRUST_ANY_HOLDER", "BUG_SILENCE_IS_PROOF"},
		"reservation.pml": {"BUG_NO_HOLD", "BUG_KEEP_EXPIRED_LEASE", "BUG_IGNORE_LEASE_LIMIT", "BUG_COMMIT_AT_ONCE"},
		"move.pml": {
			"BUG_NO_PREPARE", "BUG_END_WITHOUT_SEAL", "BUG_DROP_COUNTS", "BUG_TRUST_GATEWAY_CATALOG", "BUG_SKIP_OPAQUE_IDS",
		},
	} {
		t.Run(model, func(t *testing.T) {
			t.Parallel()
			report := verifyModel(t, model, "NO_BUG")
			t.Log(report)
			require.Contains(t, report, "errors: 0")
			require.NotContains(t, report, "max search depth too small")
			require.NotContains(t, report, "Search not completed")
			for _, bug := range bugs {
				require.Contains(t, verifyModel(t, model, bug), "assertion violated", bug)
			}
		})
	}
}
