package injector

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

const (
	stopTimeout       = 30 * time.Second
	readinessTimeout  = 60 * time.Second
	readinessInterval = 20 * time.Millisecond
	requestTimeout    = 5 * time.Second
)

// aspect is the part of a node that a fault changes. A node has at most one open fault for each.
type aspect int

const (
	aspectProcess aspect = iota
	aspectPause
	aspectSetting
	aspectExternal
	aspectFiles
	// aspectPartition is the exception: a node's partitions are independent of each other.
	aspectPartition
)

// operation is one fault on one node.
type operation struct {
	processes Processes
	cluster   *clusterfile.File
	fault     scenario.Fault
	// number is the fault's position in the scenario, from 1.
	number int
	node   clusterfile.Node
	// peers are the nodes on the other side of a partition.
	peers []clusterfile.Node
}

// action implements one scenario.Action. To add a kind of fault, add its name to package scenario
// and its entry to actions; the checker needs only its effect.
type action struct {
	aspect aspect
	// local marks an action that must run on the node's machine. The others run in the first part.
	local     bool
	getEffect func(o operation) history.Effect
	// inject is nil for an action that only reverts the aspect's open fault.
	inject func(ctx context.Context, o operation) error
	revert func(ctx context.Context, o operation) error
}

var actions = map[scenario.Action]action{
	scenario.ActionKill: {
		aspect:    aspectProcess,
		local:     true,
		getEffect: useEffect(history.EffectCrash),
		inject:    killNode,
		revert:    restartNode,
	},
	scenario.ActionStop: {
		aspect:    aspectProcess,
		local:     true,
		getEffect: useEffect(history.EffectCrash),
		inject:    stopNode,
		revert:    restartNode,
	},
	scenario.ActionWipe: {
		aspect:    aspectProcess,
		local:     true,
		getEffect: useEffect(history.EffectCrash),
		inject:    wipeNode,
		revert:    restartNode,
	},
	scenario.ActionRestart: {aspect: aspectProcess, local: true},
	scenario.ActionPause: {
		aspect:    aspectPause,
		local:     true,
		getEffect: useEffect(history.EffectUnreachable),
		inject:    pauseNode,
		revert:    resumeNode,
	},
	scenario.ActionStarve: { // starveNode acts while the fault is open. Like steal, it excuses nothing.
		aspect:    aspectPause,
		local:     true,
		getEffect: useEffect(history.EffectNone),
		inject:    doNothing,
		revert:    resumeNode,
	},
	scenario.ActionAddCell: {}, // See changePlacement.
	scenario.ActionMove:    {}, // It acts on no node: see changePlacement.
	scenario.ActionReplace: {}, // See replaceWorkers.
	scenario.ActionResume:  {aspect: aspectPause, local: true},
	scenario.ActionSet:     {aspect: aspectSetting, getEffect: getSettingEffect, inject: putFault, revert: clearFault},

	scenario.ActionDamage: {
		aspect:    aspectProcess,
		local:     true,
		getEffect: useEffect(history.EffectCrash),
		inject:    killAndDamageNode,
		revert:    restartNode,
	},
	scenario.ActionDamageLive: {
		aspect:    aspectFiles,
		local:     true,
		getEffect: useEffect(history.EffectStalled),
		inject:    damageFiles,
		revert:    waitUntilReady,
	},
	scenario.ActionBackup: {
		aspect:    aspectPause,
		local:     true,
		getEffect: useEffect(history.EffectUnreachable),
		inject:    backUpNode,
		revert:    resumeNode,
	},
	scenario.ActionRollback: {
		aspect:    aspectProcess,
		local:     true,
		getEffect: useEffect(history.EffectCrash),
		inject:    rollBackNode,
		revert:    restartNode,
	},
	scenario.ActionPartition: {
		aspect:    aspectPartition,
		getEffect: getPartitionEffect,
		inject:    startPartition,
		revert:    endPartition,
	},
	scenario.ActionExternal: {
		aspect:    aspectExternal,
		getEffect: func(o operation) history.Effect { return history.Effect(o.fault.Value) },
		inject:    doNothing,
		revert:    doNothing,
	},
}

func doNothing(context.Context, operation) error { return nil }

func useEffect(effect history.Effect) func(operation) history.Effect {
	return func(operation) history.Effect { return effect }
}

// getSettingEffect classifies a body of PUT /fault. A wrong learner, a slow worker and a wrong clock excuse nothing.
func getSettingEffect(o operation) history.Effect {
	kind, _, _ := strings.Cut(o.fault.Value, "=")
	switch string(o.node.Role) + " " + kind {
	case "learner hang", "learner delay", "learner garbage", "worker hang", "guard disk-stall", "guard disk-full":
		return history.EffectStalled
	}
	return history.EffectNone
}

func killNode(_ context.Context, o operation) error {
	return o.processes.KillNode(o.node.Name)
}

func stopNode(_ context.Context, o operation) error {
	return o.processes.StopNode(o.node.Name, stopTimeout)
}

func pauseNode(_ context.Context, o operation) error {
	return o.processes.SignalNode(o.node.Name, syscall.SIGSTOP)
}

func resumeNode(_ context.Context, o operation) error {
	return o.processes.SignalNode(o.node.Name, syscall.SIGCONT)
}

// restartNode returns once the node is ready, since the fault lasts until then.
func restartNode(ctx context.Context, o operation) error {
	if err := o.processes.RestartNode(o.node.Name); err != nil {
		return err
	}
	return waitUntilReady(ctx, o)
}

func waitUntilReady(ctx context.Context, o operation) error {
	err := wait.Retry(
		ctx,
		readinessTimeout,
		readinessInterval,
		func() error { return callOps(ctx, http.MethodGet, o.node.OpsURL+"/readyz", "") },
	)
	if err == nil || ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("not ready after %s: %w", readinessTimeout, err)
}

func putFault(ctx context.Context, o operation) error {
	return callOps(context.WithoutCancel(ctx), http.MethodPut, o.node.OpsURL+"/fault", o.fault.Value)
}

func clearFault(ctx context.Context, o operation) error {
	o.fault.Value = "none"
	return putFault(ctx, o)
}

func callOps(ctx context.Context, method, url, body string) error {
	_, err := ops.Call(ctx, requestTimeout, ops.Request{Method: method, URL: url, Body: body})
	return err
}
