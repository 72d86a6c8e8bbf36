package main

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/ops"
)

const usageHeader = "machine      busy %  steal %  worst second's steal %  TCP segments/s in      out  retransmitted\n"

// counters are a machine's cumulative CPU seconds and TCP segments.
type counters struct{ busy, steal, total, segmentsIn, segmentsOut, retransmitted float64 }

func readCounters() (counters, error) {
	cpu, err := ops.ReadHostCPUTimes(procfs.DefaultMountPoint)
	if err != nil {
		return counters{}, err
	}
	self, err := procfs.Self()
	if err != nil {
		return counters{}, err
	}
	snmp, err := self.Snmp()
	if err != nil {
		return counters{}, err
	}
	return counters{
		busy:          cpu.Busy,
		steal:         cpu.Steal,
		total:         cpu.Busy + cpu.Steal + cpu.Idle,
		segmentsIn:    *snmp.InSegs,
		segmentsOut:   *snmp.OutSegs,
		retransmitted: *snmp.RetransSegs,
	}, nil
}

// measureUsage returns one row under usageHeader, for the time from start to end.
func measureUsage(ctx context.Context, host string, start, end time.Time) (string, error) {
	wait.Sleep(ctx, time.Until(start))
	first, err := readCounters()
	last := first
	var worstSteal float64
	for err == nil && time.Until(end) > 0 && wait.Sleep(ctx, time.Second) {
		previous := last
		last, err = readCounters()
		worstSteal = max(worstSteal, (last.steal-previous.steal)/(last.total-previous.total))
	}
	percent := 100 / (last.total - first.total)
	seconds := time.Since(start).Seconds()
	return fmt.Sprintf("%-12s %6.0f %8.0f %23.0f %18.0f %8.0f %14.0f\n", host,
		(last.busy-first.busy)*percent, (last.steal-first.steal)*percent, 100*worstSteal,
		(last.segmentsIn-first.segmentsIn)/seconds, (last.segmentsOut-first.segmentsOut)/seconds,
		last.retransmitted-first.retransmitted), err
}
