package eventloop

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// minSampleInterval keeps the cost of reading /proc/stat, 0.4 ms with 32 cores, below 0.1% of a core.
const minSampleInterval = 500 * time.Millisecond

// utilizationMeter measures how busy the cores are on which the process may run, whichever processes use them.
type utilizationMeter struct {
	// previous is by core, because the affinity can change between two measurements.
	previous    map[int64]procfs.CPUStat
	sampledAt   time.Time
	utilization float64
}

// measureUtilization returns the busy share of the time between the last two samples, or 0 without /proc/stat.
func (m *utilizationMeter) measureUtilization() float64 {
	if time.Since(m.sampledAt) < minSampleInterval {
		return m.utilization
	}
	m.sampledAt = time.Now()
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return 0
	}
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, err := filesystem.Stat()
	if err != nil {
		return 0
	}
	m.utilization = m.addSample(stat.CPU, &allowed)
	return m.utilization
}

// addSample returns the utilization since the previous sample, without the time that a hypervisor withheld.
func (m *utilizationMeter) addSample(byCore map[int64]procfs.CPUStat, allowed *unix.CPUSet) float64 {
	var busy, idle float64
	for core, current := range byCore {
		if allowed.IsSet(int(core)) {
			previous := m.previous[core]
			busy += max(getBusySeconds(&current)-getBusySeconds(&previous), 0)
			idle += max(current.Idle+current.Iowait-previous.Idle-previous.Iowait, 0)
		}
	}
	m.previous = byCore
	if busy == 0 {
		return 0
	}
	return busy / (busy + idle)
}

func getBusySeconds(times *procfs.CPUStat) float64 {
	return times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ
}
