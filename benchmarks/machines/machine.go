package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/tools/bench/injector"
	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// machine is one machine's share of a run.
type machine struct {
	options
	scenario *scenario.Scenario
}

func (m *machine) run(ctx context.Context) error {
	if err := os.MkdirAll(m.outputDirectory, 0o700); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(m.workDirectory), 0o700); err != nil {
		return err
	}
	// Mkdir fails on an existing directory, which is therefore never removed.
	if err := os.Mkdir(m.workDirectory, 0o700); err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(m.workDirectory) }()
	if err := os.Mkdir(m.getPath(publicDirectory), 0o700); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", joinHostPort("0.0.0.0", filePort))
	if err != nil {
		return err
	}
	files := http.StripPrefix("/"+m.runName+"/", http.FileServer(http.Dir(m.getPath(publicDirectory))))
	go func() { _ = http.Serve(listener, files) }() // It serves until the process ends.

	if m.isBareChain {
		return m.runChain(ctx)
	}
	group, ctx := errgroup.WithContext(ctx)
	if m.host == m.coordinator {
		group.Go(func() error { return m.coordinateRun(ctx) })
	}
	group.Go(func() error { return m.runNodes(ctx) })
	return group.Wait()
}

// runNodes runs this machine's processes and its part of the load and the faults.
func (m *machine) runNodes(ctx context.Context) (err error) {
	if err := m.downloadDirectory(ctx, m.coordinator, clusterDirectory, clusterDirectory); err != nil {
		return err
	}
	cluster, err := clusterfile.Read(m.getPath(clusterDirectory))
	if err != nil {
		return err
	}
	var localNodes []clusterfile.Node
	cluster.Nodes = nil
	for _, node := range m.buildNodes() {
		cluster.Nodes = append(cluster.Nodes, node.Node)
		if node.host == m.host {
			localNodes = append(localNodes, node.Node)
		}
	}
	if err := history.WriteJSON(m.getPath(clusterfile.FileName), cluster); err != nil {
		return err
	}
	processes := injector.ExternalProcesses{Cluster: cluster}
	defer func() {
		var group errgroup.Group
		for _, node := range localNodes {
			group.Go(func() error { return processes.KillNode(node.Name) })
		}
		err = errors.Join(err, group.Wait())
	}()
	for _, node := range localNodes {
		if err := processes.RestartNode(node.Name); err != nil {
			return err
		}
	}
	if part := slices.Index(m.listHosts(), m.host); part >= 0 {
		if err := m.runPart(ctx, part, localNodes); err != nil {
			return err
		}
	}
	return m.downloadDirectory(ctx, m.coordinator, checked, checked)
}

// runPart offers this machine's load, injects its faults, and publishes its records.
func (m *machine) runPart(ctx context.Context, part int, localNodes []clusterfile.Node) error {
	if err := m.downloadDirectory(ctx, m.coordinator, runDirectory, runDirectory); err != nil {
		return err
	}
	run, err := history.ReadRun(m.getPath(runDirectory))
	if err != nil {
		return err
	}
	var usage string
	var group errgroup.Group
	group.Go(func() (err error) {
		usage, err = measureUsage(ctx, m.host, time.UnixMicro(run.Start), time.UnixMicro(run.GetEnd()))
		return err
	})
	group.Go(func() error { return m.runBench(ctx, "run", "--part", fmt.Sprint(part)) })
	err = errors.Join(group.Wait(), m.publishDirectory(ctx, loadEnded))
	if err = errors.Join(err, m.downloadDirectory(ctx, m.coordinator, drained, drained)); err != nil {
		return err
	}

	records := m.getPath(recordsDirectory)
	observations := history.GetObservationsPath(m.getPath(runDirectory), part)
	attemptFiles, err := filepath.Glob(m.getPath(runDirectory, "attempts-*.bin"))
	err = errors.Join(err, os.Mkdir(records, 0o700), os.Link(observations, history.GetObservationsPath(records, part)),
		os.WriteFile(filepath.Join(records, getUsageFileName(m.host)), []byte(usage), 0o600))
	for _, path := range attemptFiles {
		err = errors.Join(err, compressFile(path, filepath.Join(records, filepath.Base(path))), os.Remove(path))
	}
	for _, node := range localNodes {
		if node.ExecutionLog != "" {
			err = errors.Join(err, compressFile(node.ExecutionLog, history.GetExecutionsPath(records, node.Name)))
		}
	}
	return errors.Join(err, m.publishDirectory(ctx, recordsDirectory))
}

func getUsageFileName(host string) string { return "machine-" + host + ".txt" }

// runBench runs a bench subcommand, with its output in SUBCOMMAND.txt.
func (m *machine) runBench(ctx context.Context, subcommand string, arguments ...string) error {
	arguments = append([]string{
		"bench", subcommand, "--cluster", m.getPath(clusterfile.FileName), "--output", m.getPath(runDirectory),
	}, arguments...)
	return m.runCommand(ctx, subcommand, m.benchExecutable, arguments...)
}

func (m *machine) runCommand(ctx context.Context, name, executable string, arguments ...string) error {
	output, err := os.Create(filepath.Join(m.outputDirectory, name+".txt"))
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Stdout = output
	command.Stderr = output
	if err = command.Run(); err != nil {
		err = fmt.Errorf("%s: %w; see %s", name, err, output.Name())
	}
	return errors.Join(err, output.Close())
}
