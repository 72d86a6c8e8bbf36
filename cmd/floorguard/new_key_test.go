package main

import (
	"net/http"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
)

func TestNewKeyIsNotInvalidAfterAFollowersPause(t *testing.T) {
	c := startDev(t, t.TempDir())
	for _, paused := range slices.Repeat(c.file.ListNodes(pki.RoleGuard), 2) {
		if c.waitForStatus(isHealthy).Control.Leader == paused.Name {
			c.stopNode(*c.file.FindNode(paused.Name)) // Its gateways then follow the other guards.
			c.startNode(paused)
			continue
		}
		file := *c.file
		file.Nodes = slices.DeleteFunc(
			slices.Clone(file.Nodes),
			func(node clusterfile.Node) bool { return node.Name == paused.Name },
		)
		client, err := admin.NewClientFromFile(&file)
		require.NoError(t, err)
		t.Cleanup(client.Close)
		processID := c.file.FindNode(paused.Name).PID
		require.NoError(t, syscall.Kill(processID, syscall.SIGSTOP))
		keys, err := client.CreateKeys(t.Context(), admin.APIKeys, admin.KeySpec{Tenant: "acme"})
		if assert.NoError(t, err) {
			for _, gateway := range c.file.ListNodes(pki.RoleGateway) {
				status, _ := sendRequest(t, http.DefaultClient, http.MethodGet, gateway.URL+"/v1/models", keys[0].Secret, "")
				assert.NotEqual(t, http.StatusUnauthorized, status, gateway.Name)
			}
		}
		require.NoError(t, syscall.Kill(processID, syscall.SIGCONT))
	}
}
