package results_test

import (
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The first stream ends during the pause, and the second after it.
func TestKeylessStreamsSurviveAPausedGateway(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 160, "--noise-sigma=0", "--prefill-share=0", "--tail-probability=0")
	tokenCounts := []int{100, 500}
	var opened sync.WaitGroup
	opened.Add(len(tokenCounts))
	go func() {
		opened.Wait()
		assert.NoError(t, c.SignalNode(first, syscall.SIGSTOP))
		time.Sleep(4 * time.Second)
		assert.NoError(t, c.SignalNode(first, syscall.SIGCONT))
	}()
	runAll(len(tokenCounts), func(index int) {
		result := c.send(newStream(first, "", tokenCounts[index]), opened.Done)
		assert.True(t, result.isWholeStream(), result)
	})
}

func TestStoppingWorkerDoesNotWaitForAPausedGateway(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 160, "--noise-sigma=0", "--prefill-share=0", "--tail-probability=0", "--shutdown-timeout=4s",
		"--result-retention=1s")
	result := c.send(newStream(first, "", 200), func() {
		require.NoError(t, c.SignalNode(first, syscall.SIGSTOP))
		defer func() { assert.NoError(t, c.SignalNode(first, syscall.SIGCONT)) }()
		require.NoError(t, c.SignalNode(worker, syscall.SIGTERM))
		require.Eventually(t, func() bool { return !c.IsNodeRunning(worker) }, waitTimeout/2, 20*time.Millisecond)
	})
	if result.isWholeStream() {
		c.waitForUsage(1, 0)
	} else {
		require.Contains(t, result.String(), `"error"`)
		c.waitForUsage(0, 1)
	}
}
