package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// lossyLearner loses the proposals of every second millisecond, and all of them from stopAt.
type lossyLearner struct {
	*realLearner
	stopAt time.Duration
}

func (l lossyLearner) propose(job *Job) protocol.Proposal {
	proposal := l.realLearner.propose(job)
	if elapsed := l.cluster.getElapsed(); elapsed/time.Millisecond%2 == 0 || elapsed >= l.stopAt {
		return protocol.Proposal{}
	}
	return proposal
}

func TestLargeJobsFollowRecentProposalsOnlyWhileTheLearnerAnswers(t *testing.T) {
	t.Parallel()
	getP99 := func(stopAt time.Duration) float64 {
		s := newScenario(fastCancel, shortCommit)
		s.workers = 100
		s.measureFrom = 3 * time.Second
		s.runTime = 9 * time.Second
		s.simulator.WorkerSpread = 0.7
		s.newLearner = func(c *cluster) learner { return lossyLearner{newRealLearner("none")(c).(*realLearner), stopAt} }
		s.addTenants(10, tenantSpec{rate: s.getCapacityRPS() / 40, size: drawHeavyTailedSize})
		return getQuantile(s.run().latencies, 0.99).Seconds()
	}
	baseline := getP99(0)
	assert.Less(t, getP99(time.Hour)/baseline, 0.75)
	assert.InDelta(t, 1, getP99(2500*time.Millisecond)/baseline, 0.1)
}
