package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/tools/bench/injector"
	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/checker"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// machine is one machine's share of a run.
type machine struct {
	options
	scenario *scenario.Scenario
	// publications maps the name of an archive to its *publication.
	publications sync.Map
	// hasUnpackedRecords is set if packing failed. The work directory then stays, so that it can be repeated.
	hasUnpackedRecords bool
	usageReader        *usageReader
	record             machineRecord
}

func (m *machine) run(ctx context.Context) (err error) {
	if m.usageReader, err = newUsageReader(m.host); err != nil {
		return err
	}
	m.record = machineRecord{Host: m.host, Roles: m.formatRoles(), CoreCount: runtime.NumCPU(), SortTime: probeProcessor()}
	if err := os.MkdirAll(m.outputDirectory, 0o700); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(m.workDirectory), 0o700); err != nil {
		return err
	}
	// Mkdir fails on an existing directory, which is therefore removed only with --resume.
	if err := os.Mkdir(m.workDirectory, 0o700); err != nil && !m.isResuming {
		return err
	}
	defer m.removeTemporaryFiles()
	listener, err := net.Listen("tcp", joinHostPort("0.0.0.0", filePort))
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{run}/{name}", m.serveDirectory)
	mux.HandleFunc("GET /"+clockPath, serveClock)
	server := &http.Server{Handler: mux}
	go func() { _ = server.Serve(listener) }() // It returns ErrServerClosed.
	defer stopServer(server)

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

// stopServer frees the port for the next run, after the responses in progress.
func stopServer(server *http.Server) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = server.Shutdown(ctx) // Close ends the requests that still wait.
	_ = server.Close()
}

// removeTemporaryFiles removes all but the records that the coordinator has collected for the check.
func (m *machine) removeTemporaryFiles() {
	if m.hasUnpackedRecords {
		log.Printf("the unpacked records stay in %s", m.workDirectory)
		return
	}
	entries, _ := os.ReadDir(m.workDirectory) // What is left only takes space.
	for _, entry := range entries {
		if entry.Name() != runDirectory || !m.isChecking() {
			_ = os.RemoveAll(m.getPath(entry.Name()))
		}
	}
	_ = os.Remove(m.workDirectory)
}

func (m *machine) isChecking() bool { return m.host == m.coordinator && !m.isBareChain }

// runNodes runs this machine's processes and its part of the load and the faults.
func (m *machine) runNodes(ctx context.Context) (err error) {
	if !m.isResuming { // The initial files would replace those that a guard has removed or lost.
		if err := m.downloadDirectory(ctx, m.coordinator, initialDirectory, clusterDirectory); err != nil {
			return err
		}
		syscall.Sync() // A power loss must not take the credentials.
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
	start := time.Now()
	for _, node := range localNodes {
		if err := processes.RestartNode(node.Name); err != nil {
			return err
		}
	}
	for _, node := range localNodes {
		if !wait.Until(ctx, m.timeout, pollInterval, func() bool { return isServed(ctx, node.OpsURL+"/readyz") }) {
			return fmt.Errorf("%s is not ready; see %s", node.Name, node.LogFile)
		}
	}
	m.record.StartTime = time.Since(start)
	log.Printf("the nodes were ready after %.1f s", m.record.StartTime.Seconds())
	m.record.ClockProbes[0] = m.probeClock(ctx)
	if m.isResuming {
		err = os.RemoveAll(m.getPath(runDirectory)) // A power loss may have left its files empty.
	}
	err = errors.Join(
		err,
		m.publishDirectory(started),
		m.downloadDirectory(ctx, m.coordinator, planDirectory, runDirectory),
	)
	part := slices.Index(m.listHosts(), m.host)
	if err != nil || part < 0 {
		return err
	}
	run, err := history.ReadRun(m.getPath(runDirectory))
	if err != nil {
		return err
	}
	// After an error the nodes stay up, and the records are published, so that the other machines can finish.
	return errors.Join(m.runPart(ctx, run, part, localNodes), m.publishDirectory(loadEnded), m.joinTraces(ctx, run),
		m.packRecords(ctx, part), m.writeRecord(), m.publishDirectory(recordsDirectory), m.waitForRelease(ctx))
}

func (m *machine) waitForRelease(ctx context.Context) error {
	marker := getReleasedMarker(m.host)
	return m.downloadDirectory(ctx, m.coordinator, marker, marker)
}

// runPart offers this machine's load, injects its faults, and measures the machine and its gateways.
func (m *machine) runPart(ctx context.Context, run *history.Run, part int, localNodes []clusterfile.Node) error {
	start, end := time.UnixMicro(run.Start), time.UnixMicro(run.GetEnd())
	var group errgroup.Group
	group.Go(func() (err error) {
		m.record.Usages, err = m.usageReader.measureUsage(ctx, start, end)
		return err
	})
	group.Go(func() error {
		err := m.runBench(ctx, "run", runDirectory, "--part", fmt.Sprint(part))
		m.record.DrainTime = max(time.Since(end), 0)
		return err
	})
	samples := readHopSamples(ctx, localNodes, end)
	err := group.Wait()
	m.record.ClockProbes[1] = m.probeClock(ctx)
	return errors.Join(err, m.publishHopSamples(samples), os.MkdirAll(m.getPath(recordsDirectory), 0o700))
}

// packRecords waits until the cluster has drained, and adds what the checker needs to recordsDirectory.
func (m *machine) packRecords(ctx context.Context, part int) error {
	if err := m.downloadDirectory(ctx, m.coordinator, drained, drained); err != nil {
		return err
	}
	arguments := []string{"--part", fmt.Sprint(part)}
	if index := slices.Index(m.guardHosts, m.host); index >= 0 {
		arguments = append(arguments, "--guard", getGuardName(index))
	}
	start := time.Now()
	packErr := m.runBench(ctx, "pack", runDirectory, arguments...)
	m.record.PackTime = time.Since(start)
	m.hasUnpackedRecords = packErr != nil
	directory := m.getPath(runDirectory)
	paths := append(checker.GetPackPaths(directory, part), history.GetObservationsPath(directory, part))
	if slices.Contains(m.guardHosts, m.host) {
		paths = append(paths, filepath.Join(directory, history.ReplayFile))
	}
	err := packErr
	for _, path := range paths {
		if fileExists(path) {
			err = errors.Join(err, os.Link(path, m.getPath(recordsDirectory, filepath.Base(path))))
		}
	}
	if err != nil {
		return err
	}
	attemptFiles, err := filepath.Glob(filepath.Join(directory, attemptFilesPattern))
	for _, path := range attemptFiles {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// runBench runs a bench subcommand on a subdirectory, with its output in SUBCOMMAND.txt.
func (m *machine) runBench(ctx context.Context, subcommand, directory string, arguments ...string) error {
	arguments = append([]string{
		"bench", subcommand, "--cluster", m.getPath(clusterfile.FileName), "--output", m.getPath(directory),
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
