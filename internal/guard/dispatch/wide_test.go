package dispatch

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// submitWideJobs submits one long conforming job of testSlots sequences for each of 8 small contracts, on 64 slots.
func submitWideJobs(shardCount int) (schedulers []*Scheduler, jobs []*Job) {
	const smallCount = 8
	setup := newScenario(fastCancel, shortCommit)
	setup.workers, setup.shards = 8, shardCount
	for index := range smallCount {
		setup.addTenants(1, tenantSpec{floorRPS: 10, shard: protocol.ShardID(index % shardCount)})
	}
	setup.addTenants(1, tenantSpec{floorRPS: 200})
	for shard := range protocol.ShardID(shardCount) {
		schedulers = append(schedulers, New(Config{Shard: shard}))
		schedulers[shard].SetCatalog(testStart, setup.buildCatalog())
	}
	completeJobs(schedulers[0]) // Trains the cost model, so that the jobs on shard 0 are known to be long.
	for index := range smallCount {
		job := newWideJob(protocol.TenantID(index + 1))
		schedulers[index%shardCount].Submit(testStart, job)
		jobs = append(jobs, job)
	}
	return schedulers, jobs
}

func newWideJob(tenant protocol.TenantID) *Job {
	job := newJob(assuredTenant, testStart)
	job.Features.Tenant, job.Features.Deadline = tenant, testDeadline
	job.Features.Size.MaxTokens, job.Features.Size.Sequences = 1800, testSlots
	return job
}

func TestWideJobsOfAllShardsFitTheBurstSlots(t *testing.T) {
	schedulers, jobs := submitWideJobs(4)
	var protectedSlots int32
	for _, job := range jobs {
		if job.rank == rankProtected {
			protectedSlots += job.slotCount
		}
	}
	assert.Positive(t, protectedSlots)
	assert.LessOrEqual(t, protectedSlots, schedulers[0].inventory.pools[0].getMaxBurstSlots())
}

func TestWideJobBorrowsWhileTheBurstSlotsAreTaken(t *testing.T) {
	schedulers, jobs := submitWideJobs(1)
	p := schedulers[0].inventory.pools[0]
	require.Greater(t, p.usedBurstSlots+testSlots, p.getMaxBurstSlots())
	assert.Positive(t, p.counts[rankBorrowed])
	for index, job := range jobs {
		assert.NotZero(t, job.assignedAt, "job %d", index)
	}
}
