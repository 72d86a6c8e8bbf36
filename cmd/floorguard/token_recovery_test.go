package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
)

func TestTokenRecoveryNeedsOnlyOneGuardAddress(t *testing.T) {
	t.Parallel()
	c, key := startDeployedCluster(t)
	c.waitForGateways(key)
	c.requireSuccess("cert", "issue", "--role", "guard", "--name", "guard-4")
	backup := t.TempDir()
	c.waitForDisk(c.getDataDirectory(2), 0)
	c.requireOffline("backup", "--data-dir", c.getDataDirectory(2), "--to", backup)
	c.terminateGuards()
	for number := 2; number <= 4; number++ {
		c.restoreGuard(number, "--from", backup, "--replace", "guard-1="+c.formatMember(4))
	}
	c.recoverToken(clusterfile.Node{Name: "guard-2"})
	for number := 2; number <= 4; number++ {
		buildArguments := func(keyOwner int) []string {
			return []string{
				"token", "recover", "--guards", c.addresses[2*number-2],
				"--credentials", filepath.Join(c.directory, fmt.Sprint("guard-", keyOwner), "credentials"),
			}
		}
		c.requireFailure(`"guard-1" is not a member`, buildArguments(1)...)
		c.token = strings.TrimSpace(c.requireSuccess(buildArguments(3)...))
	}
	require.GreaterOrEqual(t, strings.Count(c.requireSuccess("token", "list"), "recovered"), 4)
}
