package affinity

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestProcessIsPinnedUntilItExits(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "60")
	require.NoError(t, child.Start())
	cores := listCores()
	balancer := &Balancer{sharedCores: cores[len(cores)-1:]}
	balancer.Pin(child.Process.Pid, 1)
	balancer.balanceProcesses(time.Second)
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(child.Process.Pid, &allowed))
	require.Equal(t, 1, allowed.Count())
	require.True(t, allowed.IsSet(balancer.sharedCores[0]))

	require.NoError(t, child.Process.Kill())
	require.Error(t, child.Wait())
	balancer.balanceProcesses(time.Second)
	require.Empty(t, balancer.processes)
}
