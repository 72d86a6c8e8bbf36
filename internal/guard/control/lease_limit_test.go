package control_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// Guard faults can keep a healthy worker's heartbeats from every leader. The leaders then have the same input as
// for a dead worker, so only the length of the silence may decide.
func TestRepeatedGuardFaultsExpireOnlyAWorkerThatIsUnheardForALease(t *testing.T) {
	const toleratedSilence, maxSilence = 800 * time.Millisecond, 2 * time.Second
	for seed := range uint64(200) {
		c, random := newCluster(t, 1, 2), rand.New(rand.NewPCG(seed, 0))
		electionProbability := random.Float64()
		runWithElections := func(duration time.Duration, check func(unheard *catalog.Worker)) {
			for range duration / c.interval {
				if random.Float64() < electionProbability {
					c.elect()
				}
				require.NoError(t, c.step(nil))
				require.True(t, c.catalog.GetWorker(2).CountsAsCapacity(), "seed %d", seed)
				check(c.catalog.GetWorker(1))
			}
		}
		requireCapacity := func(worker *catalog.Worker) { require.True(t, worker.CountsAsCapacity(), "seed %d", seed) }
		for range 5 {
			c.alive[0] = false
			runWithElections(toleratedSilence, requireCapacity)
			c.alive[0] = true
			runWithElections(c.interval, requireCapacity)
		}
		c.alive[0] = false
		runWithElections(maxSilence, func(*catalog.Worker) {})
		require.Equal(t, catalog.Expired, c.catalog.GetWorker(1).Liveness, "seed %d", seed)
		c.alive[0] = true // The worker keeps its ID, and so its tickets.
		runWithElections(c.interval, requireCapacity)
	}
}
