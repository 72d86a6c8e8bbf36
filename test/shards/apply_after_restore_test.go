package shards_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestApplyWaitsForTenantIDsAfterARestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1, 1)
	token := c.restoreGuards()
	buildArguments := func(tenantCount int) []string {
		path, text := filepath.Join(t.TempDir(), "tenants.yaml"), []byte("tenants:\n")
		for index := range tenantCount {
			text = fmt.Appendf(text, "  - name: new-%d\n", index)
		}
		require.NoError(t, os.WriteFile(path, text, 0o600))
		return []string{"apply", "-f", path, "--token", token, "--cluster", c.GetFilePath()}
	}
	output, err := exec.CommandContext(t.Context(), os.Args[0], append(buildArguments(2000), "--timeout=1m")...).
		CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "or wait with a --timeout above that")
	require.Contains(t, c.runCommand(buildArguments(16)...), "+ tenant new-15")
}
