package bench

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// Each value grows with the argument. The two groups are summed.
const metricsTemplate = `# TYPE floorguard_host_cpu_seconds_total counter
floorguard_host_cpu_seconds_total{mode="busy"} %[1]d0
floorguard_host_cpu_seconds_total{mode="steal"} %[1]d0
# TYPE floorguard_step_stage_seconds histogram
floorguard_step_stage_seconds_bucket{group="a",stage="commit",le="2"} %[1]d
floorguard_step_stage_seconds_bucket{group="a",stage="commit",le="+Inf"} %[1]d
floorguard_step_stage_seconds_sum{group="a",stage="commit"} %[1]d
floorguard_step_stage_seconds_count{group="a",stage="commit"} %[1]d
floorguard_step_stage_seconds_bucket{group="b",stage="commit",le="2"} 0
floorguard_step_stage_seconds_bucket{group="b",stage="commit",le="+Inf"} %[1]d
floorguard_step_stage_seconds_sum{group="b",stage="commit"} %[1]d0
floorguard_step_stage_seconds_count{group="b",stage="commit"} %[1]d
`

func TestNodeMetricsAreTheGrowthBetweenTwoSamples(t *testing.T) {
	parse := func(value int) history.Metrics {
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(strings.NewReader(fmt.Sprintf(metricsTemplate, value)))
		require.NoError(t, err)
		return parseNodeMetrics(families)
	}
	require.Equal(t, history.Metrics{
		HostSeconds: 60, StealSeconds: 30, PeakStealShare: 0.5,
		Hops: map[string]history.Histogram{
			"commit": {Count: 6, Sum: 33, UpperBounds: []float64{2}, CumulativeCounts: []float64{3}},
		},
	}, subtractMetrics(parse(5), parse(2)))
}
