package wire

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	learnerv1 "github.com/floorguard/floorguard/api/learner/v1"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

var (
	sampleFeatures = protocol.Features{
		Tenant:   1,
		Model:    2,
		Size:     protocol.RequestSize{BodyBytes: 3, PromptTokens: 4, MaxTokens: 5},
		Stream:   true,
		Deadline: time.Second,
		FloorRPS: 6,
	}
	sampleEnd = protocol.JobEnd{
		Worker:          7,
		AssignedAtStart: 8,
		Features:        sampleFeatures,
		Class:           protocol.Assured,
		Outcome: protocol.Outcome{
			PromptTokens:     9,
			CompletionTokens: 10,
			WorkerQueue:      11 * time.Microsecond,
			FirstToken:       12 * time.Microsecond,
			Execution:        time.Minute,
		},
	}
	sampleFeed = protocol.Feed{
		Workers: []protocol.WorkerLoad{{Worker: 7, Model: 2, Slots: 8, CapacityRPS: 100, Assigned: 3}},
		Starts:  []protocol.JobStart{{Worker: 7}}, Ends: []protocol.JobEnd{sampleEnd},
	}
	sampleProposal = protocol.Proposal{
		Present: true,
		Admit:   true,
		Class:   protocol.Assured,
		Workers: [3]protocol.WorkerID{1, 2, 3},
		Median:  time.Second,
		P99:     time.Minute,
	}
)

func TestFeaturesAndProposalsRoundTrip(t *testing.T) {
	features, err := DecodeFeatures(nil, EncodeFeatures([]protocol.Features{{}, sampleFeatures}))
	require.NoError(t, err)
	assert.Equal(t, []protocol.Features{{}, sampleFeatures}, features)

	response := EncodeProposals(1, []protocol.Proposal{sampleProposal, {Median: -1, P99: 100 * time.Hour}})
	proposals := make([]protocol.Proposal, 2)
	require.NoError(t, CheckProposals(response, 2))
	DecodeProposals(proposals, response)
	assert.Equal(
		t,
		[]protocol.Proposal{sampleProposal, {Present: true, P99: math.MaxUint32 * time.Microsecond}},
		proposals,
	)
}

func TestFeedsMergeUpToEachWorkerList(t *testing.T) {
	earlier := protocol.Feed{Starts: []protocol.JobStart{{Worker: 1}}}
	later := protocol.Feed{Ends: []protocol.JobEnd{sampleEnd}}
	messages := EncodeFeeds([]protocol.Feed{earlier, sampleFeed, later, later})
	require.Len(t, messages, 2)
	var feed protocol.Feed
	require.NoError(t, DecodeFeed(&feed, messages[0]))
	assert.Equal(
		t,
		protocol.Feed{
			Workers: sampleFeed.Workers,
			Starts:  []protocol.JobStart{{Worker: 1}, {Worker: 7}},
			Ends:    sampleFeed.Ends,
		},
		feed,
	)
	require.NoError(t, DecodeFeed(&feed, messages[1]))
	assert.Equal(t, protocol.Feed{Starts: []protocol.JobStart{}, Ends: []protocol.JobEnd{sampleEnd, sampleEnd}}, feed)
}

func TestResultAttributesOnlyItsOwnFailuresToTheWorker(t *testing.T) {
	for outcome, expected := range map[protocol.Outcome]learnerv1.Result{
		{}:                               learnerv1.Result_RESULT_COMPLETED,
		{Cause: protocol.CodeWorkerLost}: learnerv1.Result_RESULT_WORKER_FAILED,
		{Cause: protocol.CodeWorkerError, BackendStatus: 400}: learnerv1.Result_RESULT_INTERRUPTED,
		{Cause: protocol.CodePreempted}:                       learnerv1.Result_RESULT_INTERRUPTED,
		{NeverStarted: true}:                                  learnerv1.Result_RESULT_NEVER_STARTED,
	} {
		assert.Equal(t, expected, encodeResult(&outcome), "%+v", outcome)
	}
}

func addSeed(f *testing.F, message proto.Message) {
	data, err := proto.Marshal(message)
	require.NoError(f, err)
	f.Add(data)
}

func FuzzResponse(f *testing.F) {
	addSeed(f, EncodeProposals(1, []protocol.Proposal{sampleProposal}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var response learnerv1.AdviseResponse
		if proto.Unmarshal(data, &response) != nil || CheckProposals(&response, 1) != nil {
			return
		}
		proposals := make([]protocol.Proposal, 1)
		DecodeProposals(proposals, &response)
		require.LessOrEqual(t, proposals[0].Median, proposals[0].P99)
	})
}

func FuzzRequest(f *testing.F) {
	addSeed(
		f,
		&learnerv1.AdviseRequest{
			Features: EncodeFeatures([]protocol.Features{sampleFeatures}),
			Feeds:    EncodeFeeds([]protocol.Feed{sampleFeed}),
		},
	)
	addSeed(
		f,
		&learnerv1.AdviseRequest{
			Features: &learnerv1.Features{Tenant: []uint32{1}},
			Feeds:    []*learnerv1.Feed{{Ends: &learnerv1.Ends{Worker: []uint32{1}}}},
		},
	)
	f.Fuzz(func(t *testing.T, data []byte) {
		var request learnerv1.AdviseRequest
		if proto.Unmarshal(data, &request) != nil {
			return
		}
		if _, err := DecodeFeatures(nil, request.Features); err != nil {
			require.ErrorIs(t, err, ErrMalformed)
		}
		for _, feed := range request.Feeds {
			if err := DecodeFeed(&protocol.Feed{}, feed); err != nil {
				require.ErrorIs(t, err, ErrMalformed)
			}
		}
	})
}
