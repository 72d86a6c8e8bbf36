package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/benchmarks/internal/measure"
	"github.com/floorguard/floorguard/internal/clusterfile"
	"github.com/floorguard/floorguard/internal/devcluster"
	"github.com/floorguard/floorguard/internal/pki"
	"github.com/floorguard/floorguard/internal/protocol"
)

// observeNodes waits until the load ends. For part 0, it returns the CPU seconds that each guard and
// learner with an ops URL used during the measurement.
func (r *run) observeNodes(ctx context.Context) (map[string]float64, error) {
	var nodes []clusterfile.Node
	for _, node := range r.cluster.file.Nodes {
		if r.options.part == 0 && node.OpsURL != "" && (node.Role == pki.RoleGuard || node.Role == pki.RoleLearner) {
			nodes = append(nodes, node)
		}
	}
	var profiles errgroup.Group
	cpuSeconds := map[string]float64{}
	for _, instant := range []protocol.Time{r.measureTime, r.endTime} {
		if err := r.logProgressUntil(ctx, instant); err != nil {
			return nil, err
		}
		for _, node := range nodes {
			seconds, err := readCPUSeconds(node.OpsURL)
			if err != nil {
				return nil, fmt.Errorf("read the CPU time of %s: %w", node.Name, err)
			}
			cpuSeconds[node.Name] = seconds - cpuSeconds[node.Name]
			if instant == r.measureTime && r.options.profileDirectory != "" {
				profiles.Go(func() error { return r.saveProfile(node) })
			}
		}
	}
	return cpuSeconds, profiles.Wait()
}

func (r *run) logProgressUntil(ctx context.Context, instant protocol.Time) error {
	for ticks, end := time.Tick(r.options.logInterval), time.After(instant.Sub(r.cluster.getTime())); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-end:
			return nil
		case <-ticks:
		}
		fmt.Printf("%6.0f s, RssAnon MiB:", r.cluster.getTime().Sub(r.startTime).Seconds())
		for _, guard := range r.cluster.file.ListNodes(pki.RoleGuard) {
			if byteCount, err := measure.ReadAnonymousMemory(guard.PID); err == nil {
				fmt.Printf(" %s %d", guard.Name, byteCount>>20)
			}
		}
		fmt.Println()
	}
}

func fetchURL(url string) ([]byte, error) {
	response, err := http.Get(url)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", url, response.Status)
	}
	return io.ReadAll(response.Body)
}

func readCPUSeconds(opsURL string) (seconds float64, err error) {
	metrics, err := fetchURL(opsURL + "/metrics")
	if err == nil {
		_, value, _ := strings.Cut(string(metrics), "\nprocess_cpu_seconds_total ")
		_, err = fmt.Sscan(value, &seconds)
	}
	return seconds, err
}

func (r *run) saveProfile(node clusterfile.Node) error {
	profile, err := fetchURL(fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", node.OpsURL, r.options.duration.Seconds()))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.options.profileDirectory, node.Name+".pprof"), profile, 0o600)
}

// timeRestarts kills each guard in turn, and prints the time until it is ready again.
func timeRestarts(ctx context.Context, local *devcluster.Cluster) error {
	for _, guard := range local.GetFile().ListNodes(pki.RoleGuard) {
		start := time.Now()
		if err := local.RestartNode(guard.Name); err != nil {
			return err
		}
		if err := waitUntil(ctx, setupTimeout, "the restart of "+guard.Name, func() bool {
			_, err := fetchURL(guard.OpsURL + "/readyz")
			return err == nil
		}); err != nil {
			return err
		}
		fmt.Printf("%s is ready %.2f s after SIGKILL\n", guard.Name, time.Since(start).Seconds())
	}
	return nil
}
