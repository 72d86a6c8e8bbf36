package audit_test

import (
	"flag"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

var (
	logDuration = flag.Duration(
		"log-duration",
		10*time.Second,
		"length of the generated log, at 180,000 requests/s; 190s is 100M records",
	)
	logDirectory = flag.String("log-directory", "", "keep the generated log here, or reuse it")
)

func writePeakLog(b *testing.B, directory string, duration time.Duration, timeOrderedIDs bool) {
	floors := make([]uint32, 40)
	for index := range floors {
		floors[index] = uint32(20_000 / (index + 1))
	}
	history := audittest.NewHistory(1, 400, 2000, floors...)
	history.AppendLoad(b, audittest.Load{Duration: duration, EntryInterval: time.Millisecond, RequestsPerEntry: 180,
		Gateways: 64, GatewaysPerEntry: 36, TimeOrderedIDs: timeOrderedIDs, GenerationEntries: 1 << 18})
	history.Write(b, directory, 32<<20)
}

func BenchmarkSealedBytes(b *testing.B) {
	for name, timeOrderedIDs := range map[string]bool{"UUIDv4": false, "UUIDv7": true} {
		b.Run(name, func(b *testing.B) {
			directory := b.TempDir()
			writePeakLog(b, directory, 6*time.Second, timeOrderedIDs)
			reader, err := wal.OpenReader(filepath.Join(directory, "shard-0"))
			require.NoError(b, err)
			segment := reader.Segments[1]
			info, err := os.Stat(segment.Path)
			require.NoError(b, err)
			var entries []wal.Entry
			for b.Loop() {
				entries, err = segment.Read()
				require.NoError(b, err)
			}
			b.ReportMetric(float64(info.Size())/float64(180*len(entries)), "sealed-B/request")
			b.ReportMetric(float64(32<<20)/float64(180*len(entries)), "raw-B/request")
		})
	}
}

func BenchmarkBuildSummaries(b *testing.B) {
	directory := b.TempDir()
	writePeakLog(b, directory, 6*time.Second, false)
	reader, err := wal.OpenSealedReader(filepath.Join(directory, "shard-0"))
	require.NoError(b, err)
	for b.Loop() {
		require.NoError(b, os.RemoveAll(filepath.Join(directory, "shard-0", "summaries")))
		require.NoError(b, audit.NewTimelineCache(directory).BuildSummaries(b.Context(), 1, runAtOnce))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(180*reader.GetLastIndex()), "ns/request")
}

func BenchmarkQueries(b *testing.B) {
	directory := *logDirectory
	if directory == "" {
		directory = b.TempDir()
	}
	if _, err := os.Stat(filepath.Join(directory, "control")); err != nil {
		writePeakLog(b, directory, *logDuration, false)
	}
	require.NoError(b, audit.NewTimelineCache(directory).BuildSummaries(b.Context(), 1, runAtOnce))
	oneSecond := audit.Query{
		From: getTime(logDuration.Seconds() / 2).UTC(),
		To:   getTime(logDuration.Seconds()/2 + 1).UTC(),
	}
	export := func(query audit.Query) func(*audit.Log) error {
		return func(log *audit.Log) error { return log.Export(b.Context(), query, io.Discard) }
	}
	for _, benchmark := range []struct {
		name string
		run  func(*audit.Log) error
	}{
		{"export", export(audit.Query{})},
		{"export-one-second", export(oneSecond)},
		{"export-request-id", export(audit.Query{RequestID: "absent"})},
		{"usage", func(log *audit.Log) error { _, err := log.ComputeUsage(b.Context(), audit.Query{}); return err }},
		{"usage-scan", func(log *audit.Log) error { _, err := log.ScanUsage(b.Context(), audit.Query{}); return err }},
		{"usage-one-second", func(log *audit.Log) error { _, err := log.ComputeUsage(b.Context(), oneSecond); return err }},
		{"report", func(log *audit.Log) error { _, err := log.ComputeReport(b.Context(), audit.Query{}); return err }},
		{"verify", func(*audit.Log) error { _, err := audit.Verify(b.Context(), audit.Directories{directory}); return err }},
		{"replay", func(log *audit.Log) error { _, err := log.Replay(b.Context()); return err }},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, benchmark.run(openDirectories(b, directory)))
			}
		})
	}
}
