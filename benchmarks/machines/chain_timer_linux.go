package main

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// timerFiles holds idle timer descriptors as *os.File.
var timerFiles sync.Pool

// sleepPrecisely uses a timer descriptor, because time.Sleep in an idle process ends up to 1 ms late.
// That would add 2 ms to the floor that the chain measures.
func sleepPrecisely(duration time.Duration) {
	if duration <= 0 {
		return
	}
	timer, isReused := timerFiles.Get().(*os.File)
	if !isReused {
		descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			panic(os.NewSyscallError("timerfd_create", err))
		}
		timer = os.NewFile(uintptr(descriptor), "timer")
	}
	defer timerFiles.Put(timer)
	// Fd keeps a descriptor non-blocking that was so before NewFile.
	err := unix.TimerfdSettime(int(timer.Fd()), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil)
	if err == nil {
		_, err = timer.Read(make([]byte, 8))
	}
	if err != nil {
		panic(err)
	}
}
