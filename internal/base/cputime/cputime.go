// Package cputime reads the CPU time of the calling process.
package cputime

import (
	"syscall"
	"time"
)

// Get returns the sum of the process's user and system time.
func Get() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
