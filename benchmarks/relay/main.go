// Command relay measures the CPU time of a gateway and a worker with --backend, and of nginx and HAProxy, on the same
// requests.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

type options struct {
	systems, workloads []string
	streamCounts       []int
	client, frontCPUs  string
	roundCount         int
	warmUp, duration   time.Duration
}

func main() {
	debug.SetGCPercent(1000) // A collection would delay both the clients and the backend.
	var o options
	var names []string
	for _, w := range workloads {
		names = append(names, w.name)
	}
	pflag.StringSliceVar(
		&o.systems,
		"systems",
		[]string{"nginx", nginxWithTLS, "haproxy", "bin/floorguard"},
		"nginx, nginx-tls (with TLS between its hops), haproxy, and paths of floorguard binaries",
	)
	pflag.StringSliceVar(&o.workloads, "workloads", names, "the workloads to run")
	pflag.IntVar(&o.roundCount, "rounds", 3, "how often the systems alternate")
	pflag.DurationVar(&o.warmUp, "warm-up", 2*time.Second, "the time before each measurement")
	pflag.DurationVar(&o.duration, "duration", 5*time.Second, "the time of each measurement")
	pflag.IntSliceVar(&o.streamCounts, "streams", []int{1000, 2000, 4000}, "the open streams of the capacity workload")
	pflag.StringVar(&o.client, "client", clientPlain, "the clients' protocol: http1, tls (HTTP/1.1) or http2 (with TLS)")
	pflag.StringVar(&o.frontCPUs, "front-cpus", "", "the taskset list of the hop that faces the clients")
	pflag.Parse()
	if !slices.Contains([]string{clientPlain, clientTLS, clientHTTP2}, o.client) {
		log.Fatalf("--client is %q, expected http1, tls or http2", o.client)
	}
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
		connectionCounts := []int{w.connectionCount}
		if w.isCapacity {
			connectionCounts = o.streamCounts
		}
		for _, w.connectionCount = range slices.Repeat(connectionCounts, o.roundCount) {
			for _, name := range o.systems {
				result, err := measureSystem(ctx, o, &w, name)
				if err != nil {
					return fmt.Errorf("%s through %s: %w", w.name, name, err)
				}
				fmt.Printf("%-14s %-16s %s\n", w.name, filepath.Base(name), result)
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
	ctx, cancel := context.WithCancel(ctx)
	backend := startBackend(ctx, w)
	defer backend.Close()
	defer cancel()
	s := system{directory: directory, frontCPUs: o.frontCPUs}
	defer func() { err = errors.Join(err, s.stop()) }()
	if o.client != clientPlain {
		s.certificatePath = filepath.Join(directory, "certificate.pem")
		if s.roots, err = writeCertificate(s.certificatePath); err != nil {
			return "", err
		}
	}
	if proxies[name] != nil {
		err = s.startProxies(ctx, name, backend.Listener.Addr().String(), w)
	} else {
		err = s.startFloorguard(ctx, name, backend.URL, w)
	}
	if err != nil {
		return "", err
	}
	if w.isCapacity {
		return runCapacityLoad(ctx, o, w, &s)
	}
	return runLoad(ctx, o, w, &s)
}
