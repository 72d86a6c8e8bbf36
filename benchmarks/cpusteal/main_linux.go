// Command cpusteal runs a command while it takes a share of each of its cores, as a busy host does.
// It needs CAP_SYS_NICE.
package main

import (
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"time"
	"unsafe"

	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/floorguard/floorguard/internal/base/cputime"
)

// Each core is taken for a uniformly distributed time from minSlice to --max-slice, after an exponentially
// distributed pause.
const (
	minSlice = time.Millisecond
	maxShare = 0.9
)

func main() {
	share := pflag.Float64("share", 0.2, "the share of each core to take")
	maxSlice := pflag.Duration("max-slice", 5*time.Millisecond, "the longest time for which a core is taken at once")
	pflag.CommandLine.SetInterspersed(false)
	pflag.Parse()
	if *share <= 0 || *share > maxShare || *maxSlice <= minSlice || pflag.NArg() == 0 {
		log.Fatalf("usage: cpusteal [--share SHARE] [--max-slice DURATION] COMMAND..., "+
			"with SHARE above 0 and at most %g, and DURATION above %s", maxShare, minSlice)
	}
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		log.Fatalf("read the CPU affinity: %v", err)
	}
	runtime.GOMAXPROCS(cores.Count() + 1)
	started := make(chan error)
	for core, remainingCount := 0, cores.Count(); remainingCount > 0; core++ {
		if cores.IsSet(core) {
			remainingCount--
			go occupyCore(core, *share, *maxSlice, started)
			if err := <-started; err != nil {
				log.Fatal(err)
			}
		}
	}
	command := exec.Command(pflag.Arg(0), pflag.Args()[1:]...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	start := time.Now()
	err := command.Run()
	log.Printf(
		"took %.1f%% of %d cores",
		100*cputime.Get().Seconds()/time.Since(start).Seconds()/float64(cores.Count()),
		cores.Count(),
	)
	if exitError := new(exec.ExitError); errors.As(err, &exitError) {
		os.Exit(exitError.ExitCode())
	} else if err != nil {
		log.Fatal(err)
	}
}

// occupyCore sends the result of its setup to started, and then runs a real-time thread on core forever.
func occupyCore(core int, share float64, maxSlice time.Duration, started chan<- error) {
	runtime.LockOSThread()
	var only unix.CPUSet
	only.Set(core)
	policy := unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}
	if err := errors.Join(unix.SchedSetaffinity(0, &only), unix.SchedSetAttr(0, &policy, 0)); err != nil {
		started <- fmt.Errorf("start a real-time thread on core %d: %w", core, err)
		return
	}
	started <- nil
	meanPause := float64(minSlice+maxSlice) / 2 * (1 - share) / share
	for {
		pause := unix.NsecToTimespec(int64(rand.ExpFloat64() * meanPause))
		// The call is raw, because an ordinary one wakes the runtime's monitor thread, which took a further 3%.
		for errno := unix.EINTR; errno == unix.EINTR; {
			_, _, errno = unix.RawSyscall(
				unix.SYS_NANOSLEEP,
				uintptr(unsafe.Pointer(&pause)),
				uintptr(unsafe.Pointer(&pause)),
				0,
			)
		}
		for end := time.Now().Add(minSlice + rand.N(maxSlice-minSlice)); time.Now().Before(end); {
			continue
		}
	}
}
