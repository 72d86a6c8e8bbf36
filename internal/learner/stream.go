package learner

import (
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	learnerv1 "github.com/floorguard/floorguard/api/learner/v1"
	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/learner/fault"
	"github.com/floorguard/floorguard/internal/learner/model"
	"github.com/floorguard/floorguard/internal/learner/wire"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// faultPollInterval is how soon a stalled stream notices that its fault has ended.
const faultPollInterval = 5 * time.Millisecond

// session is one stream, with buffers that its messages reuse.
type session struct {
	server    *server
	stream    learnerv1.LearnerService_AdviseServer
	feeds     []protocol.Feed
	features  []protocol.Features
	proposals []protocol.Proposal
}

// Advise implements learnerv1.LearnerServiceServer.
func (s *server) Advise(stream learnerv1.LearnerService_AdviseServer) error {
	s.metrics.streams.Inc()
	defer s.metrics.streams.Dec()
	current := session{server: s, stream: stream}
	for {
		request, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil && len(request.Revocations) > 0 {
			s.addRevocations(request.Revocations)
		} else if err == nil {
			err = current.handleRequest(request)
		}
		if err != nil {
			return err
		}
	}
}

func (s *server) addRevocations(received []*learnerv1.Revocation) {
	revocations := make([]protocol.Revocation, len(received))
	for index, revocation := range received {
		revocations[index] = protocol.Revocation{Name: revocation.Name, IssuedUntil: protocol.Time(revocation.IssuedUntilUs)}
	}
	s.config.Credentials.Revocations.Add(revocations)
}

// handleRequest trains after it has responded, so that training does not delay the answer.
func (s *session) handleRequest(request *learnerv1.AdviseRequest) error {
	if err := s.server.waitForFault(s.stream.Context(), request.Sequence != 0); err != nil {
		return err
	}
	receivedAt := time.Now()
	if err := s.decodeRequest(request); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	advised, activeFault := s.server.getShard(protocol.ShardID(request.Shard)), s.server.getFault()
	now := s.server.getTime()

	advised.mutex.Lock()
	for index := range s.feeds {
		advised.advisor.ApplyLoad(now, activeFault, &s.feeds[index])
	}
	if request.Probe {
		advised.advisor.Model.Preview(now, s.features, s.proposals)
	} else {
		advised.advisor.Model.Propose(now, s.features, s.proposals)
	}
	advised.advisor.Corrupt(activeFault, s.features, s.proposals)
	advised.mutex.Unlock()

	var err error
	if request.Sequence != 0 {
		response := wire.EncodeProposals(request.Sequence, s.proposals)
		if activeFault.Kind == fault.Garbage {
			corruptResponse(response)
		}
		err = s.stream.Send(response)
		if !request.Probe {
			s.server.metrics.recordBatch(s.proposals, time.Since(receivedAt))
		}
	}

	advised.mutex.Lock()
	defer advised.mutex.Unlock()
	advised.advisor.Train(now)
	return err
}

func (s *session) decodeRequest(request *learnerv1.AdviseRequest) (err error) {
	if request.Shard > math.MaxUint16 {
		return errors.New("shard exceeds 65535")
	}
	if s.features, err = wire.DecodeFeatures(s.features, request.Features); err != nil {
		return err
	}
	s.proposals = slices.Grow(s.proposals[:0], len(s.features))[:len(s.features)]
	s.feeds = slices.Grow(s.feeds[:0], len(request.Feeds))[:len(request.Feeds)]
	for index, feed := range request.Feeds {
		if err := wire.DecodeFeed(&s.feeds[index], feed); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) getShard(id protocol.ShardID) *shard {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.shards[id] == nil {
		s.shards[id] = newShard(model.New(rand.Uint64()))
	}
	return s.shards[id]
}

func newShard(advised *model.Model) *shard {
	return &shard{advisor: fault.NewAdvisor(advised, rand.Uint64())}
}

// waitForFault carries out fault.Hang and, for a request that needs a response, fault.Delay.
func (s *server) waitForFault(ctx context.Context, needsResponse bool) error {
	for receivedAt := time.Now(); ; {
		timeout := faultPollInterval
		switch activeFault := s.getFault(); {
		case activeFault.Kind == fault.Hang:
		case activeFault.Kind == fault.Delay && needsResponse && time.Since(receivedAt) < activeFault.Duration:
			timeout = min(timeout, activeFault.Duration-time.Since(receivedAt))
		default:
			return nil
		}
		if !wait.Sleep(ctx, timeout) {
			return ctx.Err()
		}
	}
}

// corruptResponse makes one response in four malformed. The rest get past the
// client's validation, and so reach the scheduler.
func corruptResponse(response *learnerv1.AdviseResponse) {
	switch rand.IntN(12) {
	case 0:
		response.Sequence = rand.Uint64()
	case 1:
		response.Admit = append(response.Admit, true)
	case 2:
		response.MedianUs, response.P99Us = response.P99Us, response.MedianUs
	}
}
