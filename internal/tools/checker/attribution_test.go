package checker

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

func TestLateRequestsAreAttributedToTheirGatewayAndStealExcusesNone(t *testing.T) {
	f := newFixture()
	f.addWindow(1, 10)
	f.addWindow(11, 10)
	late := f.requests[15]
	late.attempts[0].Gateway = 1
	delayOutcome(late, history.Second)
	trips := history.Histogram{
		Count:            100,
		Sum:              0.3,
		UpperBounds:      []float64{0.002, 0.004},
		CumulativeCounts: []float64{0, 100},
	}
	starved := history.Metrics{HostSeconds: 40, StealSeconds: 24, PeakStealShare: 0.9,
		Hops: map[string]history.Histogram{"admission_trip": trips}}
	f.observations.Metrics = []history.PhaseMetrics{
		{Gateways: map[string]history.Metrics{"gateway-2": {HostSeconds: 40}}},
		{Gateways: map[string]history.Metrics{"gateway-2": starved}, Roles: map[string]history.Metrics{"gateway": starved}},
	}

	report := f.check(t)
	assert.Equal(t, VerdictFail, report.Verdict)
	assert.Equal(t, "gateway-1", report.Phases[0].WorstGateway.Name)
	assert.Nil(t, report.Phases[0].WorstGateway.Steal)
	expected := GatewayResult{"gateway-2", OnTime{Covered: 1, Late: 1}, Percentiles{1005, 1005, 1005},
		NodeFigures{&Steal{Mean: 0.6, Peak: 0.9}, report.Phases[1].Roles["gateway"].Hops}}
	assert.Equal(t, expected, report.Phases[1].WorstGateway)
	expected.Steal.Mean = 0.3
	assert.Equal(t, expected, report.Gateways[0])
	assert.Equal(t, OnTime{Covered: 19}, report.Gateways[1].OnTime)

	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	assert.Regexp(t, `gateway-2 +1 +1 +1005.0/1005.0/1005.0 +30%/90%`, text.String())
	assert.Regexp(t, `To the leader and back +- +3.0/3.0/4.0 +3.0/3.0/4.0`, text.String())
}
