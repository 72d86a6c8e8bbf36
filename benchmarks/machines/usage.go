package main

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/floorguard/floorguard/internal/base/wait"
)

// usageInterval is short enough to tell what a machine did during one slow request.
const usageInterval = 250 * time.Millisecond

// counter is an index of usage.
type counter int

const (
	// These six are CPU seconds, and add up to the time of all cores.
	userSeconds counter = iota
	systemSeconds
	interruptSeconds
	ioWaitSeconds
	stealSeconds
	idleSeconds
	// outsideSeconds is the CPU time of the programs that ran before this one, such as a network's tunnel.
	outsideSeconds
	// These two are the elapsed time in which at least one task waited for a core, or for a disk.
	cpuStallSeconds
	ioStallSeconds
	elapsedSeconds
	// These count on the interface of --host, because the counts of TCP include those of a tunnel over TCP.
	receivedPackets
	sentPackets
	retransmittedSegments
	droppedPackets
	acceptedConnections
	listenOverflows
	counterCount
)

// usage is a machine's counters, or their growth.
type usage [counterCount]float64

func (u usage) addScaled(other usage, factor float64) usage {
	for index := range u {
		u[index] += factor * other[index]
	}
	return u
}

func sumUsages(usages []usage) (sum usage) {
	for _, summand := range usages {
		sum = sum.addScaled(summand, 1)
	}
	return sum
}

func (u usage) getBusySeconds() float64 {
	return u[userSeconds] + u[systemSeconds] + u[interruptSeconds]
}

// getCorePercent returns seconds as a percentage of the time of all cores.
func (u usage) getCorePercent(seconds float64) float64 {
	return 100 * seconds / max(u.getBusySeconds()+u[ioWaitSeconds]+u[stealSeconds]+u[idleSeconds], 1e-9)
}

func (u usage) getBusyPercent() float64   { return u.getCorePercent(u.getBusySeconds()) }
func (u usage) getStealPercent() float64  { return u.getCorePercent(u[stealSeconds]) }
func (u usage) getRate(c counter) float64 { return u[c] / max(u[elapsedSeconds], 1e-9) }

// usageReader reads the counters of this machine.
type usageReader struct {
	filesystem       procfs.FS
	self             procfs.Proc
	outsideProcesses procfs.Procs
	interfaceName    string
	origin           time.Time
}

// newUsageReader must precede the start of the machine's nodes, which would otherwise count as outside programs.
func newUsageReader(host string) (*usageReader, error) {
	interfaceName, err := findInterface(host)
	if err != nil {
		return nil, err
	}
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	self, selfErr := filesystem.Self()
	processes, err := filesystem.AllProcs()
	processes = slices.DeleteFunc(processes, func(process procfs.Proc) bool {
		arguments, _ := process.CmdLine() // A kernel thread has none.
		return len(arguments) == 0 || process.PID == os.Getpid()
	})
	return &usageReader{filesystem, self, processes, interfaceName, time.Now()}, errors.Join(selfErr, err)
}

// findInterface returns the name of the network interface that has an address of host, or "".
func findInterface(host string) (string, error) {
	hostAddresses, lookupErr := net.LookupIP(host)
	interfaces, err := net.Interfaces()
	for _, candidate := range interfaces {
		addresses, _ := candidate.Addrs() // Without them it is no match.
		for _, address := range addresses {
			if network, isIP := address.(*net.IPNet); isIP && slices.ContainsFunc(hostAddresses, network.IP.Equal) {
				return candidate.Name, nil
			}
		}
	}
	return "", errors.Join(lookupErr, err)
}

func (r *usageReader) readCounters() (usage, error) {
	stat, statErr := r.filesystem.Stat()
	snmp, snmpErr := r.self.Snmp()
	netstat, netstatErr := r.self.Netstat()
	devices, devicesErr := r.self.NetDev()
	if err := errors.Join(statErr, snmpErr, netstatErr, devicesErr); err != nil {
		return usage{}, err
	}
	cpu, device := stat.CPUTotal, devices[r.interfaceName]
	counters := usage{
		userSeconds: cpu.User + cpu.Nice, systemSeconds: cpu.System, interruptSeconds: cpu.IRQ + cpu.SoftIRQ,
		ioWaitSeconds: cpu.Iowait, stealSeconds: cpu.Steal, idleSeconds: cpu.Idle,
		elapsedSeconds:  time.Since(r.origin).Seconds(),
		receivedPackets: float64(device.RxPackets), sentPackets: float64(device.TxPackets),
		retransmittedSegments: *snmp.RetransSegs,
		droppedPackets:        float64(device.RxDropped + device.TxDropped),
		acceptedConnections:   *snmp.PassiveOpens, listenOverflows: *netstat.ListenOverflows,
	}
	for index, resource := range map[counter]string{cpuStallSeconds: "cpu", ioStallSeconds: "io"} {
		if pressure, err := r.filesystem.PSIStatsForResource(resource); err == nil { // A kernel may lack it.
			counters[index] = float64(pressure.Some.Total) / 1e6
		}
	}
	for _, process := range r.outsideProcesses {
		if stat, err := process.Stat(); err == nil { // It may have exited.
			counters[outsideSeconds] += stat.CPUTime()
		}
	}
	return counters, nil
}

// measureUsage returns the growth in each usageInterval from start to end. It is zero for those that have passed.
func (r *usageReader) measureUsage(ctx context.Context, start, end time.Time) ([]usage, error) {
	usages := make([]usage, end.Sub(start)/usageInterval)
	wait.Sleep(ctx, time.Until(start))
	previous, err := r.readCounters()
	for index := 0; index < len(usages) && err == nil && ctx.Err() == nil; index++ {
		wait.Sleep(ctx, time.Until(start.Add(time.Duration(index+1)*usageInterval)))
		var current usage
		current, err = r.readCounters()
		usages[index] = current.addScaled(previous, -1)
		usages[index][outsideSeconds] = max(usages[index][outsideSeconds], 0)
		previous = current
	}
	return usages, err
}
