package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	learnerv1 "github.com/floorguard/floorguard/api/learner/v1"
	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/learner/wire"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/pki/grpcpki"
)

const (
	// abandonTimeout is the time after which an unanswered call no longer delays the next one.
	abandonTimeout = time.Second
	// The end of a stream that lasted under stablePeriod is not logged again.
	stablePeriod   = time.Second
	reconnectDelay = 250 * time.Millisecond
	// The keepalive detects a learner whose machine vanished. Pings are sent only on a silent
	// connection, and 5 minutes is the shortest period that gRPC servers accept by default.
	// gRPC also uses keepaliveTimeout as TCP_USER_TIMEOUT, which covers a connection in use.
	keepalivePeriod  = 5 * time.Minute
	keepaliveTimeout = 5 * time.Second
	maxHeaderBytes   = 16 << 10
)

type adviseStream = learnerv1.LearnerService_AdviseClient

// run keeps one stream open until ctx is cancelled.
func (l *link) run(ctx context.Context) {
	for isFirstFailure := true; ; isFirstFailure = false {
		connectedFor, err := l.runStream(ctx)
		if ctx.Err() != nil {
			return
		}
		if isFirstFailure || connectedFor > stablePeriod {
			l.logger.Warn("learner is unreachable; reconnecting", "error", err)
		}
		if !wait.Sleep(ctx, reconnectDelay) {
			return
		}
	}
}

func (l *link) runStream(ctx context.Context) (connectedFor time.Duration, err error) {
	credentials := l.config.Credentials
	connection, err := grpc.NewClient(
		"passthrough:///"+l.address,
		grpc.WithTransportCredentials(
			grpcpki.NewCredentials(credentials.GetClientConfig(pki.RoleLearner), &credentials.Revocations)),
		grpc.WithNoProxy(),
		grpc.WithDisableRetry(),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepalivePeriod, Timeout: keepaliveTimeout}),
		// Static windows disable the bandwidth estimator, which adds a ping to most responses.
		grpc.WithStaticStreamWindowSize(learnerv1.MaxResponseBytes),
		grpc.WithStaticConnWindowSize(learnerv1.MaxResponseBytes),
		grpc.WithMaxHeaderListSize(maxHeaderBytes),
		grpc.WithDefaultCallOptions(
			grpc.MaxCallRecvMsgSize(learnerv1.MaxResponseBytes),
			grpc.MaxCallSendMsgSize(learnerv1.MaxRequestBytes),
		),
	)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, connection.Close()) }()
	group, ctx := errgroup.WithContext(ctx)
	stream, err := learnerv1.NewLearnerServiceClient(connection).Advise(ctx)
	if err != nil {
		return 0, err
	}
	connectedAt := time.Now()
	l.takeFeeds() // They precede this stream by an unknown time.
	l.isConnected.Store(true)
	defer l.isConnected.Store(false)
	responses := make(chan *learnerv1.AdviseResponse)
	group.Go(func() error { l.runCalls(ctx, stream, responses); return nil })
	group.Go(func() error { return receiveResponses(ctx, stream, responses) })
	err = group.Wait()
	return time.Since(connectedAt), err
}

// runCalls is the only goroutine that flow control can block.
func (l *link) runCalls(ctx context.Context, stream adviseStream, responses <-chan *learnerv1.AdviseResponse) {
	var warnedAt time.Time
	changed := l.sendRevocations(stream)
	for sequence := uint64(1); ; sequence++ {
		select {
		case <-changed:
			changed = l.sendRevocations(stream)
			continue
		case <-ctx.Done():
			return
		case <-l.started:
		}
		err := l.exchangeCall(ctx, stream, responses, sequence)
		l.finished <- err
		if err != nil && ctx.Err() == nil && time.Since(warnedAt) > logInterval {
			warnedAt = time.Now()
			l.logger.Warn("learner is avoided until its next valid answer", "cause", err)
		}
	}
}

// sendRevocations returns a channel that is closed at their next change. A failed Send aborts the stream.
func (l *link) sendRevocations(stream adviseStream) <-chan struct{} {
	list, request := &l.config.Credentials.Revocations, new(learnerv1.AdviseRequest)
	changed := list.GetChangeChannel()
	for _, revocation := range list.Get() {
		request.Revocations = append(request.Revocations,
			&learnerv1.Revocation{Name: revocation.Name, IssuedUntilUs: int64(revocation.IssuedUntil)})
	}
	if len(request.Revocations) > 0 {
		_ = stream.Send(request)
	}
	return changed
}

// exchangeCall sends the open call with the queued feeds, and sets its answers. A failed Send aborts the stream.
func (l *link) exchangeCall(
	ctx context.Context,
	stream adviseStream,
	responses <-chan *learnerv1.AdviseResponse,
	sequence uint64,
) error {
	sentAt, rowCount := time.Now(), len(l.call.features)
	request := &learnerv1.AdviseRequest{Shard: uint32(l.config.Shard), Feeds: wire.EncodeFeeds(l.takeFeeds())}
	if rowCount > 0 {
		request.Sequence, request.Features, request.Probe = sequence, wire.EncodeFeatures(l.call.features), l.call.isProbe
	}
	if err := stream.Send(request); err != nil || rowCount == 0 {
		return err
	}
	for timeout := time.After(abandonTimeout); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-timeout:
			return errTimeout
		case response := <-responses:
			switch {
			case response.Sequence < sequence: // of an abandoned call
				continue
			case response.Sequence > sequence:
				return fmt.Errorf("%w: sequence is %d, expected %d", wire.ErrMalformed, response.Sequence, sequence)
			case time.Since(sentAt) > maxResponseTime:
				return errTimeout
			}
			if err := wire.CheckProposals(response, rowCount); err != nil {
				return err
			}
			l.call.answers = slices.Grow(l.call.answers[:0], rowCount)[:rowCount]
			wire.DecodeProposals(l.call.answers, response)
			return nil
		}
	}
}

func receiveResponses(ctx context.Context, stream adviseStream, responses chan<- *learnerv1.AdviseResponse) error {
	for {
		response, err := receiveResponse(stream)
		if err != nil {
			return err
		}
		select {
		case responses <- response:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
