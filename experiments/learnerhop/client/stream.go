package client

import (
	"context"
	"errors"
	"runtime"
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
	// flushInterval is the period of feed-only messages and of probes.
	flushInterval  = 20 * time.Millisecond
	reconnectDelay = 250 * time.Millisecond
	// The keepalive detects a learner whose machine vanished. Pings are sent only on a silent
	// connection, and 5 minutes is the shortest period that gRPC servers accept by default.
	// gRPC also uses keepaliveTimeout as TCP_USER_TIMEOUT, which covers a connection in use.
	keepalivePeriod  = 5 * time.Minute
	keepaliveTimeout = 5 * time.Second
	maxHeaderBytes   = 16 << 10
)

var errTimeout = errors.New("the response missed the time budget")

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
	connection, err := grpc.NewClient(
		"passthrough:///"+l.address,
		grpc.WithTransportCredentials(
			grpcpki.NewCredentials(l.config.Credentials.GetClientConfig(pki.RoleLearner), &l.config.Credentials.Revocations),
		),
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
	l.setConnected(true)
	defer l.setConnected(false)
	group.Go(func() error { l.sendRequests(ctx, stream); return nil })
	group.Go(func() error { return l.receiveResponses(stream) })
	group.Go(func() error { l.logBreakerChanges(ctx); return nil })
	err = group.Wait()
	return time.Since(connectedAt), err
}

// sendRequests is the only goroutine that flow control can block. A failed Send
// aborts the stream, and Recv then returns the cause.
func (l *link) sendRequests(ctx context.Context, stream adviseStream) {
	var tick <-chan time.Time // nil while the link is idle, as on every follower
	for {
		if tick == nil && !l.suspendIfIdle() {
			tick = time.After(flushInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-l.wakeUp:
		case <-tick:
			tick = nil
			l.submitProbe(time.Now())
		}
		for _, unsent := range l.takeUnsent() {
			request := &learnerv1.AdviseRequest{
				Sequence: unsent.sequence, Shard: uint32(l.config.Shard), Features: unsent.features, Probe: unsent.isProbe,
				Feeds: wire.EncodeFeeds(unsent.feeds),
			}
			if stream.Send(request) != nil {
				return
			}
			runtime.Gosched() // gRPC's writer then runs on this thread, and waits for no other to wake up
		}
	}
}

func (l *link) receiveResponses(stream adviseStream) error {
	for {
		response, err := receiveResponse(stream)
		if err != nil {
			return err
		}
		l.completeBatch(response)
	}
}

// logBreakerChanges samples the breaker, so that a flapping one cannot flood the log.
func (l *link) logBreakerChanges(ctx context.Context) {
	ticker := time.NewTicker(stablePeriod)
	defer ticker.Stop()
	for wasOpen := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		cause := l.getOpenCause()
		if cause != nil && !wasOpen {
			l.logger.Warn("learner circuit breaker opened", "cause", cause)
		} else if cause == nil && wasOpen {
			l.logger.Info("learner circuit breaker closed")
		}
		wasOpen = cause != nil
	}
}
