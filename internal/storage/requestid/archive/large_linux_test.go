package archive

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

const (
	largeGenerationSize = 250_000
	largeBatchSize      = 500
)

// newNumberedEntry returns the entry of a request at 180,000 a second, with a UUIDv7.
func newNumberedEntry(number int) requestid.Entry {
	key := protocol.NewRequestKey(protocol.TenantID(number%400+1), binary.BigEndian.AppendUint64(nil, uint64(number)))
	window := protocol.Window(1_800_000_000 + number/180_000)
	return requestid.Entry{
		Key: key, Ticket: protocol.DecisionID(number + 1), BodyHash: binary.BigEndian.Uint64(key[8:]), Window: window,
		EmbeddedWindow: window, Worker: 1000, PromptTokens: 500, CompletionTokens: 100, Model: 1, Billed: true,
	}
}

// timeLookups checks lookupCount lookups of the numbers from first on, in steps of stride, and returns the mean time.
// The archive must have exactly the numbers below entryCount.
func timeLookups(
	b *testing.B,
	archive *Archive,
	entryCount, first, stride, lookupCount int,
	hasTime bool,
) time.Duration {
	keys, embedded := make([]protocol.RequestKey, largeBatchSize), make([]protocol.Window, largeBatchSize)
	expected, entries := make([]requestid.Entry, largeBatchSize), make([]requestid.Entry, largeBatchSize)
	var total time.Duration
	for number := first; number < first+stride*lookupCount; {
		for index := range keys {
			entry := newNumberedEntry(number)
			if keys[index] = entry.Key; hasTime {
				embedded[index] = entry.EmbeddedWindow
			}
			if expected[index] = entry; number >= entryCount {
				expected[index] = requestid.Entry{}
			}
			number += stride
		}
		start := time.Now()
		_, err := archive.Lookup(keys, embedded, entries)
		total += time.Since(start)
		require.NoError(b, err)
		require.Equal(b, expected, entries)
	}
	return total / time.Duration(lookupCount)
}

// BenchmarkLargeArchive logs the memory and the lookup times as an archive grows, and then after a restart without
// the page cache. Run it with -benchtime 1x -v; -generations 320 takes 5 GB of $TMPDIR.
func BenchmarkLargeArchive(b *testing.B) {
	directory := b.TempDir()
	archive, entryCount := openArchive(b, directory, vfs.Default), 0
	logLookups := func(label string, lookupCount int) {
		newNumber := entryCount + 180_000
		ordered := timeLookups(b, archive, entryCount, newNumber, 1, lookupCount, true)
		random := timeLookups(b, archive, entryCount, newNumber, 1, lookupCount, false)
		stored := timeLookups(b, archive, entryCount, 0, entryCount/lookupCount, lookupCount, false)
		process, err := procfs.Self()
		require.NoError(b, err)
		status, err := process.NewStatus()
		require.NoError(b, err)
		b.Logf(
			"%s: %d IDs in %d runs, %.1f bytes each; RssAnon %d MiB, RssFile %d MiB; new UUIDv7 %v, new UUIDv4 %v, stored %v",
			label,
			entryCount,
			len(archive.store.runs),
			float64(sumRuns(archive.store.runs).fileBytes)/float64(entryCount),
			status.RssAnon>>20,
			status.RssFile>>20,
			ordered,
			random,
			stored,
		)
	}
	for number := 1; number <= *generationCount; number++ {
		table := requestid.NewTable(largeGenerationSize)
		for ; table.Len() < largeGenerationSize; entryCount++ {
			table.Put(new(newNumberedEntry(entryCount)))
		}
		archive.Add(uint64(number), table, 0)
		require.NoError(b, archive.Sync(uint64(number)))
		if number%64 == 63 || number == *generationCount { // The count of runs peaks before a merge.
			archive.store.merges.Wait()
			logLookups("cached", 100_000)
		}
	}
	require.NoError(b, archive.Close())
	start := time.Now()
	archive = openArchive(b, directory, vfs.Default)
	b.Logf("opened in %v", time.Since(start))
	for _, opened := range archive.store.runs {
		dropCache(opened.file, 0, int64(opened.fileBytes))
	}
	logLookups("uncached, first batch", largeBatchSize)
	logLookups("uncached, next 10,000", 10_000)
}
