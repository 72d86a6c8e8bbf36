package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/cli/provision"
	"github.com/floorguard/floorguard/internal/net/pki"
)

// exitTimeout bounds the wait for another machine to see that it is released.
const exitTimeout = 20 * time.Second

// coordinateRun creates the cluster, plans the run, collects its records and writes the reports.
func (m *machine) coordinateRun(ctx context.Context) error {
	arguments := []string{"init", "--dir", m.getPath(clusterDirectory), "--shards", fmt.Sprint(m.shardCount)}
	for index, host := range m.guardHosts {
		guard := getGuardName(index) + "=" + joinHostPort(host, guardPort)
		if zone := m.getZone(index); zone != "" {
			guard += ",zone=" + zone
		}
		arguments = append(arguments, "--guard", guard)
	}
	if err := m.runCommand(ctx, "init", m.executable, arguments...); err != nil {
		return err
	}
	if err := m.issueTenantAPICertificate(); err != nil {
		return err
	}
	// A guard on this machine will change clusterDirectory, so a copy is published.
	if err := m.runCommand(ctx, "copy", "cp", "-a", m.getPath(clusterDirectory), m.getPath(initialDirectory)); err != nil {
		return err
	}
	if err := errors.Join(m.publishDirectory(initialDirectory), m.downloadFromAll(ctx, started, started)); err != nil {
		return err
	}
	log.Print("every node is ready")
	arguments = []string{"--scenario", m.scenarioFile, "--start-in", m.startDelay.String(),
		"--parts", fmt.Sprint(len(m.loadHosts)), "--fault-parts", fmt.Sprint(len(m.listHosts()) - len(m.loadHosts))}
	if m.isSteered {
		arguments = append(arguments, "--steered")
	}
	if err := m.runBench(ctx, "prepare", planDirectory, arguments...); err != nil {
		return err
	}
	if err := errors.Join(m.publishDirectory(planDirectory), m.downloadFromAll(ctx, loadEnded, loadEnded)); err != nil {
		return err
	}
	log.Print("the load has ended")
	drainErr := m.runBench(ctx, "drain", runDirectory)
	if drainErr != nil {
		log.Print(drainErr) // The checker reports the open tickets.
	}
	if err := errors.Join(m.publishDirectory(drained), m.collectRecords(ctx, drainErr == nil)); err != nil {
		return err
	}
	log.Printf("the records are in %s", m.getPath(runDirectory))
	return m.writeMeasurement()
}

// issueTenantAPICertificate signs one name for each gateway host with the cluster's authority, which bench trusts.
func (m *machine) issueTenantAPICertificate() error {
	authority, err := pki.LoadAuthority(m.getPath(clusterDirectory, provision.AuthorityDirectoryName))
	if err != nil {
		return err
	}
	return authority.Issue(m.getPath(clusterDirectory, tenantAPIDirectory),
		pki.Identity{Role: pki.RoleGateway, Name: tenantAPIDirectory}, pki.DefaultValidity, m.listGatewayHosts()...)
}

// collectRecords downloads every machine's records, and lets it exit. Guards serve each other's audit reads, and
// gateways' machines serve their hop samples, so both stay to the end. Unless isDrained, all do: an exit would
// resolve tickets that the checker must find open.
func (m *machine) collectRecords(ctx context.Context, isDrained bool) error {
	hosts := m.listHosts()
	var downloads sync.WaitGroup
	downloads.Add(len(hosts))
	var group errgroup.Group
	for _, host := range hosts {
		group.Go(func() error {
			err := m.downloadDirectory(ctx, host, recordsDirectory, runDirectory)
			downloads.Done()
			if !isDrained || slices.Contains(m.guardHosts, host) || slices.Contains(m.gatewayHosts, host) {
				downloads.Wait()
			}
			return errors.Join(err, m.releaseHost(host))
		})
	}
	return group.Wait()
}

func (m *machine) releaseHost(host string) error {
	marker := getReleasedMarker(host)
	if err := m.publishDirectory(marker); err != nil || host == m.host {
		return err
	}
	select {
	case <-m.getPublication(marker).downloaded:
		log.Printf("released %s", host)
	case <-time.After(exitTimeout):
		log.Printf("%s has not asked for its release within %s", host, exitTimeout)
	}
	return nil
}

// checkRecords writes check.txt. A verdict of "fail" is no error: the report has it.
func (m *machine) checkRecords(ctx context.Context) {
	if err := m.runCommand(
		ctx,
		"check",
		m.benchExecutable,
		"bench",
		"check",
		"--output",
		m.getPath(runDirectory),
	); err != nil {
		log.Print(err)
	}
	log.Print("the check has ended")
}

func (m *machine) downloadFromAll(ctx context.Context, name, target string) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, host := range m.listHosts() {
		group.Go(func() error { return m.downloadDirectory(ctx, host, name, target) })
	}
	return group.Wait()
}
