package blackbox

import (
	"cmp"
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	recordDirectory = flag.String("record-dir", "", "keep the record and the nodes' logs in this directory")
	executable      = flag.String(
		"executable",
		"",
		"absolute path of the floorguard binary to check, instead of building one",
	)
	shardCount        = flag.Int("shards", 2, "number of shards")
	moveInterval      = flag.Duration("move-interval", 200*time.Millisecond, "mean time between moves; 0 for none")
	usesHTTP2         = flag.Bool("http2", true, "send half of the attempts over HTTP/2")
	isLong            = flag.Bool("long", false, "also run TestPromisesUnderMaintenance and TestPromisesDuringMoves")
	faultSeed         = flag.Uint64("seed", 1, "seed of the faults of TestPromisesDuringMoves")
	loadScale         = flag.Int("scale", 1, "multiplier of every rate and slot count")
	hasProductLimits  = flag.Bool("product-limits", false, "use the command's time limits, which need an idle machine")
	learnerTrialCount = flag.Int("learner-trials", 0, "trials of each learner fault in TestLearnerBudget; 0 skips it")
	learnerTrialTime  = flag.Duration(
		"learner-trial-time",
		150*time.Millisecond,
		"duration of each fault in TestLearnerBudget",
	)
	learnerFaults = flag.String(
		"learner-faults",
		"none mislabel=0.3 refuse-all hotspot garbage hang kill pause delay=1ms delay=3ms delay=500ms",
		"faults of TestLearnerBudget",
	)
)

// At -scale 1, the client and the model server allocate reservedBytesPerScale in about 10 s.
const reservedBytesPerScale, maxReservedBytes = 512 << 20, 2 << 30

var allGuards = []string{"guard-1", "guard-2", "guard-3"}

// TestPromisesUnderFaults runs the whole check on one machine.
func TestPromisesUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	record, result := runCheck(t, func(c *localCluster) {
		c.injectFault("pause", time.Second, "learner")
		c.injectFault("kill", time.Second, "guard-1")
		c.injectFault("pause", time.Second, "guard-2")
		c.injectFault("wipe", time.Second, "guard-3")
		c.injectFault("drain", 1500*time.Millisecond, "spare-4")
		c.injectFault("bit-flip */hot/*", 0, "guard-1")
		c.injectFault("kill", time.Second, "gateway-1")
		c.injectFault("pause", 2*time.Second, "spare-1")
		c.injectFault("partition-inbound", 4*time.Second, "gateway-2")
		c.injectFault("pause", 2300*time.Millisecond, "long-1")
		c.injectFault("term", 0, "gateway-1")
		c.injectFault("partition-workers", 4*time.Second, "gateway-2")
		c.injectFault("term", 0, "long-1")
		c.injectFault("kill", 0, "long-2")
		c.injectFault("kill", 6*time.Second, "exact-1")
		c.injectFault("kill", 3500*time.Millisecond, allGuards...)
		c.injectFault("clock-offset=5s", 3*time.Second, allGuards...)
		c.replaceGuard("guard-1", "guard-4")
	})
	// A workload that stops reaching these cases proves nothing about them.
	for _, name := range []string{
		"responses of 1 MiB or more",
		"executions with several choices",
		"executions that fail with " + failureStatus,
		"executions that fail with " + failureAbort,
		"cancellations of streams that produced content only after their client left",
	} {
		require.Positive(t, result.Counts[name], name)
	}
	if *shardCount > 1 && *moveInterval > 0 {
		require.Positive(t, result.Counts["moves during a guard's fault"])
	}
	// A source that reports nothing gives no sample, so its rules would never apply.
	for _, source := range []string{"status", "metrics"} {
		require.Contains(t, result.Rules, "P2 shortfall in "+source+" within 2 s")
	}
	t.Run("EveryRuleCanFail", func(t *testing.T) { checkMutations(t, record, result) })
}

// TestPromisesUnderMaintenance damages each kind of file, steps all guards' clocks both ways, and runs the operator's procedures.
func TestPromisesUnderMaintenance(t *testing.T) {
	if !*isLong {
		t.Skip("needs -long")
	}
	runCheck(t, func(c *localCluster) {
		c.injectFault("clock-offset=-5s", 8*time.Second, allGuards...)
		c.backUpDisk("guard-2")
		c.injectFault("term", 2*time.Second, "spare-3")
		c.injectFault("term", time.Second, "gateway-3")
		c.injectFault("pause", 6*time.Second, "gateway-2")
		c.injectFault("old-disk", 0, "guard-2")
		// Each damaged guard is needed for the majority during the next fault.
		for patternIndex, pattern := range []string{"*/hot/*", "*/sealed/*.seg", "*/sealed/head", "*/snapshots/*", "*/identity", "*-ids/current/*.run", "*-ids/current/manifest"} {
			for i, action := range []string{"bit-flip", "truncate", "delete"} {
				c.injectFault(action+" "+pattern, 0, allGuards[(patternIndex+i)%3])
				c.waitForSuccess("audit", "verify") // Sealed segments are fetched in the background.
				time.Sleep(time.Second)
			}
		}
		for _, name := range allGuards {
			c.recordFault(
				"bit-flip in use",
				3*time.Second,
				func() { c.damageDisk(name, "bit-flip *-ids/current/*.run") },
				func() {},
				name,
			)
			c.injectFault("term", 0, name)
			time.Sleep(time.Second)
		}
		c.injectFault("clock-offset=2m", 6*time.Second, allGuards...)
		c.injectFault("kill", 6*time.Second, "exact-1") // while cluster time slews back
		c.recordFault("shard add", 0, func() { c.runCommand("shard", "add") }, c.waitUntilHealthy, "shards")
		for _, name := range allGuards {
			c.archiveAndPrune(name)
		}
		c.injectFault("wipe", 0, "guard-3")
		c.replaceGuard("guard-1", "guard-4")
		c.replaceGuard("guard-2", "guard-5")
		c.injectFault("kill", 2*time.Second, "guard-3", "guard-4", "guard-5")
		c.injectFault("kill", time.Second, "gateway-1")
		c.injectFault("kill", time.Second, "spare-1")
	})
}

// TestPromisesDuringMoves keeps a move in progress nearly always, while random guards and gateways fail.
func TestPromisesDuringMoves(t *testing.T) {
	if !*isLong || *shardCount < 2 {
		t.Skip("needs -long and at least 2 -shards")
	}
	defaultInterval := *moveInterval
	*moveInterval = time.Millisecond
	t.Cleanup(func() { *moveInterval = defaultInterval })
	runCheck(t, func(c *localCluster) {
		random := rand.New(rand.NewPCG(*faultSeed, 0))
		kinds := []string{"kill", "pause", "partition-inbound", "term"}
		names := slices.Concat(allGuards, allGuards, []string{"gateway-1", "gateway-2"})
		for faultIndex := range 40 {
			time.Sleep(time.Second + time.Duration(random.Int64N(int64(time.Second))))
			duration := time.Duration(random.Int64N(int64(2 * time.Second)))
			if faultIndex%10 == 9 {
				c.injectFault("kill", duration, allGuards...)
			} else {
				c.injectFault(kinds[random.IntN(len(kinds))], duration, names[random.IntN(len(names))])
			}
		}
		for _, name := range allGuards {
			c.archiveAndPrune(name)
		}
	})
}

// TestLearnerBudget measures P8 in many short faults. It is a measurement for an idle machine, so it runs only on request.
func TestLearnerBudget(t *testing.T) {
	if *learnerTrialCount == 0 {
		t.Skip("needs -learner-trials")
	}
	runCheck(t, func(c *localCluster) {
		c.runLearnerTrials(*learnerTrialCount, *learnerTrialTime, strings.Fields(*learnerFaults)...)
	})
}

// runCheck starts a cluster, calls injectFaults under load, and requires that the record violates no rule.
// Without -product-limits, its time limits allow for a loaded 2-core machine.
func runCheck(t *testing.T, injectFaults func(*localCluster)) (*Record, *Result) {
	directory := cmp.Or(*recordDirectory, t.TempDir())
	backend, err := NewBackend(directory)
	require.NoError(t, err)
	plan := &Plan{
		Deadline:         3 * time.Second,
		DecisionTimeout:  3 * time.Second,
		Tolerance:        500 * time.Millisecond,
		LearnerTolerance: 100 * time.Millisecond,
	}
	if *hasProductLimits {
		plan = &Plan{Deadline: 300 * time.Millisecond, DecisionTimeout: time.Second, Tolerance: 100 * time.Millisecond}
	}
	plan.UsesHTTP2 = *usesHTTP2
	plan.MoveInterval = *moveInterval
	plan.SetScale(*loadScale)
	// This process is the model server too, so its collector would also keep the workers' slots occupied.
	restoreCollector := ReserveMemory(min(reservedBytesPerScale*int64(*loadScale), maxReservedBytes))
	defer restoreCollector()
	cluster := startLocalCluster(t, plan, backend)
	require.NoError(t, Setup(t.Context(), plan, directory))

	ctx, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	loadResult := make(chan error, 1)
	go func() { loadResult <- RunLoad(ctx, plan, directory, 1) }()
	time.Sleep(time.Second)
	injectFaults(cluster)
	time.Sleep(3 * time.Second)
	stopLoad()
	require.NoError(t, <-loadResult)
	restoreCollector() // A long run's record can exceed the memory limit.
	plan.AuditFlags = cluster.auditFlags
	require.NoError(t, Collect(t.Context(), plan, directory))

	record, err := ReadRecord(directory)
	require.NoError(t, err)
	result, err := Check(record)
	require.NoError(t, err)
	var report strings.Builder
	result.WriteReport(&report)
	t.Log("\n" + report.String())
	require.Empty(t, result.GetViolatedRules())
	return record, result
}
