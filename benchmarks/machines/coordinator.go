package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/base/wait"
)

const (
	// startDelay lets every machine download the plan and open its connections.
	startDelay = 8 * time.Second
	// exitTimeout bounds the wait for the other machines to see the end of the run.
	exitTimeout = 20 * time.Second
)

// coordinateRun creates the cluster, plans the run, and writes check.txt and machines.txt.
// A verdict of "fail" is no error: the report has it.
func (m *machine) coordinateRun(ctx context.Context) error {
	arguments := []string{"init", "--dir", m.getPath(clusterDirectory), "--shards", fmt.Sprint(m.shardCount)}
	for index, host := range m.guardHosts {
		arguments = append(arguments, "--guard", getGuardName(index)+"="+joinHostPort(host, guardPort))
	}
	if err := m.runCommand(ctx, "init", m.executable, arguments...); err != nil {
		return err
	}
	if err := m.publishDirectory(ctx, clusterDirectory); err != nil {
		return err
	}
	for _, node := range m.buildNodes() {
		if !wait.Until(ctx, m.timeout, pollInterval, func() bool { return isServed(ctx, node.OpsURL+"/readyz") }) {
			return fmt.Errorf("%s on %s is not ready", node.Name, node.host)
		}
	}
	hosts := m.listHosts()
	err := m.runBench(ctx, "prepare", "--scenario", m.scenarioFile, "--start-in", startDelay.String(),
		"--parts", fmt.Sprint(len(m.loadHosts)), "--fault-parts", fmt.Sprint(len(hosts)-len(m.loadHosts)))
	if err = errors.Join(err, m.publishDirectory(ctx, runDirectory)); err != nil {
		return err
	}
	if err := m.downloadFromAll(ctx, loadEnded, loadEnded); err != nil {
		return err
	}
	if err := m.runBench(ctx, "drain"); err != nil {
		log.Print(err) // The checker reports the open tickets.
	}
	if err := errors.Join(
		m.publishDirectory(ctx, drained),
		m.downloadFromAll(ctx, recordsDirectory, runDirectory),
	); err != nil {
		return err
	}
	if err := m.runBench(ctx, "check"); err != nil {
		log.Print(err)
	}
	err = errors.Join(m.writeUsageTable(), m.publishDirectory(ctx, checked))
	m.waitForOtherMachines(ctx, loadEnded)
	return err
}

// waitForOtherMachines waits until they have exited, and so no longer serve the archive name.
func (m *machine) waitForOtherMachines(ctx context.Context, name string) {
	for _, host := range m.listHosts() {
		if host != m.host {
			wait.Until(ctx, exitTimeout, pollInterval, func() bool { return !isServed(ctx, m.getURL(host, name)) })
		}
	}
}

func isServed(ctx context.Context, url string) bool {
	body := openURL(ctx, url)
	return body != nil && body.Close() == nil
}

func (m *machine) downloadFromAll(ctx context.Context, name, target string) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, host := range m.listHosts() {
		group.Go(func() error { return m.downloadDirectory(ctx, host, name, target) })
	}
	return group.Wait()
}

func (m *machine) writeUsageTable() error {
	table := []byte(usageHeader)
	for _, host := range m.listHosts() {
		row, err := os.ReadFile(m.getPath(runDirectory, getUsageFileName(host)))
		if err != nil {
			return err
		}
		table = append(table, row...)
	}
	return os.WriteFile(filepath.Join(m.outputDirectory, "machines.txt"), table, 0o600)
}
