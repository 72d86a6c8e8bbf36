package main

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestBusyGuardsRecoverFromAPauseOfTheControlGroup(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "on 3 cores", func(t *testing.T) {
		directory := t.TempDir()
		output, err := exec.Command("go", "build", "-o", directory+"/bin/", ".", "../../cmd/floorguard").CombinedOutput()
		require.NoError(t, err, "%s", output)
		script, err := filepath.Abs("run.sh")
		require.NoError(t, err)
		benchmark := exec.Command("bash", script, "8", "1", "2400")
		benchmark.Dir = directory
		output, err = benchmark.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Regexp(t, "outage: .* lost leases 0\nafter: .* lost leases 0\n", string(output))
	})
}
