package eventloop

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestUtilizationLeavesOutStealAndOtherCores(t *testing.T) {
	var meter utilizationMeter
	var allowed unix.CPUSet
	allowed.Set(0)
	sample := map[int64]procfs.CPUStat{0: {User: 20, System: 10, Idle: 6, Iowait: 4, Steal: 500}, 7: {Idle: 9}}
	require.InDelta(t, 0.75, meter.addSample(sample, &allowed), 0)
	require.Zero(t, meter.addSample(sample, &allowed))
}

func BenchmarkMeasureUtilization(b *testing.B) {
	var meter utilizationMeter
	for b.Loop() {
		meter.measureUtilization()
	}
}
