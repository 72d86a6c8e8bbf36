package devcluster

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/worker/backend"
)

const (
	pollInterval = 15 * time.Millisecond
	probeTimeout = 2 * time.Second
	// slowStartupDelay is the wait after which a warning says what is not ready.
	slowStartupDelay = 10 * time.Second
)

// waitUntilServing applies tenants, which may be nil, gives each tenant a key, and waits until every
// contract is in force on every gateway.
func (c *Cluster) waitUntilServing(ctx context.Context, tenants *config.TenantsFile) error {
	client, err := admin.NewClientFromFile(&c.file)
	if err != nil {
		return err
	}
	defer client.Close()
	// Contracts need live capacity, so the workers come first.
	if err := c.waitForNodes(ctx, c.file.ListNodes(pki.RoleWorker)); err != nil {
		return err
	}
	var effectiveTime time.Time
	if tenants != nil {
		result, err := client.Apply(ctx, admin.ApplyRequest{TenantsFile: *tenants})
		if err != nil {
			return fmt.Errorf("apply the tenants: %w", err)
		}
		for _, warning := range result.Warnings {
			c.printWarning("%s", warning)
		}
		c.state.TenantsApplied, effectiveTime = true, time.Unix(result.EffectiveWindow, 0)
	}
	status, err := c.waitForStatus(ctx, client, func(*admin.Status) error { return nil })
	if err != nil {
		return err
	}
	newestKey, err := c.createMissingKeys(ctx, client, status.Tenants)
	if err != nil {
		return err
	}
	// A guard that 'member remove' took out of the cluster never becomes ready.
	if err := c.waitForNodes(ctx, slices.DeleteFunc(slices.Clone(c.file.Nodes), func(node clusterfile.Node) bool {
		return node.Role == pki.RoleWorker ||
			node.Role == pki.RoleGuard &&
				!slices.ContainsFunc(status.Members, func(member admin.Member) bool { return member.Name == node.Name })
	})); err != nil {
		return err
	}
	if newestKey != "" {
		if err := c.waitForKey(ctx, newestKey); err != nil {
			return err
		}
	}
	_, err = c.waitForStatus(ctx, client, func(status *admin.Status) error {
		isPending := func(contract admin.ContractStatus) bool {
			return contract.State == "scheduled" && !contract.StartsAt.After(status.Time)
		}
		if status.Time.Before(effectiveTime) || slices.ContainsFunc(status.Contracts, isPending) {
			return errors.New("the contracts are not yet in force")
		}
		return nil
	})
	return err
}

// waitForKey waits until every gateway accepts apiKey.
func (c *Cluster) waitForKey(ctx context.Context, apiKey string) error {
	authorityPEM, err := os.ReadFile(c.file.CAFile)
	if err != nil {
		return err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authorityPEM)
	client := &http.Client{
		Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: roots}},
	}
	for _, gateway := range c.file.ListNodes(pki.RoleGateway) {
		request := ops.Request{URL: gateway.URL + "/v1/models", APIKey: apiKey, Client: client}
		if err := c.waitUntil(ctx, gateway.Name, func() error { return sendProbe(ctx, request) }); err != nil {
			return err
		}
	}
	return nil
}

// createMissingKeys leaves one valid key for each tenant in the saved state. It returns the newest key
// that it created, or an empty string.
func (c *Cluster) createMissingKeys(ctx context.Context, client *admin.Client, tenants []string) (string, error) {
	stored, err := client.ListKeys(ctx, admin.APIKeys)
	if err != nil {
		return "", err
	}
	secrets := map[string]string{}
	for _, key := range stored {
		if saved := c.state.APIKeys[key.Tenant]; saved.ID == key.ID && !key.Revoked {
			secrets[key.Tenant] = saved.Secret
		}
	}
	var specs []admin.KeySpec
	for _, tenant := range tenants {
		if secrets[tenant] == "" {
			specs = append(specs, admin.KeySpec{Tenant: tenant, Label: "dev"})
		}
	}
	created, err := client.CreateKeys(ctx, admin.APIKeys, specs...)
	if err != nil {
		return "", fmt.Errorf("create API keys: %w", err)
	}
	var newest string
	for _, key := range created {
		c.state.APIKeys[key.Tenant] = savedKey{key.ID, key.Secret}
		secrets[key.Tenant] = key.Secret
		newest = key.Secret
	}
	c.file.APIKeys = secrets
	return newest, c.state.save(c.options.Directory)
}

func (c *Cluster) waitForNodes(ctx context.Context, nodes []clusterfile.Node) error {
	for _, node := range nodes {
		request := ops.Request{URL: node.OpsURL + "/readyz"}
		if err := c.waitUntil(ctx, node.Name, func() error { return sendProbe(ctx, request) }); err != nil {
			return err
		}
	}
	return nil
}

// waitForStatus waits for a current status that passes check.
func (c *Cluster) waitForStatus(
	ctx context.Context,
	client *admin.Client,
	check func(*admin.Status) error,
) (status *admin.Status, err error) {
	err = c.waitUntil(ctx, "the cluster", func() (err error) {
		if status, err = client.GetStatus(ctx); err != nil {
			return err
		} else if status.Stale {
			return errors.New("the guards have no majority")
		}
		return check(status)
	})
	return status, err
}

// waitUntil polls check until it succeeds. It fails as soon as any node exits, or a worker refuses its server.
func (c *Cluster) waitUntil(ctx context.Context, subject string, check func() error) error {
	slowStartup := time.After(slowStartupDelay)
	var lastErr error
	for {
		err := check()
		if err == nil {
			return nil
		} else if strings.Contains(err.Error(), backend.ErrRefused.Error()) {
			return fmt.Errorf("%s is not ready: %w", subject, err)
		} else if ctx.Err() == nil || lastErr == nil {
			lastErr = err
		}
		for _, node := range c.file.Nodes {
			if child := c.processes[node.Name]; child != nil && child.hasExited() {
				return fmt.Errorf(
					"%s exited during startup (%s); %s ends with:\n%s",
					node.Name,
					child.command.ProcessState,
					node.LogFile,
					readLogTail(node.LogFile),
				)
			}
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%w): %w", subject, context.Cause(ctx), lastErr)
		case <-slowStartup:
			c.printWarning("still waiting for %s: %v", subject, lastErr)
		case <-time.After(pollInterval):
		}
	}
}

// sendProbe returns nil if the request yields status 200.
func sendProbe(ctx context.Context, request ops.Request) error {
	_, err := ops.Call(ctx, probeTimeout, request)
	return err
}
