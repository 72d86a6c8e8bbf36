package client

import (
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	learnerv1 "github.com/floorguard/floorguard/api/learner/v1"
	"github.com/floorguard/floorguard/internal/learner/wire"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/pki/pkitest"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// testTimeout is a budget that a healthy learner meets on any machine.
	testTimeout      = 20 * time.Second
	testPollInterval = 2 * time.Millisecond
)

// fakeLearner proposes the workers {id, the request's tenant}.
type fakeLearner struct {
	learnerv1.UnimplementedLearnerServiceServer
	id      protocol.WorkerID
	address string
	server  *grpc.Server

	isHung                 atomic.Bool
	corrupt                atomic.Pointer[func(*learnerv1.AdviseResponse)]
	startCount, batchCount atomic.Int64
}

func startFakeLearner(t testing.TB, identity *pki.Credentials, id protocol.WorkerID) *fakeLearner {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	fake := &fakeLearner{id: id, address: listener.Addr().String(), server: grpc.NewServer(
		grpc.Creds(credentials.NewTLS(identity.ServerConfig(pki.RoleGuard))), grpc.MaxRecvMsgSize(learnerv1.MaxRequestBytes))}
	learnerv1.RegisterLearnerServiceServer(fake.server, fake)
	go func() { _ = fake.server.Serve(listener) }()
	t.Cleanup(fake.server.Stop)
	return fake
}

func (f *fakeLearner) Advise(stream learnerv1.LearnerService_AdviseServer) error {
	for {
		request, err := stream.Recv()
		for f.isHung.Load() && stream.Context().Err() == nil {
			time.Sleep(testPollInterval)
		}
		if err != nil {
			return err
		}
		for _, feed := range request.Feeds {
			f.startCount.Add(int64(len(feed.StartedWorkers)))
		}
		if request.Sequence == 0 {
			continue
		}
		if !request.Probe {
			f.batchCount.Add(1)
		}
		var proposals []protocol.Proposal
		for _, tenant := range request.Features.Tenant {
			proposals = append(
				proposals,
				protocol.Proposal{Admit: true, Workers: [3]protocol.WorkerID{f.id, protocol.WorkerID(tenant)}},
			)
		}
		response := wire.EncodeProposals(request.Sequence, proposals)
		if corrupt := f.corrupt.Load(); corrupt != nil {
			(*corrupt)(response)
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func startCluster(t testing.TB, learnerCount int, config Config) (*Client, []*fakeLearner) {
	authority := pkitest.NewAuthority(t)
	var learners []*fakeLearner
	for index := range learnerCount {
		fake := startFakeLearner(t, authority.Issue(pki.RoleLearner, "learner"), protocol.WorkerID(index+1))
		learners, config.Addresses = append(learners, fake), append(config.Addresses, fake.address)
	}
	config.Credentials = authority.Issue(pki.RoleGuard, "guard")
	config.Logger = slog.New(slog.DiscardHandler)
	client := New(config)
	t.Cleanup(client.Close)
	for _, link := range client.links {
		require.Eventually(t, link.usable.Load, testTimeout, testPollInterval)
	}
	return client, learners
}

// proposeRows asks for rowCount proposals, for the tenants 1 to rowCount.
func proposeRows(client *Client, rowCount int, timeout time.Duration) []protocol.Proposal {
	features, proposals := make([]protocol.Features, rowCount), make([]protocol.Proposal, rowCount)
	for index := range features {
		features[index].Tenant, proposals[index].Present = protocol.TenantID(index+1), true
	}
	client.Propose(time.Now().Add(timeout), features, proposals)
	return proposals
}

func TestNoLearnerYieldsZeroProposals(t *testing.T) {
	client, _ := startCluster(t, 0, Config{})
	client.Publish(protocol.Feed{Starts: make([]protocol.JobStart, 1)})
	assert.Equal(t, make([]protocol.Proposal, 3), proposeRows(client, 3, time.Hour))
	assert.Equal(t, Statistics{Skipped: 3}, client.GetStatistics())
}

func TestShardsPreferDifferentLearnersAndFailOver(t *testing.T) {
	client, learners := startCluster(t, 3, Config{Shard: 4, Budget: testTimeout})
	for _, expected := range []int{1, 2, 0} {
		assert.Equal(t, learners[expected].id, proposeRows(client, 1, testTimeout)[0].Workers[0])
		current := client.appendActiveLinks(nil)[0]
		learners[expected].server.Stop()
		require.Eventually(t, func() bool { return !current.usable.Load() }, testTimeout, testPollInterval)
	}
	assert.False(t, client.IsAvailable())
}

func TestLargeBatchIsSplitInOrder(t *testing.T) {
	client, _ := startCluster(t, maxActiveLinks+1, Config{Budget: testTimeout})
	for rowCount, rowsPerLearner := range map[int]int{511: 511, 1001: 334, 2001: 501} {
		for index, proposal := range proposeRows(client, rowCount, testTimeout) {
			require.Equal(
				t,
				[3]protocol.WorkerID{protocol.WorkerID(1 + index/rowsPerLearner), protocol.WorkerID(index + 1)},
				proposal.Workers,
			)
		}
	}
	proposeRows(client, maxActiveLinks*learnerv1.MaxBatchRows+4, testTimeout)
	assert.Equal(
		t,
		Statistics{Proposed: 511 + 1001 + 2001 + maxActiveLinks*learnerv1.MaxBatchRows, Skipped: 4},
		client.GetStatistics(),
	)
}

func TestFeedReachesTheActiveLearnersWithoutABatch(t *testing.T) {
	client, learners := startCluster(t, maxActiveLinks+1, Config{})
	client.Publish(protocol.Feed{Starts: make([]protocol.JobStart, 7)})
	for _, learner := range learners[:maxActiveLinks] {
		require.Eventually(t, func() bool { return learner.startCount.Load() == 7 }, testTimeout, testPollInterval)
	}
	assert.Zero(t, learners[maxActiveLinks].startCount.Load())
}

func TestLargeFeedFollowsTheNextBatch(t *testing.T) {
	for startCount, expectedFeedCounts := range map[int][]int{1: {1}, flushFeedRows: {0, 1}} {
		l := newLink(&Config{Logger: slog.New(slog.DiscardHandler)}, "")
		l.setConnected(true)
		l.submitBatch(make([]protocol.Features, 1))
		<-l.wakeUp
		l.takeUnsent()
		l.queueFeed(protocol.Feed{Starts: make([]protocol.JobStart, startCount)})
		require.Empty(t, l.wakeUp)
		l.submitBatch(make([]protocol.Features, 1))
		var feedCounts []int
		for _, unsent := range l.takeUnsent() {
			feedCounts = append(feedCounts, len(unsent.feeds))
		}
		assert.Equal(t, expectedFeedCounts, feedCounts)
	}
}

func TestMalformedResponsesAreDiscarded(t *testing.T) {
	for name, corrupt := range map[string]func(*learnerv1.AdviseResponse){
		"short column":       func(r *learnerv1.AdviseResponse) { r.Admit = r.Admit[1:] },
		"long worker column": func(r *learnerv1.AdviseResponse) { r.ThirdWorker = append(r.ThirdWorker, 1) },
		"inverted quantiles": func(r *learnerv1.AdviseResponse) { r.MedianUs[1] = 5 },
		"wrong sequence":     func(r *learnerv1.AdviseResponse) { r.Sequence += 1000 },
		"oversized":          func(r *learnerv1.AdviseResponse) { r.Admit = make([]bool, learnerv1.MaxResponseBytes) },
	} {
		t.Run(name, func(t *testing.T) {
			client, learners := startCluster(t, 1, Config{Budget: testTimeout})
			learners[0].corrupt.Store(&corrupt)
			assert.Equal(t, make([]protocol.Proposal, 2), proposeRows(client, 2, 100*time.Millisecond))
			require.Eventually(t, func() bool { return learners[0].batchCount.Load() == 1 }, testTimeout, testPollInterval)
			learners[0].corrupt.Store(nil)
			require.Eventually(
				t,
				func() bool { return proposeRows(client, 2, time.Second)[1].Present },
				testTimeout,
				testPollInterval,
			)
		})
	}
}

func TestHungLearnerOpensTheBreakerAndProbesCloseIt(t *testing.T) {
	client, learners := startCluster(t, 1, Config{Budget: time.Second})
	learners[0].isHung.Store(true)
	// The feeds exceed every flow control window, so the sender blocks.
	feed := protocol.Feed{Ends: make([]protocol.JobEnd, maxQueuedFeedRows/2)}
	for round := 0; client.IsAvailable(); round++ {
		require.Less(t, round, 100)
		client.Publish(feed)
		require.False(t, proposeRows(client, 1, 10*time.Millisecond)[0].Present)
	}
	before := client.GetStatistics()
	require.False(t, proposeRows(client, 1, time.Hour)[0].Present)
	assert.Equal(t, before.Skipped+1, client.GetStatistics().Skipped)
	link := client.links[0]
	link.mutex.Lock()
	assert.LessOrEqual(t, link.feedRowCount, maxQueuedFeedRows)
	assert.LessOrEqual(t, len(link.unsent), maxOpenBatches)
	link.mutex.Unlock()

	learners[0].isHung.Store(false)
	require.Eventually(t, client.IsAvailable, testTimeout, testPollInterval)
	assert.Equal(t, protocol.WorkerID(3), proposeRows(client, 3, testTimeout)[2].Workers[1])
}

func TestBreakerThatOpenedOnLargeBatchesClosesAgain(t *testing.T) {
	client, learners := startCluster(t, 1, Config{Budget: testTimeout})
	failLargeBatch := func(r *learnerv1.AdviseResponse) { r.Admit = r.Admit[:min(len(r.Admit), 1000)] }
	learners[0].corrupt.Store(&failLargeBatch)
	// The hung learner gets only large batches before the breaker opens.
	learners[0].isHung.Store(true)
	for client.IsAvailable() {
		proposeRows(client, 4000, 10*time.Millisecond)
	}
	learners[0].isHung.Store(false)
	require.Eventually(t, client.IsAvailable, testTimeout, testPollInterval)
	require.Eventually(
		t,
		func() bool { return proposeRows(client, 4000, testTimeout)[0].Present },
		testTimeout,
		testPollInterval,
	)
}

func TestRowLimitSettlesAtWhatTheLearnerAnswersInTime(t *testing.T) {
	var limit rowLimit
	limit.rowCount.Store(learnerv1.MaxBatchRows)
	for _, rowTime := range []time.Duration{time.Microsecond, 10 * time.Microsecond, 2 * time.Microsecond} {
		var elapsed time.Duration
		for range 20 {
			rowCount := min(limit.get(), 4000)
			elapsed = time.Duration(rowCount) * rowTime
			limit.recordBatch(rowCount, elapsed <= DefaultBudget, elapsed < DefaultBudget*3/4)
		}
		assert.InDelta(t, DefaultBudget*3/4, elapsed, float64(DefaultBudget/4), "a row takes %s", rowTime)
	}
}

func TestServerWithAnotherRoleIsRejected(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	fake := startFakeLearner(t, authority.Issue(pki.RoleWorker, "worker"), 1)
	link := newLink(
		&Config{Credentials: authority.Issue(pki.RoleGuard, "guard"), Logger: slog.New(slog.DiscardHandler)},
		fake.address,
	)
	_, err := link.runStream(t.Context())
	require.ErrorContains(t, err, "expected one of [learner]")
}

func TestBreakerToleratesOccasionalFailuresAndBacksOff(t *testing.T) {
	var b breaker
	now := time.Unix(1000, 0)
	for index := range 1000 {
		b.recordBatch(now, index%5 > 1)
	}
	require.False(t, b.isOpen)
	for _, cooldown := range []time.Duration{minCooldown, 2 * minCooldown, 4 * minCooldown} {
		for range openScore {
			b.recordBatch(now, false)
		}
		require.False(t, b.shouldProbe(now.Add(cooldown-1)))
		now = now.Add(cooldown)
		for _, succeeded := range []bool{true, true, false, true, true, true} {
			require.True(t, b.shouldProbe(now))
			b.recordProbe(now, succeeded)
		}
		require.False(t, b.isOpen)
	}
	b.open(now.Add(2 * stablePeriod))
	assert.Equal(t, minCooldown, b.cooldown)
}
