// Package injector carries out a scenario's timeline of faults and records what it did.
package injector

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// resolutionLead is how long before a fault its target is resolved. The fault then keeps its offset
// within the window, and every machine of a run names the same leader.
const resolutionLead = 250 * time.Millisecond

// Processes controls the nodes that run on this machine.
type Processes interface {
	IsNodeRunning(name string) bool
	SignalNode(name string, signal os.Signal) error
	KillNode(name string) error
	StopNode(name string, timeout time.Duration) error
	RestartNode(name string, extraArguments ...string) error
}

// Config is the input of Run.
type Config struct {
	Scenario  *scenario.Scenario
	Start     time.Time
	Cluster   *clusterfile.File
	Processes Processes
	// FirstPart is set on the one machine that injects the faults which need no local process.
	FirstPart bool
	// GetGroup returns the current state of a shard's group, or of ControlGroup.
	GetGroup func(ctx context.Context, shard int) (Group, error)
	// MoveTenant returns once the tenant is on the shard.
	MoveTenant func(ctx context.Context, tenant string, shard int) error
	// AddCell returns once the shard exists on those guards, and has its share of the tenants.
	AddCell func(ctx context.Context, shard int, guards []string) error
	// StartSuccessor starts one of Cluster.Successors, and DrainWorkers returns once the workers have no ticket.
	StartSuccessor func(clusterfile.Node) error
	DrainWorkers   func(ctx context.Context, names []string) error
	// Announce receives a line for each fault and each reversal.
	Announce func(text string)
}

type faultKey struct {
	node   string
	aspect aspect
	number int // of a partition, otherwise 0
}

func (o operation) getKey(changed aspect) faultKey {
	if changed == aspectPartition {
		return faultKey{o.node.Name, changed, o.number}
	}
	return faultKey{o.node.Name, changed, 0}
}

// openFault is a fault that has not been reverted. Its index is into Observations.Faults.
type openFault struct {
	operation
	index  int
	action action
}

type injector struct {
	Config
	localNodes    map[string]bool
	hasLocalGuard bool
	// nodeLocks order the actions on each node, so that one fault's end cannot undo the next fault.
	nodeLocks map[string]*sync.Mutex

	mutex        sync.Mutex // protects the fields below
	open         map[faultKey]*openFault
	observations history.Observations
}

// Run injects each fault at its time. When the last phase ends, or ctx is cancelled, it reverts the
// faults that are still open, so that tickets can resolve and the cluster is left whole.
func Run(ctx context.Context, config Config) history.Observations {
	i := &injector{
		Config:     config,
		localNodes: make(map[string]bool),
		nodeLocks:  make(map[string]*sync.Mutex),
		open:       make(map[faultKey]*openFault),
	}
	for _, node := range config.Cluster.Nodes {
		i.localNodes[node.Name], i.nodeLocks[node.Name] = config.Processes.IsNodeRunning(node.Name), new(sync.Mutex)
		i.hasLocalGuard = i.hasLocalGuard || node.Role == pki.RoleGuard && i.localNodes[node.Name]
	}
	end := config.Start
	for _, phase := range config.Scenario.Phases {
		end = end.Add(phase.Duration)
	}
	var group sync.WaitGroup
	phaseStart, number := config.Start, 0
	lastSerial := new(sync.WaitGroup)
	for _, phase := range config.Scenario.Phases {
		for _, fault := range phase.Faults {
			number++
			due, number := phaseStart.Add(fault.At), number
			if !fault.Serial {
				group.Go(func() { i.runFault(ctx, fault, number, due, end) })
				continue
			}
			previous, current := lastSerial, new(sync.WaitGroup)
			current.Go(func() {
				previous.Wait()
				if time.Now().After(due) {
					due = time.Now()
				}
				i.runFault(ctx, fault, number, due, end)
			})
			group.Go(current.Wait)
			lastSerial = current
		}
		phaseStart = phaseStart.Add(phase.Duration)
	}
	group.Wait()
	return i.observations
}

func (i *injector) runFault(ctx context.Context, fault scenario.Fault, number int, due, end time.Time) {
	action := actions[fault.Action]
	// Resolving a group's member costs the cluster a status request, which a machine without guards need not send.
	_, isGroup := groupTargets[fault.Target]
	if !i.FirstPart && (!action.local || isGroup && !i.hasLocalGuard) || !wait.Sleep(ctx, time.Until(due)-resolutionLead) {
		return
	}
	if fault.Action == scenario.ActionMove || fault.Action == scenario.ActionAddCell {
		i.changePlacement(ctx, fault, due)
		return
	}
	label := strings.TrimSpace(fmt.Sprintf("%s %s %s", fault.Action, fault.Value, fault.Files))
	if len(fault.From) > 0 {
		label += " from " + strings.Join(fault.From, ", ")
	}
	nodes, err := i.resolveTarget(ctx, fault, number)
	var peers []clusterfile.Node
	if err == nil && fault.Action == scenario.ActionPartition {
		peers, err = i.resolvePeers(ctx, fault, nodes)
	}
	if err != nil {
		i.recordError(label+" on "+fault.Target, err)
		return
	}
	if !wait.Sleep(ctx, time.Until(due)) {
		return
	}
	if fault.Action == scenario.ActionReplace {
		i.replaceWorkers(ctx, fault, nodes, end)
		return
	}
	i.Announce(fmt.Sprintf("%s on %s", label, describeNodes(fault.Target, nodes)))
	if fault.Duration > 0 && due.Add(fault.Duration).Before(end) {
		end = due.Add(fault.Duration)
	}
	var group sync.WaitGroup
	var announceEnd sync.Once
	for _, node := range nodes {
		group.Go(func() {
			if action.local && !i.acceptFault(node.Name, fmt.Sprintf("fault %d, %s on %s", number, label, node.Name)) {
				return
			}
			opened := i.applyAction(ctx, label, operation{i.Processes, i.Cluster, fault, number, node, peers})
			if opened != nil {
				if fault.Action == scenario.ActionStarve {
					i.starveNode(ctx, opened, end)
				}
				wait.Sleep(ctx, time.Until(end))
				i.nodeLocks[node.Name].Lock()
				defer i.nodeLocks[node.Name].Unlock()
				if i.takeOpenFault(opened) {
					announceEnd.Do(func() { i.Announce(fmt.Sprintf("end of %s on %s", label, describeNodes(fault.Target, nodes))) })
					i.revertFault(ctx, opened)
				}
			}
		})
	}
	group.Wait()
}

// acceptFault reports whether the node runs on this machine, and records what the checker needs to
// find a fault that no part injected.
func (i *injector) acceptFault(node, description string) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if isLocal := i.localNodes[node]; isLocal && !i.FirstPart {
		i.observations.Accepted = append(i.observations.Accepted, description)
	} else if !isLocal && i.FirstPart {
		i.observations.Skipped = append(i.observations.Skipped, description)
	}
	return i.localNodes[node]
}

func describeNodes(target string, nodes []clusterfile.Node) string {
	switch {
	case strings.HasPrefix(target, scenario.TargetZonePrefix):
		return fmt.Sprintf("%s (%d nodes)", target, len(nodes))
	case len(nodes) > 1:
		return fmt.Sprintf("%d %s", len(nodes), target)
	case nodes[0].Name == target:
		return target
	}
	return fmt.Sprintf("%s (%s)", nodes[0].Name, target)
}

// applyAction carries out an action on one node, and returns the fault that it opened, if any.
func (i *injector) applyAction(ctx context.Context, label string, o operation) *openFault {
	node, fault := o.node, o.fault
	i.nodeLocks[node.Name].Lock()
	defer i.nodeLocks[node.Name].Unlock()
	if action := actions[fault.Action]; action.inject != nil {
		return i.injectFault(ctx, action, label, o)
	}
	i.mutex.Lock()
	opened := i.open[o.getKey(actions[fault.Action].aspect)]
	i.mutex.Unlock()
	if opened == nil && fault.Action == scenario.ActionRestart {
		opened = i.injectFault(ctx, actions[scenario.ActionKill], label, o)
	}
	if opened != nil && i.takeOpenFault(opened) {
		i.revertFault(ctx, opened)
	}
	return nil
}

// injectFault records the fault before it acts, so that the record covers all of its effects.
func (i *injector) injectFault(ctx context.Context, action action, label string, o operation) *openFault {
	node := o.node
	i.mutex.Lock()
	now := time.Now().UnixMicro()
	for key, earlier := range i.open {
		// A fault replaces the one on its aspect, and the end of a process ends its pause and setting.
		if key == o.getKey(action.aspect) ||
			key.node == node.Name && action.aspect == aspectProcess &&
				(key.aspect == aspectPause || key.aspect == aspectSetting) {
			i.observations.Faults[earlier.index].End = now
			delete(i.open, key)
		}
	}
	opened := &openFault{index: len(i.observations.Faults), action: action, operation: o}
	i.open[o.getKey(action.aspect)] = opened
	i.observations.Faults = append(i.observations.Faults, history.Fault{
		Node: node.Name, Role: string(node.Role), Action: label, Effect: action.getEffect(o), Start: now,
	})
	i.mutex.Unlock()
	if err := action.inject(ctx, o); err != nil {
		i.recordError(label+" on "+node.Name, err)
	}
	return opened
}

// takeOpenFault claims the reversal of a fault. It returns false if the fault was already reverted or replaced.
func (i *injector) takeOpenFault(opened *openFault) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	key := opened.getKey(opened.action.aspect)
	if i.open[key] != opened {
		return false
	}
	delete(i.open, key)
	i.observations.Faults[opened.index].Reverted = time.Now().UnixMicro()
	return true
}

func (i *injector) revertFault(ctx context.Context, opened *openFault) {
	if err := opened.action.revert(ctx, opened.operation); err != nil {
		i.recordError("the reversal of a fault on "+opened.node.Name, err)
		return
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.observations.Faults[opened.index].End = time.Now().UnixMicro()
}

func (i *injector) recordError(operation string, err error) {
	text := fmt.Sprintf("%s failed: %v", operation, err)
	i.Announce(text)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if !slices.Contains(i.observations.Errors, text) {
		i.observations.Errors = append(i.observations.Errors, text)
	}
}
