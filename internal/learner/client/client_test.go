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
	testTimeout      = 20 * time.Second
	testPollInterval = 2 * time.Millisecond
)

// fakeLearner proposes the workers {id, the request's tenant}.
type fakeLearner struct {
	learnerv1.UnimplementedLearnerServiceServer
	id      protocol.WorkerID
	address string
	server  *grpc.Server

	isHung               atomic.Bool
	corrupt              atomic.Pointer[func(*learnerv1.AdviseResponse)]
	startCount, rowCount atomic.Int64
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
			f.rowCount.Add(int64(len(request.Features.Tenant)))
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
		require.Eventually(t, link.isUsable, testTimeout, testPollInterval)
	}
	client.Publish(protocol.Feed{Workers: []protocol.WorkerLoad{{Worker: 1}}})
	return client, learners
}

// getProposal runs one step with a request of tenant 7.
func getProposal(client *Client) protocol.Proposal {
	proposals := []protocol.Proposal{{Present: true}}
	client.Propose([]protocol.Features{{Tenant: 7}}, proposals)
	return proposals[0]
}

// waitForAnswer runs steps until a request gets the answer of learner to an earlier one.
func waitForAnswer(t *testing.T, client *Client, learner *fakeLearner) {
	expected := [3]protocol.WorkerID{learner.id, 7}
	require.Eventually(t, func() bool { return getProposal(client).Workers == expected }, testTimeout, testPollInterval)
}

func TestNoLearnerYieldsZeroProposals(t *testing.T) {
	client, _ := startCluster(t, 0, Config{})
	assert.Zero(t, getProposal(client))
	assert.Equal(t, Statistics{Skipped: 1}, client.GetStatistics())
}

func TestShardsPreferDifferentLearnersAndFailOver(t *testing.T) {
	client, learners := startCluster(t, 3, Config{Shard: 4})
	for _, expected := range []int{1, 2, 0} {
		waitForAnswer(t, client, learners[expected])
		learners[expected].server.Stop()
	}
	require.Eventually(t, func() bool { return !getProposal(client).Present }, testTimeout, testPollInterval)
}

func TestLearnerSeesEachRequestOnce(t *testing.T) {
	client, learners := startCluster(t, 1, Config{})
	for range 3 {
		client.Propose(make([]protocol.Features, 100), make([]protocol.Proposal, 100))
	}
	require.Eventually(t, func() bool {
		client.Propose(nil, nil)
		return learners[0].rowCount.Load() == 300
	}, testTimeout, testPollInterval)
}

func TestFeedReachesTheStandbysWithoutARequest(t *testing.T) {
	client, learners := startCluster(t, maxFedLinks+1, Config{})
	client.Publish(protocol.Feed{Starts: make([]protocol.JobStart, 7)})
	for _, learner := range learners[:maxFedLinks] {
		require.Eventually(t, func() bool {
			client.Propose(nil, nil)
			return learner.startCount.Load() == 7
		}, testTimeout, testPollInterval)
	}
	assert.Zero(t, learners[maxFedLinks].startCount.Load())
}

func TestMalformedResponsesAreDiscarded(t *testing.T) {
	for name, corrupt := range map[string]func(*learnerv1.AdviseResponse){
		"short column":       func(r *learnerv1.AdviseResponse) { r.Admit = r.Admit[1:] },
		"long worker column": func(r *learnerv1.AdviseResponse) { r.ThirdWorker = append(r.ThirdWorker, 1) },
		"inverted quantiles": func(r *learnerv1.AdviseResponse) { r.MedianUs[0] = 5 },
		"wrong sequence":     func(r *learnerv1.AdviseResponse) { r.Sequence += 1000 },
		"oversized":          func(r *learnerv1.AdviseResponse) { r.Admit = make([]bool, learnerv1.MaxResponseBytes) },
	} {
		t.Run(name, func(t *testing.T) {
			client, learners := startCluster(t, 1, Config{})
			learners[0].corrupt.Store(&corrupt)
			for deadline := time.Now().Add(testTimeout); !client.ListLinkStates()[0].IsAvoided; {
				require.Zero(t, getProposal(client))
				require.True(t, time.Now().Before(deadline))
				time.Sleep(testPollInterval)
			}
			learners[0].corrupt.Store(nil)
			waitForAnswer(t, client, learners[0])
		})
	}
}

func TestHungLearnerIsReplacedAndRestored(t *testing.T) {
	client, learners := startCluster(t, 2, Config{})
	waitForAnswer(t, client, learners[0])
	learners[0].isHung.Store(true)
	waitForAnswer(t, client, learners[1])
	learners[1].isHung.Store(true)
	// The feeds exceed every flow control window, so the senders block.
	require.Eventually(t, func() bool {
		client.Publish(protocol.Feed{Ends: make([]protocol.JobEnd, maxQueuedFeedRows/2)})
		return !getProposal(client).Present
	}, testTimeout, 10*testPollInterval)
	assert.Positive(t, client.GetStatistics().TimedOut)
	link := client.links[0]
	link.mutex.Lock()
	assert.LessOrEqual(t, link.feeds.countRows(), maxQueuedFeedRows)
	link.mutex.Unlock()

	learners[0].isHung.Store(false)
	waitForAnswer(t, client, learners[0])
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
