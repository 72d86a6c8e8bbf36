// Command learnerhop measures the cost of asking the learner over one stream at the shard
// leader, against one stream per gateway, the design that lost, and the gain from more learners. It uses the
// blocking client of release 0.3.1, and learners in child processes. journal/learner-hop.md has its results.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	flag "github.com/spf13/pflag"

	"github.com/floorguard/floorguard/internal/learner"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/net/pki"
)

var (
	rates          = flag.IntSlice("rates", []int{180_000}, "requests per second")
	streamCounts   = flag.IntSlice("streams", []int{1, 64}, "counts of callers")
	learnerCounts  = flag.IntSlice("learners", []int{1}, "counts of learner processes")
	duration       = flag.Duration("duration", 5*time.Second, "length of each run")
	repeatCount    = flag.Int("repeats", 3, "runs of each design")
	learnerFault   = flag.String("fault", "", "the learner's fault")
	childDirectory = flag.String("child", "", "internal: serve as the learner with the credentials in this directory")
)

func main() {
	flag.Parse()
	run := compareDesigns
	if *childDirectory != "" {
		run = serveLearner
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

// serveLearner prints its address and serves until SIGTERM.
func serveLearner() error {
	credentials, err := pki.Load(*childDirectory)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	fmt.Println(listener.Addr())
	return learner.Serve(
		ctx,
		listener,
		learner.Config{Fault: *learnerFault, Credentials: credentials, Ops: ops.New(), Logger: slog.New(slog.DiscardHandler)},
	)
}

func compareDesigns() (err error) {
	directory, err := os.MkdirTemp("", "learnerhop")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	authority, err := pki.NewAuthority("learnerhop")
	if err != nil {
		return err
	}
	for _, role := range []pki.Role{pki.RoleGuard, pki.RoleLearner} {
		if err := authority.Issue(
			filepath.Join(directory, string(role)),
			pki.Identity{Role: role, Name: "node"},
			pki.DefaultValidity,
		); err != nil {
			return err
		}
	}
	fmt.Println(
		"| Rate | Streams | Learners | Rows per batch | Caller CPU | CPU of the learners | Wait p50 | p99 | p99.9 | " +
			"Answered |\n|---|---|---|---|---|---|---|---|---|---|",
	)
	for range *repeatCount {
		for _, rate := range *rates {
			for _, streamCount := range *streamCounts {
				for _, learnerCount := range *learnerCounts {
					if err := measureDesign(directory, rate, streamCount, learnerCount); err != nil {
						return err
					}
				}
			}
		}
	}
	return nil
}

// measureDesign prints one row. The caller's CPU excludes the load generator's, measured without a learner.
func measureDesign(directory string, rate, streamCount, learnerCount int) error {
	credentials, err := pki.Load(filepath.Join(directory, string(pki.RoleGuard)))
	if err != nil {
		return err
	}
	idle := offerLoad(credentials, nil, streamCount, rate, *duration)
	var measured measurement
	learnerCPU, err := runWithLearners(directory, learnerCount, nil, func(addresses []string) {
		measured = offerLoad(credentials, addresses, streamCount, rate, *duration)
	})
	if err != nil {
		return err
	}
	requestCount := float64(len(measured.waits))
	getMicroseconds := func(cpu time.Duration) float64 { return float64(cpu.Microseconds()) / requestCount }
	getWait := func(quantile float64) int64 { return measured.waits[int(quantile*requestCount)].Microseconds() }
	fmt.Printf(
		"| %d | %d | %d | %.1f | %.2f µs | %.2f µs | %d µs | %d µs | %d µs | %.2f%% |\n",
		rate,
		streamCount,
		learnerCount,
		requestCount/float64(measured.batchCount),
		getMicroseconds(measured.cpu-idle.cpu),
		getMicroseconds(learnerCPU),
		getWait(0.5),
		getWait(0.99),
		getWait(0.999),
		100*float64(measured.answeredCount)/requestCount,
	)
	return nil
}

// runWithLearners starts learners until there are learnerCount addresses, calls run, and returns
// the CPU time of those that it started.
func runWithLearners(
	directory string,
	learnerCount int,
	addresses []string,
	run func(addresses []string),
) (cpu time.Duration, err error) {
	if len(addresses) >= learnerCount {
		run(addresses)
		return 0, nil
	}
	child := exec.Command(
		os.Args[0],
		"--child",
		filepath.Join(directory, string(pki.RoleLearner)),
		"--fault",
		*learnerFault,
	)
	stdout, err := child.StdoutPipe()
	if err != nil {
		return 0, err
	}
	if err := child.Start(); err != nil {
		return 0, err
	}
	var address string
	if _, err = fmt.Fscan(stdout, &address); err == nil {
		cpu, err = runWithLearners(directory, learnerCount, append(addresses, address), run)
	}
	if err := errors.Join(err, child.Process.Signal(syscall.SIGTERM), child.Wait()); err != nil {
		return 0, err
	}
	return cpu + child.ProcessState.UserTime() + child.ProcessState.SystemTime(), nil
}
