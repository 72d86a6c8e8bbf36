package results_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetentionExcludesOutages(t *testing.T) {
	const retention = 8 * time.Second
	for name, nodes := range map[string][]string{
		"guards":    {"guard-2", "guard-3"},
		"gateways":  {first, second},
		"full stop": {first, second, worker, "guard-1", "guard-2", "guard-3"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 5, "--result-retention", retention.String())
			c.submitAsync(newEmbeddings(assured, "async", 1))
			for _, node := range nodes {
				require.NoError(t, c.SignalNode(node, syscall.SIGTERM))
				require.Eventually(t, func() bool { return !c.IsNodeRunning(node) }, waitTimeout, 20*time.Millisecond, node)
			}
			time.Sleep(retention)
			for _, node := range nodes {
				require.NoError(t, c.RestartNode(node))
			}
			require.Eventually(t, func() bool {
				return c.send(newLookup(second, assured, "async"), nil).get("response.data.#").Int() == 1
			}, waitTimeout, 20*time.Millisecond)
		})
	}
}
