package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/benchmarks/internal/measure"
	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

// observeNodes waits until the load ends. For part 0, it records in total what each guard and learner
// with an ops URL counted during the measurement.
func (r *run) observeNodes(ctx context.Context, total *result) error {
	var nodes []clusterfile.Node
	for _, node := range r.cluster.file.Nodes {
		if r.options.part == 0 && node.OpsURL != "" && (node.Role == pki.RoleGuard || node.Role == pki.RoleLearner) {
			nodes = append(nodes, node)
		}
	}
	var profiles errgroup.Group
	for index, instant := range []protocol.Time{r.measureTime, r.endTime} {
		sign := float64(2*index - 1)
		if err := r.logProgressUntil(ctx, instant); err != nil {
			return err
		}
		for _, node := range nodes {
			metrics, err := ops.Call(ctx, setupTimeout, ops.Request{URL: node.OpsURL + "/metrics"})
			if err != nil {
				return fmt.Errorf("read the metrics of %s: %w", node.Name, err)
			}
			total.CPUSeconds[node.Name] += sign * sumMetric(metrics, `process_cpu_seconds_total`)
			total.ProposalCount += sign * sumMetric(metrics, `floorguard_learner_requests_total\{.*"proposed"\}`)
			for _, match := range stagePattern.FindAllSubmatch(metrics, -1) {
				value, _ := strconv.ParseFloat(string(match[4]), 64)
				total.StageSamples[fmt.Sprintf("%s %s%s", match[2], match[1], match[3])] += sign * value
			}
			if instant == r.measureTime && r.options.profileDirectory != "" {
				profiles.Go(func() error { return r.saveProfile(ctx, node) })
			}
		}
	}
	return profiles.Wait()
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

// stagePattern matches the samples of the stages' histograms: the suffix, the stage, a bucket's bound and the value.
var stagePattern = regexp.MustCompile(
	`(?m)^floorguard_step_stage_seconds_(\w+)\{group="[^"]*",stage="(\w+)"(?:,le="([^"]*)")?\} (\S+)$`,
)

// printStages prints the mean time of a step in each stage, and the bound of the bucket that has its p99.
func printStages(samples map[string]float64) {
	fmt.Printf("%.0f steps; mean (p99 below), ms:", samples["inbox count"])
	for _, stage := range []string{"inbox", "prepare", "decide", "encode", "commit"} {
		count, bound := samples[stage+" count"], 250e-6
		for bound < 1 && samples[fmt.Sprint(stage, " bucket", bound)] < 0.99*count {
			bound *= 2
		}
		fmt.Printf(" %s %.2f (%g)", stage, 1000*samples[stage+" sum"]/count, 1000*bound)
	}
	fmt.Println()
}

// sumMetric adds the samples whose name and labels match pattern.
func sumMetric(metrics []byte, pattern string) (sum float64) {
	for _, match := range regexp.MustCompile(`(?m)^`+pattern+` ([0-9.e+]+)$`).FindAllSubmatch(metrics, -1) {
		value, _ := strconv.ParseFloat(string(match[1]), 64)
		sum += value
	}
	return sum
}

func (r *run) saveProfile(ctx context.Context, node clusterfile.Node) error {
	url := fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", node.OpsURL, r.options.duration.Seconds())
	profile, err := ops.Call(ctx, r.options.duration+setupTimeout, ops.Request{URL: url})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.options.profileDirectory, node.Name+".pprof"), profile, 0o600)
}

// measureRestarts kills each guard in turn, and prints the time until it is ready again.
func measureRestarts(ctx context.Context, local *devcluster.Cluster) error {
	for _, guard := range local.GetFile().ListNodes(pki.RoleGuard) {
		start := time.Now()
		if err := local.RestartNode(guard.Name); err != nil {
			return err
		}
		if err := waitUntil(ctx, setupTimeout, "the restart of "+guard.Name, func() bool {
			_, err := ops.Call(ctx, setupTimeout, ops.Request{URL: guard.OpsURL + "/readyz"})
			return err == nil
		}); err != nil {
			return err
		}
		fmt.Printf("%s is ready %.2f s after SIGKILL\n", guard.Name, time.Since(start).Seconds())
	}
	return nil
}
