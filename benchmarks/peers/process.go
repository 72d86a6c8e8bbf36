package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/floorguard/floorguard/internal/base/tcpport"
)

const (
	startTimeout = 30 * time.Second
	pollInterval = 20 * time.Millisecond
)

// server is a child process with a process group of its own.
type server struct{ *exec.Cmd }

// startServer runs argv in directory, which it creates, with the output in a file there.
func startServer(directory string, argv ...string) (server, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return server{}, err
	}
	output, err := os.OpenFile(filepath.Join(directory, "output.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return server{}, err
	}
	command := exec.Command(argv[0], argv[1:]...)
	command.Dir = directory
	command.Stdout = output
	command.Stderr = output
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return server{command}, errors.Join(command.Start(), output.Close())
}

// kill ends the process and its children, unless it has been waited for.
func (s server) kill() {
	if s.Cmd != nil && s.Process != nil && s.ProcessState == nil {
		_ = syscall.Kill(-s.Process.Pid, syscall.SIGKILL)
		_ = s.Wait() // It reports the signal.
	}
}

// allocatePorts returns free loopback ports below the ephemeral range, where no client takes that
// of a server that is down.
func allocatePorts(count int) (ports []string, err error) {
	for port := 10_000 + rand.IntN(20_000); port < 32_768 && len(ports) < count; port++ {
		if tcpport.CanListen(fmt.Sprint("127.0.0.1:", port)) {
			ports = append(ports, fmt.Sprint(port))
		}
	}
	if len(ports) < count {
		return nil, fmt.Errorf("found %d free loopback ports, expected %d", len(ports), count)
	}
	return ports, nil
}
