//go:build !linux

package eventloop

// utilizationMeter has no source on this system, so an adaptive loop keeps its shortest interval.
type utilizationMeter struct{}

func (*utilizationMeter) measureUtilization() float64 { return 0 }
