package audit_test

import (
	"flag"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
)

var (
	monthDays         = flag.Int("month-days", 2, "days in the log of BenchmarkMonth")
	monthSegmentBytes = flag.Int("month-segment-bytes", 64<<10, "size of its shard's segments")
)

// writeMonth writes ten lease renewals and ten requests a second, of 400 tenants of which 40 have contracts. A
// rollup's size depends on its contracts and windows, and not on the request rate. Small segments stand for that rate.
func writeMonth(b *testing.B, directory string) {
	history, random := newRegisteredHistory(1, 400, slices.Repeat([]uint32{1}, 40)...), rand.New(rand.NewPCG(1, 0))
	history.ControlSegmentBytes = 32 << 20
	var lastID protocol.DecisionID
	for second := range *monthDays * 86400 {
		now := getTime(firstMidnight + float64(second) + 0.1)
		records := []record.Record{gatewayRecord,
			&record.Counts{Counts: protocol.Counts{From: now.Window() - 1, Through: now.Window() - 1}}}
		for index := range 10 {
			history.AppendChange(&catalog.Change{Time: now.Add(time.Duration(index) * 90 * time.Millisecond)})
			tenant, class := protocol.TenantID(1+random.IntN(400)), protocol.BestEffort
			if index > 0 {
				tenant, class = protocol.TenantID(1+random.IntN(40)), protocol.Assured
			}
			lastID++
			records = append(records, newDecision(lastID, tenant, class, "", now.Add(-time.Millisecond)),
				&record.Outcome{Ticket: lastID, Outcome: protocol.Outcome{Billed: true, PromptTokens: random.Uint32N(999)}})
		}
		history.Shards[0].AppendUnchecked(now, lastID-10, records...)
	}
	history.Write(b, directory, *monthSegmentBytes)
}

// BenchmarkMonth times whole commands, with their listing of the segments and their reading of the control log.
func BenchmarkMonth(b *testing.B) {
	directory := *logDirectory
	if directory == "" {
		directory = b.TempDir()
	}
	if _, err := os.Stat(filepath.Join(directory, "control")); err != nil {
		writeMonth(b, directory)
	}
	buildAllSummaries(b, directory, 1)
	query := audit.Query{From: getTime(firstMidnight).UTC(), To: getTime(firstMidnight + float64(*monthDays*86400)).UTC()}
	for _, benchmark := range []struct {
		name string
		run  func(*audit.Log) error
	}{
		{"open", func(*audit.Log) error { return nil }},
		{"usage", func(log *audit.Log) error { _, err := log.ComputeUsage(b.Context(), query); return err }},
		{"sla", func(log *audit.Log) error { _, err := log.ComputeSLAReport(b.Context(), query); return err }},
		{"sla-scan", func(log *audit.Log) error {
			_, err := log.ComputeReport(b.Context(), audit.Query{From: query.From, To: query.To, Interval: 24 * time.Hour})
			return err
		}},
		{"request-id", func(log *audit.Log) error {
			return log.Export(b.Context(), audit.Query{Tenant: "tenant-1", RequestID: "absent"}, io.Discard)
		}},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, benchmark.run(openDirectories(b, directory)))
			}
		})
	}
}
