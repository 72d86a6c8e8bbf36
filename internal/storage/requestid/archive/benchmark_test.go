package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/floorguard/floorguard/internal/base/cputime"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

var generationCount = flag.Int("generations", 32, "generations of 262,144 request IDs that each benchmark adds")

// BenchmarkSteadyState looks up new IDs in batches and archives them, as fast as it can, with
// timestamps as at 180,000 a second. A follower only archives. Run it with -benchtime 1x.
func BenchmarkSteadyState(b *testing.B) {
	for _, variant := range []struct {
		name                    string
		batchSize               int
		isTimeOrdered, isLeader bool
	}{
		{"follower", 2000, false, false}, {"UUIDv7/batch=100", 100, true, true},
		{"UUIDv4/batch=100", 100, false, true}, {"UUIDv4/batch=2000", 2000, false, true},
	} {
		b.Run(variant.name, func(b *testing.B) {
			archive, random := openArchive(b, b.TempDir(), vfs.Default), rand.New(rand.NewPCG(1, 2))
			tenants := rand.NewZipf(random, 1.01, 1, 399)
			keys := make([]protocol.RequestKey, variant.batchSize)
			embedded := make([]protocol.Window, variant.batchSize)
			entries := make([]requestid.Entry, variant.batchSize)
			var lookups []time.Duration
			keyCount, startCPU := 0, cputime.Get()
			for number := range uint64(*generationCount) {
				table := requestid.NewTable(1 << 18)
				for table.Len()+len(keys) <= 1<<18 {
					window := protocol.Window(1_800_000_000 + keyCount/180_000)
					for index := range keys {
						keys[index] = protocol.NewRequestKey(
							protocol.TenantID(tenants.Uint64()+1),
							binary.BigEndian.AppendUint64(make([]byte, 0, 8), random.Uint64()),
						)
						if variant.isTimeOrdered {
							embedded[index] = window
						}
					}
					if start := time.Now(); variant.isLeader {
						_, err := archive.Lookup(keys, embedded, entries)
						lookups = append(lookups, time.Since(start))
						require.NoError(b, err)
					}
					for index, key := range keys {
						keyCount++
						table.Put(
							&requestid.Entry{
								Key:              key,
								Ticket:           protocol.DecisionID(keyCount),
								BodyHash:         random.Uint64(),
								Window:           window,
								EmbeddedWindow:   embedded[index],
								Worker:           1000,
								PromptTokens:     500,
								CompletionTokens: 100,
								Model:            1,
								Billed:           true,
							},
						)
					}
				}
				archive.Add(number+1, table, protocol.Window(1_800_000_000+keyCount/180_000-86_400))
			}
			require.NoError(b, archive.Sync(uint64(*generationCount)))
			archive.store.merges.Wait()
			b.ReportMetric(float64(keyCount)/b.Elapsed().Seconds(), "keys/s")
			b.ReportMetric(float64(cputime.Get()-startCPU)/float64(keyCount), "cpu-ns/key")
			var diskBytes uint64
			for _, listed := range archive.store.runs {
				diskBytes += listed.fileBytes
			}
			b.ReportMetric(float64(diskBytes)/float64(keyCount), "disk-B/key")
			slices.Sort(lookups)
			if len(lookups) > 0 {
				b.ReportMetric(float64(lookups[len(lookups)/2])/float64(len(keys)), "lookup-p50-ns/key")
				b.ReportMetric(float64(lookups[len(lookups)*99/100].Microseconds()), "batch-p99-us")
			}
		})
	}
}

// BenchmarkLogSyncLatency measures a log's 16 KiB write and fdatasync each millisecond, on the disk
// of an archive that receives request IDs at a fixed rate. Run it with -benchtime 1x.
func BenchmarkLogSyncLatency(b *testing.B) {
	for _, keysPerSecond := range []int{0, 180_000, 1_000_000} {
		b.Run(strconv.Itoa(keysPerSecond), func(b *testing.B) {
			directory, block := b.TempDir(), make([]byte, 16<<10)
			archive := openArchive(b, filepath.Join(directory, "ids"), vfs.Default)
			log, err := vfs.Default.Create(filepath.Join(directory, "log"), vfs.WriteCategoryUnspecified)
			require.NoError(b, err)
			_, err = log.Write(make([]byte, 1024*len(block)))
			require.NoError(b, errors.Join(err, log.Sync()))
			ctx, cancel := context.WithTimeout(b.Context(), 15*time.Second)
			defer cancel()
			var feeder sync.WaitGroup
			feeder.Go(func() {
				limiter := rate.NewLimiter(rate.Limit(keysPerSecond)/(1<<18), min(keysPerSecond, 1))
				for number := uint64(1); limiter.Wait(ctx) == nil; number++ {
					table := requestid.NewTable(1 << 18)
					for id := range 1 << 18 {
						entry := requestid.Entry{
							Ticket:       1 << 30,
							Window:       1_800_000_000,
							BodyHash:     rand.Uint64(),
							Worker:       1000,
							PromptTokens: 500,
						}
						binary.BigEndian.PutUint64(entry.Key[:], number<<18|uint64(id))
						table.Put(&entry)
					}
					archive.Add(number, table, 0)
				}
			})
			var latencies []time.Duration
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				start := time.Now()
				_, err := log.WriteAt(block, int64(len(latencies)%1024*len(block)))
				require.NoError(b, errors.Join(err, log.SyncData()))
				latencies = append(latencies, time.Since(start))
			}
			feeder.Wait()
			require.NoError(b, log.Close())
			slices.Sort(latencies)
			b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-us")
			b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-us")
			b.ReportMetric(float64(latencies[len(latencies)-1].Microseconds()), "max-us")
		})
	}
}
