package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/tools/bench/workload"
	"github.com/floorguard/floorguard/internal/tools/quantile"
)

// The bare chain makes a request's round trips at the scenario's rates, on the same ports and connections,
// and does nothing else: no HTTP, TLS, disk, queue, stream or fault. One process hosts all of a machine's nodes.

// chainStartDelay lets every machine see that the others are connected. Each starts by its own clock.
const chainStartDelay = time.Second

// runChain runs this machine's share of the bare chain. The coordinator writes chain.txt and the tables of usage.
func (m *machine) runChain(ctx context.Context) error {
	if m.shardCount < 1 || m.scenario.Cluster.Gateways < 1 || m.scenario.Cluster.Workers < 1 {
		return errors.New("--bare-chain needs --shards, and the scenario's gateways and workers, to be at least 1")
	}
	if slices.Contains(m.listHosts(), m.host) {
		if err := m.runChainPart(ctx); err != nil {
			return err
		}
	}
	if m.host != m.coordinator {
		return m.waitForRelease(ctx)
	}
	if err := m.collectRecords(ctx, false); err != nil {
		return err
	}
	return errors.Join(m.writeChainReport(), m.writeMeasurement())
}

func (m *machine) waitForAllToReach(ctx context.Context, marker string) error {
	if err := m.publishDirectory(marker); err != nil {
		return err
	}
	return m.downloadFromAll(ctx, marker, marker)
}

func (m *machine) runChainPart(ctx context.Context) error {
	eventloop.ReserveDescriptors()
	// Until a machine has started this run, the nodes of its previous run may accept connections on the same ports.
	if err := m.waitForAllToReach(ctx, started); err != nil {
		return err
	}
	addresses := make(map[pki.Role][]string)
	for _, node := range m.buildNodes() {
		addresses[node.Role] = append(addresses[node.Role], node.Address)
	}
	if err := m.startChainNodes(ctx, addresses); err != nil {
		return err
	}
	part := slices.Index(m.loadHosts, m.host)
	settings := m.scenario.Client
	generatorCount := 0
	if part >= 0 {
		generatorCount = settings.Generators
	}
	client, err := newChainClient(ctx, addresses[pki.RoleGateway], generatorCount*settings.Connections, settings.Timeout)
	if err != nil {
		return err
	}
	if err := m.waitForAllToReach(ctx, connected); err != nil {
		return err
	}

	start := time.Now().Add(chainStartDelay)
	var phaseEnds []time.Duration
	var duration time.Duration
	for _, phase := range m.scenario.Phases {
		duration += phase.Duration
		phaseEnds = append(phaseEnds, duration)
	}
	var group errgroup.Group
	group.Go(func() (err error) {
		m.record.Usages, err = m.usageReader.measureUsage(ctx, start, start.Add(duration))
		return err
	})
	for index := range generatorCount {
		group.Go(func() error {
			schedule, err := workload.NewSchedule(
				m.scenario,
				part*generatorCount+index,
				len(m.loadHosts)*generatorCount,
				len(client.addresses),
			)
			if err != nil {
				return err
			}
			return client.offerLoad(ctx, schedule, start, phaseEnds)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return m.publishChainRecords(client.samples)
}

// startChainNodes returns when this machine's nodes have all their connections. Shard N's leader is guard N.
func (m *machine) startChainNodes(ctx context.Context, addresses map[pki.Role][]string) error {
	guards := addresses[pki.RoleGuard]
	var leaders []string
	for shard := range m.shardCount {
		leaders = append(leaders, guards[shard%len(guards)])
	}
	serviceTime := time.Duration(m.scenario.Cluster.ServiceTimeMs * float64(time.Millisecond))
	var group errgroup.Group
	for _, node := range m.buildNodes() {
		if node.host != m.host || node.Role == pki.RoleLearner {
			continue
		}
		_, port, _ := net.SplitHostPort(node.Address) // joinHostPort made it.
		listener, err := net.Listen("tcp", net.JoinHostPort("0.0.0.0", port))
		if err != nil {
			return err
		}
		closeWhenDone(ctx, listener)
		switch node.Role {
		case pki.RoleGuard:
			index := slices.Index(guards, node.Address)
			others := slices.Concat(guards[index+1:], guards[:index])
			group.Go(func() error { return startChainGuard(ctx, listener, others[:min(len(others), 2)]) })
		case pki.RoleGateway:
			group.Go(func() error {
				return startChainGateway(ctx, listener, leaders, addresses[pki.RoleWorker], m.flushInterval)
			})
		default:
			startChainWorker(ctx, listener, serviceTime)
		}
	}
	return group.Wait()
}

func getSamplesFileName(host string) string { return "samples-" + host + ".gob.zst" }

func (m *machine) publishChainRecords(samples []chainSample) error {
	err := errors.Join(writeGob(m.getPath(recordsDirectory, getSamplesFileName(m.host)), samples), m.writeRecord())
	if err != nil {
		return err
	}
	return m.publishDirectory(recordsDirectory)
}

func (m *machine) writeChainReport() error {
	// latencies is indexed by phase and gateway.
	latencies := make([][][]uint32, len(m.scenario.Phases))
	for phase := range latencies {
		latencies[phase] = make([][]uint32, m.scenario.Cluster.Gateways)
	}
	for _, host := range m.loadHosts {
		var samples []chainSample
		if err := readGob(m.getPath(runDirectory, getSamplesFileName(host)), &samples); err != nil {
			return err
		}
		for _, sample := range samples {
			latencies[sample.Phase][sample.Gateway] = append(latencies[sample.Phase][sample.Gateway], sample.AddedMicroseconds)
		}
	}
	report := "phase              requests/s with a contract   added ms p50      p99    p99.9   longest stall   " +
		"worst gateway's p99\n"
	for index, phase := range m.scenario.Phases {
		report += formatChainRow(phase.Name, phase.Duration, latencies[index])
	}
	fmt.Print(report)
	return os.WriteFile(filepath.Join(m.outputDirectory, "chain.txt"), []byte(report), 0o600)
}

func formatChainRow(name string, duration time.Duration, byGateway [][]uint32) string {
	getMs := func(sorted []uint32, fraction float64) float64 { return float64(quantile.Get(sorted, fraction)) / 1000 }
	worst := 0
	for gateway, latencies := range byGateway {
		slices.Sort(latencies)
		if getMs(latencies, 0.99) > getMs(byGateway[worst], 0.99) {
			worst = gateway
		}
	}
	all := slices.Concat(byGateway...)
	slices.Sort(all)
	return fmt.Sprintf(
		"%-18s %26.0f %14.1f %8.1f %8.1f %15.1f   %.1f on gateway-%d\n",
		name,
		float64(len(all))/duration.Seconds(),
		getMs(all, 0.5),
		getMs(all, 0.99),
		getMs(all, 0.999),
		getMs(all, 1),
		getMs(byGateway[worst], 0.99),
		worst+1,
	)
}
