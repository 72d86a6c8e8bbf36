package results_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/config"
)

func TestStreamThatOutlastsRequestTimeoutIsBilledForItsDeliveredPart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 160, "--noise-sigma=0", "--prefill-share=0", "--tail-probability=0")
	c.applySettings(config.Settings{RequestTimeout: 9 * time.Second})
	body := string(c.send(newStream(first, "stream", 4000), nil).body)
	status := c.send(newLookup(second, assured, "stream"), nil)
	require.Equal(t, "timeout", status.get("error.code").Str, status)
	require.EqualValues(t, strings.Count(body, `"content":`), status.get("usage.completion_tokens").Int(), status)
	c.requireUsage(1, 0)
}
