package injector

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/floorguard/floorguard/internal/bench/scenario"
	"github.com/floorguard/floorguard/internal/checker/history"
	"github.com/floorguard/floorguard/internal/clusterfile"
	"github.com/floorguard/floorguard/internal/pki"
)

const (
	stopTimeout       = 30 * time.Second
	readinessTimeout  = 60 * time.Second
	readinessInterval = 20 * time.Millisecond
	requestTimeout    = 5 * time.Second
)

var opsClient = &http.Client{Timeout: requestTimeout}

// aspect is the part of a node that a fault changes. A node has at most one open fault for each.
type aspect int

const (
	aspectProcess aspect = iota
	aspectPause
	aspectSetting
	aspectExternal
)

// action implements one scenario.Action. To add a kind of fault, add its name to package scenario
// and its entry to actions; the checker needs only its effect.
type action struct {
	aspect aspect
	// local marks an action that must run on the node's machine. The others run in the first part.
	local     bool
	getEffect func(role pki.Role, value string) history.Effect
	// inject is nil for an action that only reverts the aspect's open fault.
	inject func(ctx context.Context, processes Processes, node clusterfile.Node, value string) error
	revert func(ctx context.Context, processes Processes, node clusterfile.Node) error
}

var actions = map[scenario.Action]action{
	scenario.ActionKill:    {aspect: aspectProcess, local: true, getEffect: useEffect(history.EffectCrash), inject: killNode, revert: restartNode},
	scenario.ActionStop:    {aspect: aspectProcess, local: true, getEffect: useEffect(history.EffectCrash), inject: stopNode, revert: restartNode},
	scenario.ActionWipe:    {aspect: aspectProcess, local: true, getEffect: useEffect(history.EffectCrash), inject: wipeNode, revert: restartNode},
	scenario.ActionRestart: {aspect: aspectProcess, local: true},
	scenario.ActionPause:   {aspect: aspectPause, local: true, getEffect: useEffect(history.EffectUnreachable), inject: pauseNode, revert: resumeNode},
	scenario.ActionResume:  {aspect: aspectPause, local: true},
	scenario.ActionSet:     {aspect: aspectSetting, getEffect: getSettingEffect, inject: putFault, revert: clearFault},
	scenario.ActionExternal: {
		aspect:    aspectExternal,
		getEffect: func(_ pki.Role, value string) history.Effect { return history.Effect(value) },
		inject:    func(context.Context, Processes, clusterfile.Node, string) error { return nil },
		revert:    func(context.Context, Processes, clusterfile.Node) error { return nil },
	},
}

func useEffect(effect history.Effect) func(pki.Role, string) history.Effect {
	return func(pki.Role, string) history.Effect { return effect }
}

// getSettingEffect classifies a body of PUT /fault. A wrong learner, a slow worker and a wrong clock excuse nothing.
func getSettingEffect(role pki.Role, value string) history.Effect {
	kind, _, _ := strings.Cut(value, "=")
	switch string(role) + " " + kind {
	case "learner hang", "learner delay", "learner garbage", "worker hang", "guard disk-stall", "guard disk-full":
		return history.EffectStalled
	}
	return history.EffectNone
}

func killNode(_ context.Context, processes Processes, node clusterfile.Node, _ string) error {
	return processes.KillNode(node.Name)
}

func stopNode(_ context.Context, processes Processes, node clusterfile.Node, _ string) error {
	return processes.StopNode(node.Name, stopTimeout)
}

func pauseNode(_ context.Context, processes Processes, node clusterfile.Node, _ string) error {
	return processes.SignalNode(node.Name, syscall.SIGSTOP)
}

func resumeNode(_ context.Context, processes Processes, node clusterfile.Node) error {
	return processes.SignalNode(node.Name, syscall.SIGCONT)
}

func wipeNode(_ context.Context, processes Processes, node clusterfile.Node, _ string) error {
	if !filepath.IsAbs(node.DataDirectory) {
		return fmt.Errorf("data_directory is %q, expected an absolute path", node.DataDirectory)
	}
	if err := processes.KillNode(node.Name); err != nil {
		return err
	}
	entries, err := os.ReadDir(node.DataDirectory)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(node.DataDirectory, entry.Name())))
	}
	return err
}

// restartNode returns once the node is ready, since the fault lasts until then.
func restartNode(ctx context.Context, processes Processes, node clusterfile.Node) error {
	if err := processes.RestartNode(node.Name); err != nil {
		return err
	}
	for deadline := time.Now().Add(readinessTimeout); ; time.Sleep(readinessInterval) {
		err := callOps(ctx, http.MethodGet, node.OpsURL+"/readyz", "")
		if err == nil || ctx.Err() != nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("not ready %s after its restart: %w", readinessTimeout, err)
		}
	}
}

func putFault(ctx context.Context, _ Processes, node clusterfile.Node, value string) error {
	return callOps(context.WithoutCancel(ctx), http.MethodPut, node.OpsURL+"/fault", value)
}

func clearFault(ctx context.Context, processes Processes, node clusterfile.Node) error {
	return putFault(ctx, processes, node, "none")
}

func callOps(ctx context.Context, method, url, body string) error {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return err
	}
	response, err := opsClient.Do(request)
	if err != nil {
		return err
	}
	text, err := io.ReadAll(io.LimitReader(response.Body, 1<<10))
	if response.StatusCode/100 != 2 {
		err = fmt.Errorf("%s %s: status %d: %s", method, url, response.StatusCode, strings.TrimSpace(string(text)))
	}
	return errors.Join(err, response.Body.Close())
}
