package affinity

import (
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// listCores returns the cores on which the calling process may run.
func listCores() (cores []int) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(os.Getpid(), &allowed) // It fails only above 1,024 cores, and leaves the set empty.
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// setCore pins every thread of a process. The errors mean that a thread has exited.
func setCore(pid, core int) {
	var allowed unix.CPUSet
	allowed.Set(core)
	// The second pass finds the threads that were created during the first.
	for range 2 {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		for _, thread := range threads {
			if id, err := strconv.Atoi(thread.Name()); err == nil {
				_ = unix.SchedSetaffinity(id, &allowed)
			}
		}
	}
}

// readCPUTime reads the clock that clock_getcpuclockid(3) returns for pid.
func readCPUTime(pid int) (time.Duration, error) {
	const schedulerClock, clockBits = 2, 3
	var value unix.Timespec
	err := unix.ClockGettime(int32(^pid<<clockBits|schedulerClock), &value)
	return time.Duration(value.Nano()), err
}
