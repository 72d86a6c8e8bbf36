package eventloop

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// coreSampleInterval spans several scheduler ticks, at which the kernel updates the CPU time of running threads.
const coreSampleInterval = 20 * time.Millisecond

// coreMeter measures how many cores the process gets. GOMAXPROCS is only an upper bound: a container without a CPU
// limit has one processor for each core of its node, and on a busy node the time of one.
type coreMeter struct {
	sampledAt, cpuTime time.Duration
	usedCores          float64
}

// measureCores returns the cores that the process used between the last two samples, at most GOMAXPROCS.
func (m *coreMeter) measureCores(now time.Duration) float64 {
	if elapsed := now - m.sampledAt; elapsed >= coreSampleInterval {
		var reading unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &reading) // It fails only for an unknown clock.
		cpuTime := time.Duration(reading.Nano())
		m.usedCores = min(float64(cpuTime-m.cpuTime)/float64(elapsed), float64(runtime.GOMAXPROCS(0)))
		m.sampledAt, m.cpuTime = now, cpuTime
	}
	return m.usedCores
}
