package devcluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/cli/config"
)

const logTailBytes = 1500

// process is one execution of a node's command line.
type process struct {
	command *exec.Cmd
	// exited is closed after the process has been reaped.
	exited chan struct{}
	// exitExpected is set before this package sends a terminating signal.
	exitExpected atomic.Bool
}

// startProcess runs the node with its output appended to its log file, and calls onUnexpectedExit if
// it ends without a signal from this package.
func startProcess(
	node clusterfile.Node,
	extraEnvironment []string,
	onUnexpectedExit func(*os.ProcessState),
) (*process, error) {
	logFile, err := os.OpenFile(node.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = logFile.Close() }()
	command := exec.Command(node.Argv[0], node.Argv[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = getProcessAttributes()
	// FLOORGUARD_* variables configure the parent command; Argv alone must configure the node.
	command.Env = append(slices.DeleteFunc(os.Environ(), func(entry string) bool {
		return strings.HasPrefix(entry, config.EnvironmentPrefix)
	}), extraEnvironment...)

	child, started := &process{command: command, exited: make(chan struct{})}, make(chan error)
	go func() {
		// Linux sends the parent-death signal when the creating thread exits, so keep that thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err != nil {
			return
		}
		_ = command.Wait() // ProcessState holds the result.
		if !child.exitExpected.Load() {
			onUnexpectedExit(command.ProcessState)
		}
		close(child.exited)
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", node.Name, err)
	}
	return child, nil
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *process) sendSignal(signal os.Signal) error {
	if signal == syscall.SIGKILL || signal == syscall.SIGTERM || signal == syscall.SIGINT {
		p.exitExpected.Store(true)
	}
	return p.command.Process.Signal(signal)
}

// kill sends SIGKILL and waits for the exit. It does nothing to a process that has exited.
func (p *process) kill() error {
	if err := p.sendSignal(syscall.SIGKILL); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	<-p.exited
	return nil
}

// terminate sends SIGTERM, resumes the process if it is paused, and kills it after timeout.
func (p *process) terminate(timeout time.Duration) error {
	if p.sendSignal(syscall.SIGTERM) == nil && p.sendSignal(syscall.SIGCONT) == nil {
		select {
		case <-p.exited:
		case <-time.After(timeout):
		}
	}
	return p.kill()
}

// readLogTail returns the last lines of a log file, for an error message.
func readLogTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer func() { _ = file.Close() }()
	_, seekErr := file.Seek(-logTailBytes, io.SeekEnd) // A shorter file is read from its start.
	data, _ := io.ReadAll(file)
	tail := strings.TrimSpace(string(data))
	if _, completeLines, found := strings.Cut(tail, "\n"); found && seekErr == nil {
		return completeLines
	}
	return tail
}
