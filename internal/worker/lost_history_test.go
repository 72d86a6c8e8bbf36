package worker

import (
	"os"
	"path/filepath"
	"testing"
	"time"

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
		acks := []protocol.Ack{{Ticket: 1, Tenant: tenant, Window: 100, IsFetched: true}}
		a.host.HandleAcks(0, core.NewSession(nil), &protocol.Acks{Acks: acks})
		require.Equal(t, tenant == 2, a.host.HasUnfetchedResult(), tenant)
	}
}

func TestAckAppliesOnlyToAResultOfItsWindow(t *testing.T) {
	a, result := loadAgent(t, t.TempDir(), "cluster", "w"), newResultInWindow("saved", 100)
	restoreResult(a, result, false)
	for _, isFetched := range []bool{false, true} {
		acks := []protocol.Ack{{Ticket: 1, Tenant: 1, Window: 200, HasRead: true, IsFetched: isFetched}}
		a.host.HandleAcks(result.Result.Expiry-1, core.NewSession(nil), &protocol.Acks{Acks: acks})
		require.Equal(t, []core.UnfetchedResult{result}, a.host.ListUnfetchedResults(0))
	}
}

// loadLegacyResult returns a restarted agent with the result "old", which release 0.3.0 saved in savedWindow.
func loadLegacyResult(t *testing.T) (a *agent, savedWindow protocol.Window) {
	path, savedAt := writeLegacyResultFile(t, newSavedResult("old")), time.Now().Add(-time.Minute).Truncate(time.Second)
	require.NoError(t, os.Chtimes(path, savedAt, savedAt))
	previous := loadAgent(t, filepath.Dir(path), "cluster", "w")
	require.NoError(t, previous.saveResults())
	previous.takeover.releaseLock()
	return loadAgent(t, filepath.Dir(path), "cluster", "w"), protocol.Window(savedAt.Unix())
}

func TestLegacyResultIsNotServedForATicketAfterItWasSaved(t *testing.T) {
	for _, clockLag := range []time.Duration{0, time.Hour} {
		for windowOffset, expected := range map[protocol.Window]string{-30: "old", 1: ""} {
			a, savedWindow := loadLegacyResult(t)
			read := protocol.Read{Ticket: 1, Window: savedWindow.Start().Add(clockLag).Window() + windowOffset,
				SentAt: protocol.Time(time.Now().Add(clockLag).UnixMicro())}
			require.Equal(t, expected, readOutput(a, read), clockLag)
		}
	}
}

func TestFetchedLegacyResultIsCachedOnlyForItsWindow(t *testing.T) {
	a, savedWindow := loadLegacyResult(t)
	acks := []protocol.Ack{{Ticket: 1, Window: savedWindow, IsFetched: true}}
	a.host.HandleAcks(0, core.NewSession(nil), &protocol.Acks{Acks: acks})
	require.Empty(t, readOutput(a, protocol.Read{Ticket: 1, Window: savedWindow + 1}))
	require.Equal(t, "old", readOutput(a, protocol.Read{Ticket: 1, Window: savedWindow}))
}
