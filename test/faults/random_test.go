package faults

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	seedCount = flag.Uint64("seeds", 0, "number of random fault schedules to run, 45 s each")
	firstSeed = flag.Uint64("first-seed", 1, "seed of the first random fault schedule")
)

const (
	randomFaultsEndMs = 30_000
	// recoveryMs keeps the next fault off a node that is still starting.
	recoveryMs = 1500

	randomScenarioHeader = `seed: %d
cluster:
  {shards: %d, gateways: 3, workers: 4, slots: 8, capacity_rps: 100, service_time_ms: 30,
   arguments: {guard: [--segment-bytes, "65536", --request-ids-in-memory, "50"], gateway: [--routing, %s]}}
client: {timeout: 8s}
tenants:
  - {name: assured, count: 3, zipf: 1, floor_rps: %d, rate_rps: %[4]d, retries: 3,
     shares: &shares {stream: 0.2, async: 0.05, duplicate: 0.05, disconnect: 0.03, lookup: 0.05, replay: 0.1, conflict: 0.01}}
  - {name: hobby, count: 4, rate_rps: 60, retries: 2, output_tokens: {median: 16, sigma: 1, max: 1000}, shares: {<<: *shares, cancel: 0.03}}
phases:
  - {name: warm-up, duration: 2s}
  - name: faults
    duration: 38s
    faults:
`
)

var (
	commonActions = []string{"kill", "stop", "pause", "partition, value: both", "partition, value: both, from: [guards]"}
	guardActions  = []string{
		"kill",
		"pause",
		"partition, value: inbound",
		"partition, value: outbound",
		"partition, value: both, from: [gateways]",
		"partition, value: both, from: [workers]",
		"set, value: disk-stall",
		"set, value: disk-full",
		"wipe, serial: true",
		`damage, value: flip, files: "*/hot/*.wal", serial: true`,
		`damage, value: remove, files: "shard-*-ids", serial: true`,
	}
)

func pickOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// buildRandomScenario starts a fault about every 1.2 s, so that faults on different nodes overlap.
func buildRandomScenario(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 0))
	var text strings.Builder
	fmt.Fprintf(
		&text,
		randomScenarioHeader,
		seed,
		pickOne(random, 1, 2),
		pickOne(random, "direct", "relay"),
		pickOne(random, 100, 200),
	)
	busyUntilMs := map[string]int{}
	for atMs := random.IntN(1000); atMs < randomFaultsEndMs; atMs += random.IntN(2400) {
		role := pickOne(random, "guard", "guard", "gateway", "worker")
		action := pickOne(random, commonActions...)
		if role == "guard" && random.IntN(4) > 0 {
			action = pickOne(random, guardActions...)
		}
		node := fmt.Sprintf("%s-%d", role, 1+random.IntN(3))
		durationMs := 50 + random.IntN(pickOne(random, 1000, 3500))
		if atMs >= busyUntilMs[node] {
			busyUntilMs[node] = atMs + durationMs + recoveryMs
			fmt.Fprintf(&text, "      - {at: %dms, target: %s, action: %s, duration: %dms}\n", atMs, node, action, durationMs)
		}
	}
	return text.String()
}

func TestRandomFaults(t *testing.T) {
	if *seedCount == 0 {
		t.Skip("pass -seeds N to run these")
	}
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "random.yaml")
			require.NoError(t, os.WriteFile(path, []byte(buildRandomScenario(seed)), 0o600))
			runScenarioFile(t, path).assertLogsIntact()
		})
	}
}
