// Command relay measures the CPU time of a gateway and a worker with --backend, and of two nginx
// hops, on the same requests.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

// nginxName stands for the two nginx hops in --systems.
const nginxName = "nginx"

type options struct {
	systems, workloads []string
	roundCount         int
	warmUp, duration   time.Duration
}

// system is a running chain of two hops in front of the backend.
type system struct {
	url, apiKey         string
	frontPIDs, backPIDs []int
	stop                func() error
}

func main() {
	var o options
	var names []string
	for _, w := range workloads {
		names = append(names, w.name)
	}
	pflag.StringSliceVar(
		&o.systems,
		"systems",
		[]string{nginxName, "bin/floorguard"},
		"nginx, and paths of floorguard binaries",
	)
	pflag.StringSliceVar(&o.workloads, "workloads", names, "the workloads to run")
	pflag.IntVar(&o.roundCount, "rounds", 3, "how often the systems alternate")
	pflag.DurationVar(&o.warmUp, "warm-up", 2*time.Second, "the time before each measurement")
	pflag.DurationVar(&o.duration, "duration", 5*time.Second, "the time of each measurement")
	pflag.Parse()
	for _, name := range o.workloads {
		if !slices.Contains(names, name) {
			log.Fatalf("--workloads has %q, expected any of %s", name, strings.Join(names, ", "))
		}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runRounds(ctx, &o)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func runRounds(ctx context.Context, o *options) error {
	for _, w := range workloads {
		if !slices.Contains(o.workloads, w.name) {
			continue
		}
		for range o.roundCount {
			for _, name := range o.systems {
				result, err := measureSystem(ctx, o, &w, name)
				if err != nil {
					return fmt.Errorf("%s through %s: %w", w.name, name, err)
				}
				fmt.Printf("%-14s %-16s %s\n", w.name, name, result)
			}
		}
	}
	return nil
}

func measureSystem(ctx context.Context, o *options, w *workload, name string) (result string, err error) {
	directory, err := os.MkdirTemp("", "relay")
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	backend := startBackend(w)
	defer backend.Close()
	var s system
	if name == nginxName {
		s, err = startNginx(ctx, directory, backend.URL, max(w.nginxProcessCount, 1))
	} else {
		s, err = startFloorguard(ctx, directory, name, backend.URL, w)
	}
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, s.stop()) }()
	return runLoad(ctx, o, w, &s)
}
