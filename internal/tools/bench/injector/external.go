package injector

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/tools/pidfile"
)

const killTimeout = 10 * time.Second

// ExternalProcesses controls the local nodes of a cluster that another program started. It finds a
// node through the lock on the --pid-file in its argv, never through a recorded process ID, which
// may be stale or belong to another machine.
type ExternalProcesses struct {
	Cluster *clusterfile.File
}

// findProcessID returns 0 if the node is not running on this machine.
func (p ExternalProcesses) findProcessID(name string) (int, error) {
	argv := p.Cluster.FindNode(name).Argv
	index := slices.Index(argv, "--pid-file")
	if index < 0 || index+1 == len(argv) {
		return 0, nil
	}
	return pidfile.FindOwner(argv[index+1])
}

// IsNodeRunning reports whether the node runs on this machine.
func (p ExternalProcesses) IsNodeRunning(name string) bool {
	processID, err := p.findProcessID(name)
	return err == nil && processID > 0
}

// SignalNode sends a signal to the node.
func (p ExternalProcesses) SignalNode(name string, signal os.Signal) error {
	processID, err := p.findProcessID(name)
	if err != nil || processID <= 0 {
		return errors.Join(fmt.Errorf("%s is not running", name), err)
	}
	return syscall.Kill(processID, signal.(syscall.Signal))
}

// KillNode kills the node if it is running, and waits for it to exit.
func (p ExternalProcesses) KillNode(name string) error {
	return p.signalAndWait(name, syscall.SIGKILL, killTimeout)
}

// StopNode sends SIGTERM, and kills the node if it has not exited after timeout.
func (p ExternalProcesses) StopNode(name string, timeout time.Duration) error {
	if p.signalAndWait(name, syscall.SIGTERM, timeout) == nil {
		return nil
	}
	return p.KillNode(name)
}

func (p ExternalProcesses) signalAndWait(name string, signal syscall.Signal, timeout time.Duration) error {
	if !p.IsNodeRunning(name) {
		return nil
	}
	if err := p.SignalNode(name, signal); err != nil {
		return err
	}
	for deadline := time.Now().Add(timeout); p.IsNodeRunning(name); time.Sleep(readinessInterval) {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s is still running %s after signal %q", name, timeout, signal)
		}
	}
	return nil
}

// RestartNode kills the node and runs its argv in a new session, so that it outlives this program.
func (p ExternalProcesses) RestartNode(name string, extraArguments ...string) error {
	if err := p.KillNode(name); err != nil {
		return err
	}
	node := p.Cluster.FindNode(name)
	logFile, err := os.OpenFile(cmp.Or(node.LogFile, os.DevNull), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	command := exec.Command(node.Argv[0], slices.Concat(node.Argv[1:], extraArguments)...)
	command.Stdout = logFile
	command.Stderr = logFile
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err = command.Start(); err == nil {
		go func() { _ = command.Wait() }() // Reaps the process if a later fault kills it.
	}
	return errors.Join(err, logFile.Close())
}
