// Package devcluster runs a whole cluster on loopback, one process per node, for the dev and bench
// commands and for tests. It never restarts a node on its own.
package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/tools/pidfile"
)

const (
	lockFileName = "dev.pid"
	// lockTimeout lets a resume wait for a killed predecessor to exit.
	lockTimeout = time.Second
	// stopTimeout is each role's time between SIGTERM and SIGKILL.
	stopTimeout = 3 * time.Second
)

// Cluster is a running development cluster. Its methods are safe for concurrent use.
type Cluster struct {
	layout
	lock io.Closer

	warningMutex sync.Mutex // serializes writes to options.Warnings

	mutex sync.Mutex // protects the fields below
	file  clusterfile.File
	// processes omits nodes that were already running at Start.
	processes map[string]*process
	stopped   bool
}

// Start creates or resumes the cluster in options.Directory, and returns once every gateway can serve
// requests and cluster.json is written. ctx limits only the startup; call Stop to end the nodes.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	options, err := resolveOptions(options)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return nil, err
	}
	lock, err := pidfile.Acquire(filepath.Join(options.Directory, lockFileName), lockTimeout)
	if err != nil {
		return nil, fmt.Errorf("cannot use directory %s: %w", options.Directory, err)
	}
	cluster := &Cluster{
		layout:    layout{options: options},
		lock:      lock,
		processes: map[string]*process{},
	}
	ctx, cancel := context.WithTimeoutCause(
		ctx,
		options.StartTimeout,
		fmt.Errorf("startup timeout of %s exceeded", options.StartTimeout),
	)
	defer cancel()
	if err := cluster.startNodes(ctx); err != nil {
		return nil, errors.Join(err, cluster.stopNodes(0))
	}
	return cluster, nil
}

func resolveOptions(options Options) (Options, error) {
	var err error
	if options.Directory, err = filepath.Abs(cmp.Or(options.Directory, DefaultDirectory)); err != nil {
		return options, err
	}
	if options.Executable == "" {
		options.Executable, err = os.Executable()
	} else {
		options.Executable, err = filepath.Abs(options.Executable)
	}
	options.StartTimeout = cmp.Or(options.StartTimeout, DefaultStartTimeout)
	options.Warnings = cmp.Or(options.Warnings, io.Discard)
	return options, err
}

// GetFilePath returns the absolute path of cluster.json.
func (c *Cluster) GetFilePath() string {
	return filepath.Join(c.options.Directory, clusterfile.FileName)
}

// GetModel returns the model name that the workers serve.
func (c *Cluster) GetModel() string { return c.state.Settings.Model }

// GetFile returns a copy of the current content of cluster.json.
func (c *Cluster) GetFile() *clusterfile.File {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file := c.file
	file.Nodes, file.APIKeys = slices.Clone(file.Nodes), maps.Clone(file.APIKeys)
	return &file
}

// IsNodeRunning reports whether the node's latest process has not exited. A paused node is running.
func (c *Cluster) IsNodeRunning(name string) bool {
	child, err := c.findProcess(name)
	return err == nil && !child.hasExited()
}

// SignalNode sends a signal to a node, such as SIGSTOP to pause it or SIGCONT to resume it.
func (c *Cluster) SignalNode(name string, signal os.Signal) error {
	child, err := c.findProcess(name)
	if err != nil {
		return err
	}
	if err := child.sendSignal(signal); err != nil {
		return fmt.Errorf("signal %s: %w", name, err)
	}
	return nil
}

// KillNode sends SIGKILL to a node and waits for it to exit.
func (c *Cluster) KillNode(name string) error {
	child, err := c.findProcess(name)
	if err != nil {
		return err
	}
	return child.kill()
}

// StopNode sends SIGTERM to a node and waits for it to exit, sending SIGKILL after timeout.
func (c *Cluster) StopNode(name string, timeout time.Duration) error {
	child, err := c.findProcess(name)
	if err != nil {
		return err
	}
	return child.terminate(timeout)
}

// RestartNode kills the node if it is running, starts it with extraArguments appended for this one
// execution, and records its new PID in cluster.json. It does not wait for readiness.
func (c *Cluster) RestartNode(name string, extraArguments ...string) error {
	if err := c.KillNode(name); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopped || !c.processes[name].hasExited() {
		return fmt.Errorf("restart of %s conflicts with a concurrent Stop or RestartNode", name)
	}
	if err := c.startNodeLocked(c.file.FindNode(name), extraArguments); err != nil {
		return err
	}
	return c.file.Write(c.GetFilePath())
}

// Stop ends the nodes that this Cluster started: gateways and workers first, so that their open
// requests can finish, and guards last. It keeps all files. Further calls do nothing.
func (c *Cluster) Stop() error { return c.stopNodes(stopTimeout) }

func (c *Cluster) stopNodes(timeout time.Duration) error {
	defer c.state.releaseBlocks()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopped {
		return nil
	}
	c.stopped = true
	var failures []error
	for _, roles := range [][]pki.Role{{pki.RoleGateway}, {pki.RoleWorker, pki.RoleLearner}, {pki.RoleGuard}} {
		var group errgroup.Group
		if roles[0] == pki.RoleGuard {
			group.SetLimit(1) // Otherwise a leader waits for a handover to a guard that is also stopping.
		}
		for _, node := range slices.Concat(c.file.Nodes, c.file.Successors) {
			if child := c.processes[node.Name]; child != nil && slices.Contains(roles, node.Role) {
				group.Go(func() error { return child.terminate(timeout) })
			}
		}
		failures = append(failures, group.Wait())
	}
	return errors.Join(append(failures, c.lock.Close())...)
}

func (c *Cluster) findProcess(name string) (*process, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if child := c.processes[name]; child != nil {
		return child, nil
	}
	if c.file.FindNode(name) != nil {
		return nil, fmt.Errorf("node %s was started by another process", name)
	}
	return nil, fmt.Errorf("the cluster has no node named %q", name)
}

func (c *Cluster) startNodeLocked(node *clusterfile.Node, extraArguments []string) error {
	started := *node
	started.Argv = slices.Concat(node.Argv, extraArguments)
	child, err := startProcess(started, selectExtras(c.options.ExtraEnvironment, started), func(exit *os.ProcessState) {
		c.printWarning("%s exited (%s) and is not restarted; its log is %s", started.Name, exit, started.LogFile)
	})
	if err != nil {
		return err
	}
	c.processes[node.Name], node.PID = child, child.command.Process.Pid
	if c.options.HandleNodeStart != nil {
		c.options.HandleNodeStart(*node)
	}
	return nil
}

func (c *Cluster) printWarning(format string, arguments ...any) {
	c.warningMutex.Lock()
	defer c.warningMutex.Unlock()
	_, _ = fmt.Fprintf(c.options.Warnings, "warning: "+format+"\n", arguments...)
}
