package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/base/clock"
	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	setupTimeout            = time.Minute
	maxUnansweredHeartbeats = 2
	redialDelay             = 20 * time.Millisecond
)

// cluster follows the catalog, the clock and the leaders for all emulated nodes of this process.
type cluster struct {
	file        *clusterfile.File
	credentials map[pki.Role]*pki.Credentials
	origin      time.Time
	clock       clock.Clock
	catalog     atomic.Pointer[catalog.Catalog]

	mutex   sync.Mutex // serializes changes of clock and catalog, and protects leaders
	leaders map[uint32]protocol.Leader
}

func connectCluster(
	ctx context.Context,
	file *clusterfile.File,
	o *options,
	credentialsDirectory string,
) (*cluster, error) {
	c := &cluster{
		file:        file,
		origin:      time.Now(),
		credentials: map[pki.Role]*pki.Credentials{},
		leaders:     map[uint32]protocol.Leader{},
	}
	c.catalog.Store(new(catalog.Catalog))
	authority, err := pki.LoadAuthority(cmp.Or(o.authorityDirectory, filepath.Dir(file.CAFile)))
	if err != nil {
		return nil, err
	}
	for _, role := range []pki.Role{pki.RoleGateway, pki.RoleWorker} {
		directory := filepath.Join(credentialsDirectory, string(role))
		if err := authority.Issue(
			directory,
			pki.Identity{Role: role, Name: fmt.Sprintf("decisions-%s-%d", role, o.part)},
			pki.DefaultValidity,
		); err != nil {
			return nil, err
		}
		if c.credentials[role], err = pki.Load(directory); err != nil {
			return nil, err
		}
	}
	for _, guard := range file.ListNodes(pki.RoleGuard) {
		go c.newEndpoint(pki.RoleGateway).Maintain(ctx, guard.Address, pki.RoleGuard, c.followGuard)
	}
	return c, nil
}

func (c *cluster) newEndpoint(role pki.Role) *transport.Endpoint {
	return &transport.Endpoint{
		Credentials: c.credentials[role],
		Incarnation: transport.NewIncarnation(),
		Logger:      slog.New(slog.NewTextHandler(os.Stderr, nil)),
	}
}

func (c *cluster) getTime() protocol.Time { return c.clock.Now(time.Since(c.origin)) }

func (c *cluster) getLeader(group uint32) protocol.Leader {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.leaders[group]
}

func (c *cluster) followGuard(conn *transport.Conn) {
	conn.Send(protocol.FrameSubscribe, new(protocol.Subscribe))
	current := new(catalog.Catalog)
	for {
		frame, payload, err := conn.Read()
		var pong protocol.Pong
		if err == nil && frame == protocol.FramePong {
			err = codec.Decode(payload, &pong)
		} else if err == nil {
			if frame == protocol.FrameCatalogSnapshot {
				current = new(catalog.Catalog)
			}
			current, err = current.ApplyEncoded(payload)
			conn.Send(protocol.FramePing, &protocol.Ping{Sent: time.Since(c.origin)})
		}
		if err != nil {
			return
		}
		c.mutex.Lock()
		if current.Version > c.catalog.Load().Version {
			c.catalog.Store(current)
		}
		for _, leader := range pong.Leaders {
			if leader.Term > c.leaders[leader.Group].Term {
				c.leaders[leader.Group] = leader
			}
		}
		if pong.Member == c.leaders[protocol.ControlGroup].Member {
			c.clock.Observe(pong.Sent, time.Since(c.origin), pong.Time)
		}
		c.mutex.Unlock()
	}
}

// startWorkers registers this part's workers and renews their leases. Together, all workers declare
// 1.3 times the rate, and have slots for three times the requests in service.
func (c *cluster) startWorkers(ctx context.Context, o *options) {
	var heartbeats []protocol.Heartbeat
	workerRate := o.rate / float64(o.workerCount)
	for index := o.part; index < o.workerCount; index += o.partCount {
		heartbeats = append(
			heartbeats,
			protocol.Heartbeat{Incarnation: transport.NewIncarnation(), Register: true, Registration: protocol.Registration{
				Name: fmt.Sprintf(
					"decisions-%d",
					index+1,
				),
				Model:   modelName,
				Address: "127.0.0.1:0", // No connection reaches port 0.
				Slots: uint32(
					max(math.Ceil(3*workerRate*o.serviceTime.Seconds()), 4),
				),
				CapacityRPS: uint32(math.Ceil(1.3 * workerRate)),
			}},
		)
	}
	guards, guardIndex := c.file.ListNodes(pki.RoleGuard), o.part
	for workers := range slices.Chunk(heartbeats, o.workersPerConnection) {
		endpoint := c.newEndpoint(pki.RoleWorker)
		guardIndex++
		go func(guardIndex int) {
			for ; ctx.Err() == nil; guardIndex++ {
				if conn, err := endpoint.Dial(ctx, guards[guardIndex%len(guards)].Address, pki.RoleGuard); err == nil {
					renewLeases(ctx, conn, &protocol.Heartbeats{Process: endpoint.Incarnation, Workers: workers})
					conn.Close()
				}
				time.Sleep(redialDelay)
			}
		}(guardIndex)
	}
}

// renewLeases returns when the guard fails or leaves maxUnansweredHeartbeats unanswered.
func renewLeases(ctx context.Context, conn *transport.Conn, heartbeats *protocol.Heartbeats) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan []protocol.Lease, 1)
	go func() {
		defer close(replies)
		for {
			var leases protocol.Leases
			frame, payload, err := conn.Read()
			if err == nil && frame == protocol.FrameGuardList {
				continue
			} else if err != nil || codec.Decode(payload, &leases) != nil {
				return
			}
			select {
			case replies <- leases.Workers:
			case <-ctx.Done():
			}
		}
	}()
	conn.Send(protocol.FrameHeartbeats, heartbeats)
	for ticks, unansweredCount := time.Tick(protocol.HeartbeatInterval), 1; unansweredCount <= maxUnansweredHeartbeats; {
		select {
		case <-ticks:
			unansweredCount++
			conn.Send(protocol.FrameHeartbeats, heartbeats)
		case leases, isOpen := <-replies:
			if !isOpen {
				return
			}
			unansweredCount = 0
			for index := range min(len(leases), len(heartbeats.Workers)) {
				heartbeats.Workers[index].Register = leases[index].State != protocol.LeaseGranted
			}
		}
	}
}

// prepareTenants waits for the workers of all parts, and then until the contracts are in force. Part 0 applies them.
func (c *cluster) prepareTenants(ctx context.Context, o *options, w *workload) error {
	if err := waitUntil(ctx, setupTimeout, "the workers' registration", func() bool {
		model := c.catalog.Load().FindModel(modelName)
		return model != nil && model.LiveWorkers >= uint64(o.workerCount) && c.getTime() != 0
	}); err != nil {
		return err
	}
	if o.part == 0 {
		client, err := admin.NewClientFromFile(c.file)
		if err != nil {
			return err
		}
		defer client.Close()
		// The guards' estimate of their decision capacity can still rise in their first seconds.
		if err := wait.Retry(ctx, 10*time.Second, time.Second, func() error {
			_, err := client.Apply(ctx, admin.ApplyRequest{TenantsFile: config.TenantsFile{Tenants: w.tenants}})
			return err
		}); err != nil {
			return err
		}
		var specs []admin.KeySpec
		for _, tenant := range w.tenants {
			specs = append(specs, admin.KeySpec{Tenant: tenant.Name, Label: modelName})
		}
		if _, err := client.CreateKeys(ctx, admin.APIKeys, specs...); err != nil {
			return err
		}
	}
	return waitUntil(ctx, setupTimeout, "the contracts", func() bool {
		current := c.catalog.Load()
		plan := current.Plans.FindPlan(c.getTime().Add(-100 * time.Millisecond).Window())
		keys := getKeyIDs(current)
		for index, specified := range w.tenants {
			tenant := current.FindTenant(specified.Name)
			if tenant == nil || keys[tenant.ID] == 0 {
				return false
			}
			if contract := plan.FindContract(tenant.ID, current.FindModel(modelName).ID); index < len(w.floors) &&
				(contract == nil || contract.FloorRPS != w.floors[index] || contract.ReservedRPS != contract.FloorRPS) {
				return false
			}
		}
		return true
	})
}

// getKeyIDs returns a valid key of each tenant that has one.
func getKeyIDs(current *catalog.Catalog) map[protocol.TenantID]protocol.KeyID {
	ids := map[protocol.TenantID]protocol.KeyID{}
	for key := range current.Keys.All() {
		if !key.Revoked {
			ids[key.Tenant] = key.ID
		}
	}
	return ids
}

func waitUntil(ctx context.Context, timeout time.Duration, subject string, isDone func() bool) error {
	if wait.Until(ctx, timeout, 10*time.Millisecond, isDone) {
		return nil
	}
	return cmp.Or(ctx.Err(), fmt.Errorf("timeout of %s exceeded while waiting for %s", timeout, subject))
}
