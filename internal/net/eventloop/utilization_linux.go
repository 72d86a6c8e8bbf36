package eventloop

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// utilizationMeter measures how busy the cores are on which the process may run, whichever processes use them.
type utilizationMeter struct {
	buffer []byte
	// previous is by core, because the affinity can change between two measurements.
	previous []cpuTimes
}

// measureUtilization returns the busy share of the time since its last call, or 0 if /proc/stat is unavailable.
func (m *utilizationMeter) measureUtilization() float64 {
	const maxLineBytes, minBufferLines = 128, 256
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return 0
	}
	descriptor, err := unix.Open("/proc/stat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer func() { _ = unix.Close(descriptor) }()
	if m.buffer == nil {
		m.buffer = make([]byte, maxLineBytes*max(runtime.NumCPU(), minBufferLines))
	}
	count, _ := unix.Read(descriptor, m.buffer)
	var before, after cpuTimes
	parseCPUTimes(m.buffer[:max(count, 0)], func(core int, times cpuTimes) {
		for len(m.previous) <= core {
			m.previous = append(m.previous, cpuTimes{})
		}
		if allowed.IsSet(core) {
			before = cpuTimes{before.busy + m.previous[core].busy, before.idle + m.previous[core].idle}
			after = cpuTimes{after.busy + times.busy, after.idle + times.idle}
		}
		m.previous[core] = times
	})
	return after.getUtilizationSince(before)
}
