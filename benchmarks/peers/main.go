// Command peers measures other systems on the jobs that Floorguard does: Redis on durable decisions,
// nginx on the whole HTTP path, and etcd on failover. benchmarks/README.md describes it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"
)

type options struct {
	directory, executable                      string
	warmUp, duration, electionTimeout          time.Duration
	connectionCount, pipelineDepth, trialCount int
	proxyCount, threadCount, streamCount       int
}

var benchmarks = map[string]func(context.Context, *options) error{
	"redis": measureRedis, "nginx": measureNginx, "floorguard": measureFloorguard, "etcd": measureEtcd,
}

func main() {
	var o options
	flag.StringVar(&o.executable, "floorguard", "bin/floorguard", "floorguard: the `binary`")
	flag.DurationVar(&o.warmUp, "warm-up", 4*time.Second, "load before the measurement")
	flag.DurationVar(&o.duration, "duration", 10*time.Second, "length of the measurement")
	flag.IntVar(&o.connectionCount, "connections", 0, "concurrent requests (default: 64 for redis, otherwise 8000)")
	flag.IntVar(&o.pipelineDepth, "pipeline", 64, "redis: script calls before each WAITAOF")
	flag.IntVar(&o.proxyCount, "proxies", 4, "nginx, floorguard: worker or gateway processes")
	flag.IntVar(&o.threadCount, "threads", 1, "floorguard: GOMAXPROCS of each gateway")
	flag.IntVar(
		&o.streamCount,
		"streams",
		0,
		"nginx, floorguard: concurrent requests on each HTTP/2 connection (default: HTTP/1.1)",
	)
	flag.IntVar(&o.trialCount, "trials", 20, "etcd: trials of each fault")
	flag.DurationVar(
		&o.electionTimeout,
		"election-timeout",
		time.Second,
		"etcd: its election timeout; the heartbeat interval is a tenth of it",
	)
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := execute(ctx, &o, flag.Args())
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

func execute(ctx context.Context, o *options, names []string) error {
	if len(names) == 0 {
		return errors.New("expected one or more of redis, nginx, floorguard and etcd after the flags")
	}
	for _, name := range names {
		if benchmarks[name] == nil {
			return fmt.Errorf("unknown benchmark %q: expected redis, nginx, floorguard or etcd", name)
		}
		var err error
		if o.directory, err = os.MkdirTemp("", "peers-"); err != nil {
			return err
		}
		if err := benchmarks[name](ctx, o); err != nil {
			return fmt.Errorf("%s (its logs are in %s): %w", name, o.directory, err)
		}
		if err := os.RemoveAll(o.directory); err != nil {
			return err
		}
	}
	return nil
}
