package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/cli/provision"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/tools/pidfile"
)

const (
	defaultFloorRPS   = 200
	defaultDeadlineMS = 300
	// backendDeadlineMS suits a real model. It is over four times a model server's usual cancel
	// delay of up to 1 s, so that the idle floor can be lent.
	backendDeadlineMS = 10_000
	// maxConcurrentIssues bounds the open files while certificates are written.
	maxConcurrentIssues = 32
)

func (c *Cluster) startNodes(ctx context.Context) error {
	var err error
	if c.state, err = loadState(c.options.Directory); err != nil {
		return err
	}
	if err := c.checkDirectoryOwnership(); err != nil {
		return err
	}
	saved := c.state.Settings
	if c.state.ClusterID == "" {
		saved = settings{}
	} else if !c.state.TenantsApplied {
		// The first start failed, possibly because of a setting. Only the bootstrapped ones remain.
		saved = settings{Guards: saved.Guards, Shards: saved.Shards, Zones: saved.Zones}
	}
	if c.state.Settings, err = mergeSettings(c.options, saved); err != nil {
		return err
	}
	tenants, err := c.loadTenants()
	if err != nil {
		return err
	}
	if err := c.prepareFiles(); err != nil {
		return err
	}
	if err := c.startProcesses(); err != nil {
		return err
	}
	if err := c.waitUntilServing(ctx, tenants); err != nil {
		return err
	}
	return c.file.Write(c.GetFilePath())
}

// checkDirectoryOwnership refuses a directory with cluster files that this package did not create.
func (c *Cluster) checkDirectoryOwnership() error {
	if len(c.state.Addresses) > 0 {
		return nil
	}
	entries, err := os.ReadDir(c.options.Directory)
	for _, entry := range entries {
		if name := entry.Name(); name == clusterfile.FileName || name == provision.AuthorityDirectoryName ||
			strings.HasPrefix(name, "guard-") {
			return fmt.Errorf(
				"%s contains %s but no %s, so it is not a development cluster: use another --dir",
				c.options.Directory,
				name,
				stateFileName,
			)
		}
	}
	return err
}

// loadTenants returns the tenants to apply, or nil if a resumed cluster keeps its own.
func (c *Cluster) loadTenants() (*config.TenantsFile, error) {
	if c.options.TenantsFile != "" {
		return config.LoadTenants(c.options.TenantsFile)
	}
	if c.state.TenantsApplied {
		return nil, nil
	}
	settings := c.state.Settings
	deadlineMS := defaultDeadlineMS * max(1, settings.ServiceTimeMS/DefaultServiceTimeMS)
	if settings.Backend != "" || settings.Batching != "" {
		deadlineMS = backendDeadlineMS
	}
	capacityRPS := settings.Workers * settings.getCapacityRPS()
	floorRPS := uint32(min(defaultFloorRPS, max(1, capacityRPS/2)))
	capacity := catalog.BurstCapacity{SlotCount: uint64(settings.Workers * settings.Slots), RPS: uint64(capacityRPS)}
	maxBurst := capacity.CountTimelyRequests(time.Duration(deadlineMS) * time.Millisecond)
	return &config.TenantsFile{Tenants: []config.Tenant{
		{Name: "acme", Contracts: []config.Contract{{
			Model:      settings.Model,
			FloorRPS:   floorRPS,
			Burst:      uint32(min(int64(catalog.GetDefaultBurst(floorRPS)), maxBurst)),
			DeadlineMS: uint32(deadlineMS),
		}}},
		{Name: "hobby"},
	}}, nil
}

// prepareFiles assigns addresses, bootstraps a new cluster, and gives every node valid credentials.
func (c *Cluster) prepareFiles() error {
	directory := c.options.Directory
	nodes, err := c.buildNodes()
	if err != nil {
		return err
	}
	successors, err := c.buildSuccessors()
	if err != nil {
		return err
	}
	c.file = clusterfile.File{
		Successors: successors,
		Nodes:      nodes,
		CAFile:     filepath.Join(directory, provision.AuthorityDirectoryName, pki.AuthorityFileName),
	}
	// The existence of cluster.json means that requests can be served.
	if err := os.Remove(c.GetFilePath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := c.state.save(directory); err != nil {
		return err
	}
	if c.state.ClusterID == "" {
		if err := c.bootstrapGuards(); err != nil {
			return err
		}
	}
	c.file.ClusterID, c.file.AdminToken = c.state.ClusterID, c.state.AdminToken
	authority, err := pki.LoadAuthority(filepath.Dir(c.file.CAFile))
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentIssues)
	operator := clusterfile.Node{Name: clusterfile.OperatorName, Role: pki.RoleOperator}
	for _, node := range slices.Concat([]clusterfile.Node{operator}, nodes, successors) {
		group.Go(func() error {
			credentialsDirectory := c.getPath(node.Name, provision.CredentialsDirectoryName)
			if _, err := pki.Load(credentialsDirectory); err == nil {
				return nil
			}
			return authority.Issue(
				credentialsDirectory,
				pki.Identity{Role: node.Role, Name: node.Name},
				pki.DefaultValidity,
				"127.0.0.1",
			)
		})
	}
	return group.Wait()
}

func (c *Cluster) bootstrapGuards() error {
	spec := provision.Spec{Shards: c.state.Settings.Shards}
	for _, node := range c.file.ListNodes(pki.RoleGuard) {
		spec.Guards = append(
			spec.Guards,
			admin.Member{Name: node.Name, Zone: node.Zone, Address: node.Address,
				AdminAddress: strings.TrimPrefix(node.AdminURL, "https://")},
		)
		// No guard has run yet, so only an interrupted bootstrap can have left files here.
		if err := os.RemoveAll(node.DataDirectory); err != nil {
			return err
		}
	}
	_, file, err := provision.Create(c.options.Directory, spec)
	if err != nil {
		return err
	}
	c.state.ClusterID, c.state.AdminToken = file.ClusterID, file.AdminToken
	return c.state.save(c.options.Directory)
}

// startProcesses starts each node, unless it is still running from its command line in cluster.json.
func (c *Cluster) startProcesses() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.file.Nodes {
		node := &c.file.Nodes[index]
		var err error
		if node.PID, err = pidfile.FindOwner(c.getPath(node.Name, pidFileName)); err != nil {
			return err
		}
		if node.PID != 0 {
			c.printWarning(
				"%s is already running as process %d; it keeps its flags and will not be stopped",
				node.Name,
				node.PID,
			)
		} else if err := c.startNodeLocked(node, nil); err != nil {
			return err
		}
	}
	return nil
}
