package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/gateway"
	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// The indexes of trace.Hops. The gateway's hops lie between those that only the client's record shows.
const (
	hopSendLag = iota
	hopToGateway
	firstGatewayHop
	hopToClient = firstGatewayHop + int(lifecycle.HopCount)
	hopCount    = hopToClient + 1
)

// trace is one assured unary request that a gateway sampled, joined with the client's record.
type trace struct {
	// Scheduled counts from the start of the run.
	Scheduled, Execution time.Duration
	// Hops add up to the added latency. An error of the clock offsets moves time between hopToGateway and hopToClient.
	Hops                                      [hopCount]time.Duration
	ClientHost, Gateway, GuardAddress, Worker string
}

func (t *trace) getAddedLatency() (sum time.Duration) {
	for _, duration := range t.Hops {
		sum += duration
	}
	return sum
}

// readHopSamples returns the assured samples of this machine's gateways until end. It reconnects after a restart.
func readHopSamples(ctx context.Context, nodes []clusterfile.Node, end time.Time) map[string][]gateway.HopSample {
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	samples := make([][]gateway.HopSample, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() {
			for node.Role == pki.RoleGateway && wait.Sleep(ctx, pollInterval) {
				samples[index] = appendHopSamples(ctx, samples[index], node.OpsURL)
			}
		})
	}
	group.Wait()
	byGateway := make(map[string][]gateway.HopSample)
	for index, node := range nodes {
		byGateway[node.Name] = samples[index]
	}
	return byGateway
}

func appendHopSamples(ctx context.Context, samples []gateway.HopSample, opsURL string) []gateway.HopSample {
	body := openURL(ctx, opsURL+"/debug/hops")
	if body == nil {
		return samples
	}
	defer func() { _ = body.Close() }()
	var sample gateway.HopSample
	for decoder := json.NewDecoder(body); decoder.Decode(&sample) == nil; {
		if sample.Class == protocol.Assured.String() {
			samples = append(samples, sample)
		}
	}
	return samples
}

func getHopsFileName(host string) string { return "hops-" + host + ".gob.zst" }

// publishHopSamples converts the samples' times to the coordinator's clock.
func (m *machine) publishHopSamples(byGateway map[string][]gateway.HopSample) error {
	for _, samples := range byGateway {
		for index := range samples {
			arrival := &samples[index].Arrival
			*arrival = arrival.Add(interpolateOffset(m.record.ClockProbes, *arrival))
		}
	}
	err := writeGob(m.getPath(hopsDirectory, getHopsFileName(m.host)), byGateway)
	return errors.Join(err, m.publishDirectory(hopsDirectory))
}

// sampleKey identifies the attempt that a sample belongs to.
type sampleKey struct {
	tenant, gateway string
	request         uint64
}

// downloadHopSamples returns the samples of all gateways.
func (m *machine) downloadHopSamples(ctx context.Context, run *history.Run) (map[sampleKey]*gateway.HopSample, error) {
	const target = "all-hops"
	hosts := m.listGatewayHosts()
	byHost := make([]map[string][]gateway.HopSample, len(hosts))
	var group errgroup.Group
	for index, host := range hosts {
		group.Go(func() error {
			if err := m.downloadDirectory(ctx, host, hopsDirectory, target); err != nil {
				return err
			}
			return readGob(m.getPath(target, getHopsFileName(host)), &byHost[index])
		})
	}
	err := group.Wait()
	byKey := make(map[sampleKey]*gateway.HopSample)
	for _, byGateway := range byHost {
		for name, samples := range byGateway {
			for index, sample := range samples {
				if request, isOwn := run.ID.ParseRequestID(sample.RequestID); isOwn {
					byKey[sampleKey{sample.Tenant, name, request}] = &samples[index]
				}
			}
		}
	}
	return byKey, err
}

// joinTraces adds to the record a trace for each of this machine's attempts that a gateway sampled.
func (m *machine) joinTraces(ctx context.Context, run *history.Run) error {
	paths, err := filepath.Glob(m.getPath(runDirectory, attemptFilesPattern))
	if err != nil || len(paths) == 0 {
		return err
	}
	samples, err := m.downloadHopSamples(ctx, run)
	if err != nil {
		return err
	}
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		err = history.ReadAttempts(file, run, func(attempt history.Attempt) {
			sample := samples[sampleKey{run.Tenants[attempt.Tenant].Name, run.Gateways[attempt.Gateway], attempt.Request}]
			if sample != nil && isTraceable(&attempt) {
				m.record.Traces = append(m.record.Traces, m.buildTrace(run, &attempt, sample))
			}
		})
		if err := errors.Join(err, file.Close()); err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
	}
	return nil
}

// isTraceable reports whether the attempt obtained its ticket and waited for the whole response.
func isTraceable(attempt *history.Attempt) bool {
	return attempt.Kind == history.KindSubmit && attempt.State == history.StateCompleted &&
		!attempt.Has(history.FlagReplayed|history.FlagStream)
}

func (m *machine) buildTrace(run *history.Run, attempt *history.Attempt, sample *gateway.HopSample) trace {
	t := trace{
		Scheduled: time.Duration(attempt.Scheduled-run.Start) * time.Microsecond, Execution: sample.Execution,
		ClientHost: m.host, Gateway: run.Gateways[attempt.Gateway], GuardAddress: sample.GuardAddress, Worker: sample.Worker,
	}
	sentAt := time.UnixMicro(attempt.GetSendTime())
	t.Hops[hopSendLag] = time.Duration(attempt.Lag) * time.Microsecond
	t.Hops[hopToGateway] = sample.Arrival.Sub(sentAt) - interpolateOffset(m.record.ClockProbes, sentAt)
	copy(t.Hops[firstGatewayHop:], sample.Hops[:])
	for index := range t.Hops {
		t.Hops[index] = t.Hops[index].Round(time.Microsecond) // It halves the file.
	}
	t.Hops[hopToClient] = time.Duration(attempt.Latency)*time.Microsecond - sample.Execution - t.getAddedLatency()
	return t
}
