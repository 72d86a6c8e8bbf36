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
	filesystem, err := procfs.NewFS(c.mountPoint)
	if err != nil {
		return
	}
	stat, err := filesystem.Stat()
	if err != nil {
		return
	}
	cpu := stat.CPUTotal
	for mode, seconds := range map[string]float64{
		"busy":  cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ,
		"idle":  cpu.Idle + cpu.Iowait,
		"steal": cpu.Steal,
	} {
		metrics <- prometheus.MustNewConstMetric(hostCPUDesc, prometheus.CounterValue, seconds, mode)
	}
}
