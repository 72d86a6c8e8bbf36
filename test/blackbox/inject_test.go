package blackbox

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// recordFault calls inject, waits for duration, calls restore, and records each phase.
func (c *localCluster) recordFault(
	kind string,
	duration time.Duration,
	inject, restore func(),
	recordedNames ...string,
) {
	c.faultCount++
	id := fmt.Sprint(c.faultCount)
	c.backend.RecordFault(id, PhaseBegin, kind, recordedNames...)
	inject()
	c.backend.RecordFault(id, PhaseEffective, kind)
	time.Sleep(duration)
	c.backend.RecordFault(id, PhaseUndo, kind)
	restore()
	c.backend.RecordFault(id, PhaseEnd, kind)
}

// injectFault applies kind to the nodes for duration, and returns once they have recovered. Several nodes are a majority of guards.
// The kinds are pause, kill, term, drain, partition-inbound, partition-workers, those of damageDisk, and the values of PUT /fault.
func (c *localCluster) injectFault(kind string, duration time.Duration, names ...string) {
	inject := func(name string) { c.putFault(name, kind) }
	restore := func(name string) { c.putFault(name, "none") }
	switch action, _, _ := strings.Cut(kind, " "); action {
	case "pause":
		inject = func(name string) { c.sendSignal(name, syscall.SIGSTOP) }
		restore = func(name string) { c.sendSignal(name, syscall.SIGCONT) }
	case "partition-inbound": // The node can send, but receives nothing from the guards.
		inject = func(name string) { c.putPartition(name, allGuards...) }
		restore = func(name string) { c.putPartition(name) }
	case "partition-workers": // The gateway receives nothing from the workers.
		inject = func(name string) { c.putPartition(name, "worker") }
		restore = func(name string) { c.putPartition(name) }
	case "term":
		inject, restore = c.stopNode, c.startNode
	case "drain":
		inject = func(name string) { c.runCommand("worker", "drain", name, "--wait") }
		restore = func(name string) { c.runCommand("worker", "undrain", name) }
	case "kill", "wipe", "old-disk", "bit-flip", "truncate", "delete":
		inject, restore = func(name string) {
			killProcess(c.nodes[name].command)
			c.damageDisk(name, kind)
		}, c.startNode
	}
	recordedNames := names
	switch {
	case len(names) > 1 && strings.HasPrefix(kind, "clock-offset="):
		recordedNames = []string{NodeClocks}
	case len(names) > 1:
		recordedNames = append([]string{NodeMajority}, names...)
	case (strings.HasPrefix(names[0], ModelSpare) || strings.HasPrefix(names[0], ModelLong)) &&
		(kind == "term" || kind == "drain"):
		recordedNames = []string{WithdrawnPrefix + names[0]}
	}
	c.recordFault(kind, duration, func() { applyToEach(names, inject) }, func() {
		applyToEach(names, restore)
		applyToEach(names, c.waitUntilReady)
		if strings.HasPrefix(names[0], "guard") {
			c.waitUntilHealthy()
		}
	}, recordedNames...)
}

func applyToEach(names []string, apply func(string)) {
	for _, name := range names {
		apply(name)
	}
}

func (c *localCluster) sendSignal(name string, signal os.Signal) {
	require.NoError(c.t, c.nodes[name].command.Process.Signal(signal))
}

func (c *localCluster) stopNode(name string) {
	c.sendSignal(name, syscall.SIGTERM)
	require.NoError(c.t, c.nodes[name].command.Wait(), "exit of %s after SIGTERM", name)
}

func (c *localCluster) runCommand(arguments ...string) {
	_, err := c.plan.runCommand(c.t.Context(), arguments...)
	require.NoError(c.t, err)
}

// replaceGuard adds a guard on an empty directory, and then removes and stops oldName.
func (c *localCluster) replaceGuard(oldName, newName string) {
	c.recordFault("replace", 0, func() {
		c.runCommand("cert", "issue", "--role", "guard", "--name", newName)
		address, adminAddress := c.allocateAddress(), c.allocateAddress()
		c.addGuard(newName, address, adminAddress)
		c.runCommand("member", "add", fmt.Sprintf("%s=%s,admin=%s", newName, address, adminAddress), "--timeout", "30s")
		c.runCommand("member", "remove", oldName, "--timeout", "30s")
		oldAdminAddress := c.nodes[oldName].arguments[slices.Index(c.nodes[oldName].arguments, "--admin-listen")+1]
		text, err := os.ReadFile(c.plan.ClusterFile)
		require.NoError(c.t, err)
		updated := strings.NewReplacer(oldName, newName, oldAdminAddress, adminAddress).Replace(string(text))
		require.NoError(c.t, os.WriteFile(c.plan.ClusterFile+".new", []byte(updated), 0o600))
		require.NoError(c.t, os.Rename(c.plan.ClusterFile+".new", c.plan.ClusterFile))
		c.stopNode(oldName)
	}, c.waitUntilHealthy, oldName, newName)
}

func (c *localCluster) putFault(name, value string) { c.putOperation(name, "/fault", value) }

// putPartition makes the node receive nothing from the peers with these certificate names.
func (c *localCluster) putPartition(name string, peers ...string) {
	c.putOperation(name, "/partitions/blackbox?"+url.Values{"peer": peers}.Encode(), "")
}

func (c *localCluster) putOperation(name, path, value string) {
	request, err := http.NewRequest(http.MethodPut, c.nodes[name].opsURL+path, strings.NewReader(value))
	require.NoError(c.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	require.NoError(c.t, response.Body.Close())
	require.Less(c.t, response.StatusCode, 300, "PUT %s %s on %s", path, value, name)
}

func (c *localCluster) waitUntilHealthy() {
	c.waitForSuccess("status", "--check", "--ignore-contracts")
}

func (c *localCluster) waitForSuccess(arguments ...string) {
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		_, err := c.plan.runCommand(c.t.Context(), arguments...)
		assert.NoError(t, err)
	}, 30*time.Second, 100*time.Millisecond, "after fault %d", c.faultCount)
}

// runLearnerTrials injects each kind of learner fault trialCount times, in a seeded random order.
func (c *localCluster) runLearnerTrials(trialCount int, duration time.Duration, kinds ...string) {
	random := rand.New(rand.NewPCG(1, 0))
	for range trialCount {
		for _, i := range random.Perm(len(kinds)) {
			// The circuit breaker's cooldown and the reconnection interval are at most 250 ms. The control period follows them.
			time.Sleep(300*time.Millisecond + duration)
			c.injectFault(kinds[i], duration, "learner")
		}
	}
}
