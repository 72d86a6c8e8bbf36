package eventloop

import (
	"bytes"
	"strconv"
)

// cpuTimes are cumulative clock ticks. Neither includes the time that a hypervisor withheld.
type cpuTimes struct{ busy, idle uint64 }

// getUtilizationSince returns the busy share of the time since earlier, or 0 if none has passed.
func (t cpuTimes) getUtilizationSince(earlier cpuTimes) float64 {
	busy, idle := max(float64(t.busy)-float64(earlier.busy), 0), max(float64(t.idle)-float64(earlier.idle), 0)
	return busy / max(busy+idle, 1)
}

// parseCPUTimes calls add for each "cpuN" line of the text of /proc/stat.
func parseCPUTimes(stat []byte, add func(core int, times cpuTimes)) {
	const idleColumn, ioWaitColumn, stealColumn = 3, 4, 7
	for line := range bytes.Lines(stat) {
		line, isCPU := bytes.CutPrefix(line, []byte("cpu"))
		if !isCPU {
			return
		}
		name, columns, _ := bytes.Cut(line, []byte(" "))
		core, err := strconv.ParseUint(string(name), 10, 16)
		if err != nil { // The first line is the total.
			continue
		}
		var times cpuTimes
		for column := range stealColumn {
			var field []byte
			field, columns, _ = bytes.Cut(columns, []byte(" "))
			ticks, _ := strconv.ParseUint(string(field), 10, 56)
			if column == idleColumn || column == ioWaitColumn {
				times.idle += ticks
			} else {
				times.busy += ticks
			}
		}
		add(int(core), times)
	}
}
