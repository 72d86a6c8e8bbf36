// Package learner is the learner process: a gRPC server that gives each shard
// leader proposals from a model of its own, and checkpoints those models.
package learner

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	learnerv1 "github.com/floorguard/floorguard/api/learner/v1"
	"github.com/floorguard/floorguard/internal/learner/fault"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/pki/grpcpki"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// DefaultCheckpointInterval is the default of Config.CheckpointInterval.
	DefaultCheckpointInterval = 10 * time.Second

	// windowBytes is the flow control window. A small one keeps a learner that resumes
	// after a pause from working through seconds of obsolete feed.
	windowBytes = 4 << 20
	// heapBallastBytes of untouched memory space out garbage collections, which delay answers. The
	// models are so small that a busy learner would otherwise collect ten times a second.
	heapBallastBytes = 32 << 20
)

// Config configures a learner.
type Config struct {
	ListenAddress string
	// DataDirectory holds the checkpoints. If it is empty, none are written.
	DataDirectory      string
	CheckpointInterval time.Duration
	// Fault is the initial fault, in the syntax of fault.Parse.
	Fault                string
	EnableFaultInjection bool
	Credentials          *pki.Credentials
	Ops                  *ops.Server
	Logger               *slog.Logger
}

// server implements learnerv1.LearnerServiceServer.
type server struct {
	learnerv1.UnimplementedLearnerServiceServer
	config    *Config
	metrics   *metrics
	startedAt time.Time
	fault     atomic.Pointer[faultSetting]

	mutex  sync.Mutex // protects shards
	shards map[protocol.ShardID]*shard
}

// shard is the model of one shard. It outlives the streams of that shard's leaders.
type shard struct {
	mutex   sync.Mutex // protects advisor
	advisor *fault.Advisor
}

type faultSetting struct {
	fault.Fault
	setAt time.Time
}

// Run serves guards on config.ListenAddress until ctx is cancelled, and then writes a last checkpoint.
func Run(ctx context.Context, config Config) error {
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return fmt.Errorf("learner: %w", err)
	}
	return Serve(ctx, listener, config)
}

// Serve is Run on a listener, which it closes.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	defer runtime.KeepAlive(make([]byte, heapBallastBytes))
	s, err := newServer(&config)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	grpcServer := grpc.NewServer(
		grpc.Creds(grpcpki.NewCredentials(config.Credentials.ServerConfig(pki.RoleGuard), &config.Credentials.Revocations)),
		grpc.MaxRecvMsgSize(learnerv1.MaxRequestBytes),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
		grpc.WaitForHandlers(true))
	learnerv1.RegisterLearnerServiceServer(grpcServer, s)
	config.Ops.SetReadiness(func() error { return ctx.Err() })
	config.Logger.Info("learner listening", "address", listener.Addr().String())

	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		if err := grpcServer.Serve(listener); !errors.Is(err, grpc.ErrServerStopped) {
			return err
		}
		return nil
	})
	group.Go(func() error {
		s.saveCheckpointsUntil(groupContext)
		grpcServer.Stop() // The streams never end by themselves, and guards need no learner.
		return s.saveCheckpoints()
	})
	return group.Wait()
}

func newServer(config *Config) (*server, error) {
	if config.CheckpointInterval <= 0 {
		config.CheckpointInterval = DefaultCheckpointInterval
	}
	s := &server{config: config, startedAt: time.Now(), shards: map[protocol.ShardID]*shard{}}
	if err := s.setFault(config.Fault); err != nil {
		return nil, err
	}
	if err := s.loadCheckpoints(); err != nil {
		return nil, err
	}
	s.metrics = newMetrics(s)
	if config.EnableFaultInjection {
		config.Ops.HandleFault(func(text string, _ *http.Request) error { return s.setFault(text) })
	}
	return s, nil
}

// getTime returns UTC at the start plus the monotonic time since.
func (s *server) getTime() protocol.Time {
	return protocol.Time(s.startedAt.UnixMicro()).Add(time.Since(s.startedAt))
}

func (s *server) setFault(text string) error {
	parsed, err := fault.Parse(text)
	if err != nil {
		return err
	}
	previous := s.fault.Swap(&faultSetting{parsed, time.Now()})
	if previous != nil || parsed.Kind != fault.None {
		s.config.Logger.Warn("learner fault set", "fault", text)
	}
	return nil
}

func (s *server) getFault() fault.Fault {
	setting := s.fault.Load()
	return setting.GetPhase(time.Since(setting.setAt))
}
