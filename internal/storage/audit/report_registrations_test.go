package audit_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
)

const registrationHistorySeconds = 1000

// newRegistrationHistory has two shards, a gateway that counts every second, and gateway 2, which counts the
// seconds of counted on shard 0. Gateways register from second registryOffset on.
func newRegistrationHistory(registryOffset float64, counted protocol.WindowSpan) *audittest.History {
	history := audittest.NewHistory(2, 2, 1, 5, 5)
	start := getTime(registryOffset)
	history.AppendChange(&catalog.Change{Time: start, GatewayRegistryStart: start})
	for offset := range protocol.Window(registrationHistorySeconds) {
		window := audittest.Start + offset
		counts := &record.Counts{Counts: protocol.Counts{From: window, Through: window}}
		for index, shard := range history.Shards {
			shard.AppendEntry((window + 1).Start(), gatewayRecord, counts)
			if index == 0 && offset >= counted.First && offset <= counted.Last {
				shard.AppendEntry((window + 1).Start(), &record.Gateway{Incarnation: 1 << 60}, counts)
			}
		}
	}
	return history
}

// listIncompleteSeconds returns those of seconds whose own report marks tenant.
func listIncompleteSeconds(t *testing.T, log *audit.Log, tenant string, seconds ...float64) (marked []float64) {
	for _, second := range seconds {
		query := audit.Query{From: getTime(second).UTC(), To: getTime(second + 1).UTC(), Tenant: tenant}
		report, err := log.ComputeReport(t.Context(), query)
		require.NoError(t, err)
		if report.Contracts[0].Incomplete {
			marked = append(marked, second)
		}
	}
	return marked
}

func TestLongPartitionOfAGatewayThatDiesIsMarked(t *testing.T) {
	history := newRegistrationHistory(-1, protocol.WindowSpan{First: 5, Last: 10})
	seconds := []float64{2, 3, 4, 5, 10, 11, 400, 700, 701, 990}
	registration := protocol.GatewayRegistration{Incarnation: 1 << 60}
	for _, test := range []struct {
		last protocol.Window
		// The gateway never reaches the shard of tenant-2.
		expectedFirst, expectedSecond []float64
	}{
		{0, []float64{3, 4, 11, 400, 700, 701, 990}, seconds[1:]},
		{audittest.Start + 700, []float64{3, 4, 11, 400, 700}, seconds[1:8]},
		{audittest.Start + 10, []float64{3, 4, 11}, seconds[1:5]}, // It counted second 10, so it ran in second 11.
	} {
		registration.Windows = protocol.WindowSpan{First: audittest.Start + 3, Last: test.last}
		history.AppendChange(&catalog.Change{
			Time: getTime(registrationHistorySeconds), Gateways: []protocol.GatewayRegistration{registration},
		})
		log := openHistory(t, history)
		require.Equal(t, test.expectedFirst, listIncompleteSeconds(t, log, "tenant-1", seconds...))
		require.Equal(t, test.expectedSecond, listIncompleteSeconds(t, log, "tenant-2", seconds...))
	}
}

func TestSilenceBeforeAnUpgradeIsMarkedWithoutARegistration(t *testing.T) {
	log := openHistory(t, newRegistrationHistory(20, protocol.WindowSpan{First: 5, Last: 10}))
	require.Equal(t, []float64{11, 311}, listIncompleteSeconds(t, log, "tenant-1", 4, 10, 11, 311, 312, 400))
}

func TestLostControlSegmentLeavesNoRemovedGatewayOpen(t *testing.T) {
	registration := protocol.GatewayRegistration{
		Incarnation: 1 << 60,
		Windows:     protocol.WindowSpan{First: audittest.Start},
	}
	description := controlLog{lostSeconds: []int{50}, changes: map[int]catalog.Change{
		10: {GatewayRegistryStart: 1, PlansVersion: 2, Plans: audittest.NewHistory(1, 1, 1, 5).Catalog.Plans},
		20: {Gateways: []protocol.GatewayRegistration{registration}},
	}}
	for _, isRemoved := range []bool{false, true} {
		if isRemoved {
			description.changes[50] = catalog.Change{RemovedGateways: []protocol.Incarnation{registration.Incarnation}}
		}
		history := newRegistrationHistory(-1, protocol.WindowSpan{})
		shards, data := t.TempDir(), description.write(t)
		history.Write(t, shards, 100_000)
		require.NoError(t, os.RemoveAll(filepath.Join(data, "shard-0")))
		require.NoError(t, os.Rename(filepath.Join(shards, "shard-0"), filepath.Join(data, "shard-0")))
		require.Equal(t, isRemoved, listIncompleteSeconds(t, openDirectories(t, data), "tenant-1", 70) == nil)
	}
}
