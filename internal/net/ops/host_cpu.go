package ops

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"
)

// HostCPUMetric counts the CPU seconds of the node's whole machine, with the label mode: busy, idle or steal.
const HostCPUMetric = "floorguard_host_cpu_seconds_total"

var hostCPUDesc = prometheus.NewDesc(
	HostCPUMetric,
	"CPU time of all cores of this machine. Steal is time in which a hypervisor did not run a core that had work.",
	[]string{"mode"},
	nil,
)

// hostCPUCollector exports HostCPUMetric, or nothing on a system without procfs.
type hostCPUCollector struct{ mountPoint string }

// Describe implements prometheus.Collector.
func (hostCPUCollector) Describe(descs chan<- *prometheus.Desc) { descs <- hostCPUDesc }

// Collect implements prometheus.Collector.
func (c hostCPUCollector) Collect(metrics chan<- prometheus.Metric) {
	times, err := ReadHostCPUTimes(c.mountPoint)
	if err != nil {
		return
	}
	for mode, seconds := range map[string]float64{"busy": times.Busy, "idle": times.Idle, "steal": times.Steal} {
		metrics <- prometheus.MustNewConstMetric(hostCPUDesc, prometheus.CounterValue, seconds, mode)
	}
}

// HostCPUTimes are the cumulative seconds of all cores of a machine.
type HostCPUTimes struct{ Busy, Idle, Steal float64 }

// ReadHostCPUTimes reads them from the procfs at mountPoint.
func ReadHostCPUTimes(mountPoint string) (HostCPUTimes, error) {
	filesystem, err := procfs.NewFS(mountPoint)
	if err != nil {
		return HostCPUTimes{}, err
	}
	stat, err := filesystem.Stat()
	cpu := stat.CPUTotal
	return HostCPUTimes{
		Busy:  cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ,
		Idle:  cpu.Idle + cpu.Iowait,
		Steal: cpu.Steal,
	}, err
}

// GetStealShareSince returns the share of steal in the time since earlier.
func (t HostCPUTimes) GetStealShareSince(earlier HostCPUTimes) float64 {
	steal := t.Steal - earlier.Steal
	if steal <= 0 {
		return 0
	}
	return steal / (steal + max(t.Busy+t.Idle-earlier.Busy-earlier.Idle, 0))
}
