package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/tools/bench/generator"
	"github.com/floorguard/floorguard/internal/tools/bench/injector"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// RunPart offers one part's load from the planned start time, injects the faults on this machine's
// nodes, and writes its attempts and observations. Part 0 also samples status and metrics.
func (b *Bench) RunPart(ctx context.Context, part int) error {
	return b.runPart(ctx, part, injector.ExternalProcesses{Cluster: b.Cluster})
}

func (b *Bench) runPart(ctx context.Context, part int, processes injector.Processes) error {
	run, plan, err := readPlan(b.Directory)
	if err != nil {
		return err
	}
	if part < 0 || part >= run.Parts {
		return fmt.Errorf("--part must be from 0 to %d, got %d", run.Parts-1, part)
	}
	client, err := admin.NewClientFromFile(b.Cluster)
	if err != nil {
		return err
	}
	defer client.Close()
	monitor := newMonitor(run, b.Cluster, client)
	progress := &progressPrinter{bench: b, run: run, monitor: monitor, seconds: make(map[int]*secondProgress)}
	progress.tokenGaps = make([]history.TokenGaps, len(run.Phases))
	if count := plan.Scenario.Client.Generators; part*count < run.Generators {
		progress.generatorCount = count
	}
	group, ctx := errgroup.WithContext(ctx)
	for index := range progress.generatorCount {
		group.Go(func() error { return b.runGeneratorProcess(ctx, part*progress.generatorCount+index, progress.add) })
	}
	if part == 0 {
		group.Go(func() error { monitor.sampleShortfall(ctx); return nil })
		group.Go(func() error { monitor.sampleNodes(ctx); return nil })
	}
	start := time.UnixMicro(run.Start)
	observations := injector.Run(ctx, injector.Config{
		Scenario:   plan.Scenario,
		Start:      start,
		Cluster:    b.Cluster,
		Processes:  processes,
		FirstPart:  part == 0,
		GetGroup:   monitor.getGroup,
		MoveTenant: monitor.client.MoveTenant,
		AddCell: func(ctx context.Context, shard int, guards []string) error {
			return addCell(ctx, client, shard, guards)
		},
		StartSuccessor: b.ownCluster.StartSuccessor,
		DrainWorkers: func(ctx context.Context, names []string) error {
			request := admin.DrainRequest{Drained: true}
			request.Names = names
			if _, err := client.SetWorkersDrained(ctx, request); err != nil {
				return err
			}
			return client.WaitUntilWorkersIdle(ctx, names)
		},
		Announce: func(text string) { b.printProgress("%6.1f s  fault: %s", time.Since(start).Seconds(), text) },
	})
	if err := group.Wait(); err != nil {
		return err
	}
	observations.Shortfalls, observations.CPUSeconds = monitor.shortfalls, monitor.cpuSeconds
	observations.Tuning = slices.Clone(b.tuning)
	if b.GeneratorNice != 0 {
		observations.Tuning = append(observations.Tuning, fmt.Sprintf("generators at nice %d", b.GeneratorNice))
	}
	observations.TokenGaps = progress.tokenGaps
	observations.Metrics = monitor.metrics
	observations.PeakClusterCores = monitor.getPeakClusterCores()
	if b.ownCluster != nil {
		observations.SharedCores = runtime.NumCPU()
	}
	return history.WriteJSON(history.GetObservationsPath(b.Directory, part), observations)
}

// runGeneratorProcess runs `floorguard bench generate`. Each generator is a process because a process
// may have too few descriptors for the whole load.
func (b *Bench) runGeneratorProcess(ctx context.Context, index int, report func(generator.Progress)) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.CommandContext(
		ctx,
		executable,
		"bench",
		"generate",
		"--output",
		b.Directory,
		"--generator",
		strconv.Itoa(index),
	)
	// One thread runs the event loop and one the garbage collector, whose heap is small.
	command.Env = append(slices.DeleteFunc(os.Environ(), func(entry string) bool {
		return strings.HasPrefix(entry, config.EnvironmentPrefix)
	}), "GOMAXPROCS=2", "GOGC=400")
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	b.balancer.Pin(command.Process.Pid, clientWeight)
	if b.GeneratorNice != 0 {
		// The process group covers every thread; on Linux a process ID names only one.
		if err := syscall.Setpriority(syscall.PRIO_PGRP, command.Process.Pid, b.GeneratorNice); err != nil {
			return errors.Join(
				fmt.Errorf("--generator-nice %d: %w", b.GeneratorNice, err),
				command.Process.Kill(),
				command.Wait(),
			)
		}
	}
	for decoder, progress := json.NewDecoder(output), (generator.Progress{}); decoder.Decode(&progress) == nil; {
		b.balancer.SetMinLoad(command.Process.Pid, progress.PlannedRate*generatorRequestTime.Seconds())
		report(progress)
		progress.TokenGaps = nil // Decode would add to the map.
	}
	if err := command.Wait(); err != nil {
		return cmp.Or(
			context.Cause(ctx),
			fmt.Errorf("generator %d: %w: %s", index, err, strings.TrimSpace(errorOutput.String())),
		)
	}
	return nil
}

// Generate is the body of one generator process. It writes its progress to output as JSON Lines.
// If its parent dies, the next line ends it with SIGPIPE.
func Generate(ctx context.Context, directory string, index int, output io.Writer) error {
	run, plan, err := readPlan(directory)
	if err != nil {
		return err
	}
	if index < 0 || index >= run.Generators {
		return fmt.Errorf("--generator must be from 0 to %d, got %d", run.Generators-1, index)
	}
	var writeErr error
	encoder := json.NewEncoder(output)
	err = generator.Run(ctx, generator.Config{
		Scenario:       plan.Scenario,
		Run:            run,
		Index:          index,
		GatewayURLs:    plan.GatewayURLs,
		APIKeys:        plan.APIKeys,
		Steering:       plan.Steering,
		AuthorityPEM:   plan.AuthorityPEM,
		Directory:      directory,
		ReportProgress: func(progress generator.Progress) { writeErr = cmp.Or(writeErr, encoder.Encode(progress)) },
	})
	return errors.Join(err, writeErr)
}

type secondProgress struct {
	generator.Progress
	reportCount int
}

// progressPrinter prints one line for each second that all of this part's generators have reported.
type progressPrinter struct {
	bench          *Bench
	run            *history.Run
	monitor        *monitor
	generatorCount int

	mutex   sync.Mutex
	seconds map[int]*secondProgress
	// tokenGaps is indexed by phase.
	tokenGaps []history.TokenGaps
}

func (p *progressPrinter) add(progress generator.Progress) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	total := p.seconds[progress.Second]
	if total == nil {
		total = new(secondProgress)
		p.seconds[progress.Second] = total
	}
	total.Offered += progress.Offered
	total.Completed += progress.Completed
	total.Refused += progress.Refused
	total.Failed += progress.Failed
	total.Open += progress.Open
	total.MaxLagMicroseconds = max(total.MaxLagMicroseconds, progress.MaxLagMicroseconds)
	total.reportCount++
	start := p.run.Start + int64(progress.Second)*history.Second
	if start >= p.run.GetEnd() {
		// Generators finish one by one, so there is no whole second to wait for.
		if total.reportCount == 1 {
			p.bench.printProgress("%6.1f s  waiting for open requests", float64(progress.Second+1))
		}
		return
	}
	phase := p.run.FindPhase(start)
	p.tokenGaps[phase].Add(progress.TokenGaps)
	p.monitor.addCPU(phase, "generator", progress.CPUSeconds)
	if total.reportCount == p.generatorCount {
		p.bench.printProgress(
			"%6.1f s  %-16s offered %7d  completed %7d  refused %7d  failed %6d  open %6d  max lag %5.1f ms",
			float64(
				progress.Second+1,
			),
			p.run.Phases[phase].Name,
			total.Offered,
			total.Completed,
			total.Refused,
			total.Failed,
			total.Open,
			float64(total.MaxLagMicroseconds)/1000,
		)
		delete(p.seconds, progress.Second)
	}
}
