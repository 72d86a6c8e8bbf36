package worker

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

func newResultInWindow(body string, window protocol.Window) core.UnfetchedResult {
	result := newSavedResult(body)
	result.Tenant, result.Result.Tenant, result.Result.Window = 1, 1, window
	return result
}

func restoreResult(a *agent, result core.UnfetchedResult, isFetched bool) {
	if isFetched {
		a.host.RestoreFetchedResults(0, []core.FetchedResult{result})
	} else {
		a.host.RestoreResult(&result)
	}
}

func TestSavedResultIsServedOnlyForItsTenantAndWindow(t *testing.T) {
	for _, isFetched := range []bool{false, true} {
		directory := t.TempDir()
		previous := loadAgent(t, directory, "cluster", "w")
		restoreResult(previous, newResultInWindow("saved", 100), isFetched)
		require.NoError(t, previous.saveResults())
		require.Empty(t, previous.saveFetchedResults())
		previous.takeover.releaseLock()
		a := loadAgent(t, directory, "cluster", "w")
		require.Empty(t, readOutput(a, protocol.Read{Ticket: 1, Tenant: 2, Window: 100}), isFetched)
		require.Empty(t, readOutput(a, protocol.Read{Ticket: 1, Tenant: 1, Window: 200}), isFetched)
		require.Equal(t, "saved", readOutput(a, protocol.Read{Ticket: 1, Tenant: 1, Window: 100}), isFetched)
	}
}

func TestResultOfALostHistoryReplacesNoLaterResult(t *testing.T) {
	for _, isFetched := range []bool{false, true} {
		a := loadAgent(t, t.TempDir(), "cluster", "w")
		restoreResult(a, newResultInWindow("lost", 100), isFetched)
		restoreResult(a, newResultInWindow("current", 200), isFetched)
		restoreResult(a, newResultInWindow("lost", 100), isFetched)
		require.Equal(t, "current", readOutput(a, protocol.Read{Ticket: 1, Tenant: 1, Window: 200}), isFetched)
	}
}

func TestAckReleasesOnlyAResultOfItsTenant(t *testing.T) {
	a := loadAgent(t, t.TempDir(), "cluster", "w")
	restoreResult(a, newResultInWindow("saved", 100), false)
	for _, tenant := range []protocol.TenantID{2, 1} {
		acks := []protocol.Ack{{Ticket: 1, Tenant: tenant, IsFetched: true}}
		a.host.HandleAcks(0, core.NewSession(nil), &protocol.Acks{Acks: acks})
		require.Equal(t, tenant == 2, a.host.HasUnfetchedResult(), tenant)
	}
}

func TestDocumentedDowngradeRestoresTheLegacyResultFile(t *testing.T) {
	manual, err := os.ReadFile("../../docs/operations.md")
	require.NoError(t, err)
	script := regexp.MustCompile("mv legacy-results[^`]*").Find(manual)
	path := writeLegacyResultFile(t, newSavedResult("old"))
	for range 2 { // The second upgrade must not find the markers of the first.
		for _, name := range []string{"other", "owner"} {
			a := loadAgent(t, filepath.Dir(path), "cluster", name)
			a.takeover.releaseLock()
			require.True(t, a.host.HasUnfetchedResult(), name)
		}
		command := exec.CommandContext(t.Context(), "sh", "-c", string(script))
		command.Dir = filepath.Dir(path)
		require.NoError(t, command.Run())
		require.FileExists(t, path)
	}
}
