package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/benchmarks/internal/measure"
)

const tenantCount = 400

// closedLoop is a load in which each client starts an exchange when its previous one ends.
type closedLoop struct {
	name            string
	addresses       []string
	connectionCount int
	// streamCount clients share each connection and its exchange function; 0 is 1.
	streamCount int
	// operationsPerExchange is the count of requests that one exchange stands for.
	operationsPerExchange int
	// newClient returns the function that makes one exchange on conn.
	newClient func(conn net.Conn) func() error
	// pidsByRole lists the processes whose CPU time is reported.
	pidsByRole map[string][]int
}

// newTenantSource draws tenant indexes from a Zipf distribution.
func newTenantSource() *rand.Zipf {
	return rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 1, tenantCount-1)
}

// run prints the figures of the measurement, and returns the count of all operations, the warm-up's included.
func (l *closedLoop) run(ctx context.Context, o *options) (operationCount int, err error) {
	var mutex sync.Mutex
	var latency measure.Histogram
	start := time.Now().Add(o.warmUp)
	end := start.Add(o.duration)
	group, ctx := errgroup.WithContext(ctx)
	streamCount := max(l.streamCount, 1)
	runClient := func(exchange func() error) (err error) {
		for sent := time.Now(); err == nil && ctx.Err() == nil && sent.Before(end); sent = time.Now() {
			err = exchange()
			mutex.Lock()
			operationCount += l.operationsPerExchange
			if time.Now().After(start) && time.Now().Before(end) {
				latency.Add(time.Since(sent))
			}
			mutex.Unlock()
		}
		return err
	}
	for index := range l.connectionCount / streamCount {
		group.Go(func() error {
			time.Sleep(rand.N(o.warmUp/4 + 1))
			conn, err := net.Dial("tcp", l.addresses[index%len(l.addresses)])
			if err != nil {
				return err
			}
			defer func() { _ = conn.Close() }()
			if err := conn.SetDeadline(end.Add(startTimeout)); err != nil {
				return err
			}
			exchange := l.newClient(conn)
			var clients errgroup.Group
			for range streamCount {
				clients.Go(func() error {
					time.Sleep(rand.N(o.warmUp/4 + 1))
					return runClient(exchange)
				})
			}
			return clients.Wait()
		})
	}
	cpuTimes := map[string]time.Duration{}
	group.Go(func() error {
		for _, instant := range []time.Time{start, end} {
			time.Sleep(time.Until(instant))
			for role, pids := range l.pidsByRole {
				total, err := measure.ReadCPUTime(pids...)
				if err != nil {
					return err
				}
				cpuTimes[role] = total - cpuTimes[role]
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return 0, err
	}
	measuredCount, cpuSeconds := float64(latency.GetCount())*float64(l.operationsPerExchange), 0.0
	fmt.Printf("%s: %.0f/s; %v; CPU µs each:", l.name, measuredCount/o.duration.Seconds(), &latency)
	for _, role := range slices.Sorted(maps.Keys(cpuTimes)) {
		fmt.Printf(" %s %.1f", role, 1e6*cpuTimes[role].Seconds()/measuredCount)
		cpuSeconds += cpuTimes[role].Seconds()
	}
	fmt.Printf("; %.0f per CPU-second\n", measuredCount/cpuSeconds)
	return operationCount, nil
}
