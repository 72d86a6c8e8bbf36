package gateway

import (
	"os"

	"github.com/prometheus/procfs"
)

// A process is contended if its threads have waited for a core for one part in runTimePerWait of their running time.
const runTimePerWait = 4

// contentionMeter has the sums of the process's scheduler statistics at the last measurement, in nanoseconds.
type contentionMeter struct{ runTime, waitTime int64 }

// measureContention implements lifecycle.Config.MeasureContention. It reports false without Linux's /proc.
func (m *contentionMeter) measureContention() (isContended bool) {
	threads, _ := procfs.AllThreads(os.Getpid())
	previous := *m
	*m = contentionMeter{}
	for _, thread := range threads {
		statistics, _ := thread.Schedstat() // The thread may have ended.
		m.runTime += int64(statistics.RunningNanoseconds)
		m.waitTime += int64(statistics.WaitingNanoseconds)
	}
	return runTimePerWait*(m.waitTime-previous.waitTime) > max(m.runTime-previous.runTime, 0)
}
