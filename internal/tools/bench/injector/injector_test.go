package injector

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// fakeCluster logs what is done to its nodes, with the time since start. Only guard-3 is remote.
type fakeCluster struct {
	start time.Time
	mutex sync.Mutex
	log   []string
}

func (c *fakeCluster) record(format string, arguments ...any) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.log = append(c.log, time.Since(c.start).String()+" "+fmt.Sprintf(format, arguments...))
	return nil
}

func (c *fakeCluster) IsNodeRunning(name string) bool { return name != "guard-3" }
func (c *fakeCluster) SignalNode(name string, signal os.Signal) error {
	return c.record("%s %s", map[bool]string{true: "resume", false: "pause"}[signal == syscall.SIGCONT], name)
}
func (c *fakeCluster) KillNode(name string) error                  { return c.record("kill %s", name) }
func (c *fakeCluster) StopNode(name string, _ time.Duration) error { return c.record("stop %s", name) }
func (c *fakeCluster) RestartNode(name string, _ ...string) error  { return c.record("start %s", name) }

// RoundTrip serves the operations addresses in virtual time.
func (c *fakeCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	response := httptest.NewRecorder()
	if request.Method == http.MethodPut {
		body, _ := io.ReadAll(request.Body)
		_ = c.record("set %s %s", request.URL.Host, body)
		if string(body) == "typo" {
			http.Error(response, "unknown fault", http.StatusBadRequest)
		}
	}
	return response.Result(), nil
}

func runTimeline(
	t *testing.T,
	dataDirectory string,
	faults ...scenario.Fault,
) (log []string, observations history.Observations) {
	synctest.Test(t, func(t *testing.T) {
		fake := &fakeCluster{start: time.Now().Add(time.Second)}
		defer func(original http.RoundTripper) { ops.Client.Transport = original }(ops.Client.Transport)
		ops.Client.Transport = fake
		cluster := &clusterfile.File{}
		for role, count := range map[pki.Role]int{pki.RoleGuard: 3, pki.RoleWorker: 6, pki.RoleLearner: 1} {
			for number := 1; number <= count; number++ {
				name := fmt.Sprintf("%s-%d", role, number)
				cluster.Nodes = append(
					cluster.Nodes,
					clusterfile.Node{Name: name, Role: role, OpsURL: "http://" + name, DataDirectory: dataDirectory},
				)
			}
		}
		observations = Run(t.Context(), Config{
			Scenario: &scenario.Scenario{
				Phases: []scenario.Phase{{Duration: time.Second}, {Duration: 9 * time.Second, Faults: faults}},
			},
			Start:     fake.start,
			Cluster:   cluster,
			Processes: fake,
			FirstPart: true,
			Announce:  func(string) {},
			GetGroup: func(_ context.Context, shard int) (Group, error) {
				return map[int]Group{0: {"guard-2", []string{"guard-3", "guard-1"}}, ControlGroup: {Leader: "guard-3"}}[shard], nil
			},
		})
		log = fake.log
	})
	return log, observations
}

func TestFaultsStartAndEndOnTime(t *testing.T) {
	log, observations := runTimeline(
		t,
		"",
		scenario.Fault{Action: scenario.ActionSet, Target: "learners", Value: "mislabel=0.3"},
		scenario.Fault{
			At:       time.Second,
			Action:   scenario.ActionKill,
			Target:   "shard-leader",
			Duration: 500 * time.Millisecond,
		},
		scenario.Fault{At: 2 * time.Second, Action: scenario.ActionSet, Target: "learners", Value: "hang"},
		scenario.Fault{At: 3 * time.Second, Action: scenario.ActionPause, Target: "shard-follower"},
		scenario.Fault{At: 4 * time.Second, Action: scenario.ActionResume, Target: "guard-1"},
		scenario.Fault{At: 5 * time.Second, Action: scenario.ActionRestart, Target: "worker-1"},
		scenario.Fault{At: 6 * time.Second, Action: scenario.ActionKill, Target: "control-leader"},
	)
	assert.Equal(
		t,
		[]string{"1s set learner-1 mislabel=0.3", "2s kill guard-2", "2.5s start guard-2", "3s set learner-1 hang",
			"4s pause guard-1", "5s resume guard-1", "6s kill worker-1", "6s start worker-1", "10s set learner-1 none"},
		log,
	)
	var recorded []string
	for _, fault := range observations.Faults {
		recorded = append(recorded, fmt.Sprintf("%s %s %d ms", fault.Node, fault.Effect, (fault.End-fault.Start)/1000))
	}
	assert.Equal(
		t,
		[]string{
			"learner-1 none 2000 ms",
			"guard-2 crash 500 ms",
			"learner-1 stalled 7000 ms",
			"guard-1 unreachable 1000 ms",
			"worker-1 crash 0 ms",
		},
		recorded,
	)
	assert.Equal(t, []string{"fault 7, kill on guard-3"}, observations.Skipped)
	assert.Empty(t, observations.Errors)
}

func TestSerialFaultsDoNotOverlap(t *testing.T) {
	log, _ := runTimeline(t, "",
		scenario.Fault{Action: scenario.ActionKill, Target: "guard-1", Duration: 2 * time.Second, Serial: true},
		scenario.Fault{At: time.Second, Action: scenario.ActionKill, Target: "guard-2", Duration: time.Second, Serial: true})
	assert.Equal(t, []string{"1s kill guard-1", "3s start guard-1", "3s kill guard-2", "4s start guard-2"}, log)
}

func TestPartitionExcusesOnlyANodeWithoutARoute(t *testing.T) {
	_, observations := runTimeline(
		t,
		"",
		scenario.Fault{Action: scenario.ActionPartition, Target: "shard-leader", Value: "both"},
		scenario.Fault{
			At:     time.Second,
			Action: scenario.ActionPartition,
			Target: "guard-1",
			Value:  "both",
			From:   []string{"workers", "guard-3"},
		},
		scenario.Fault{
			At:     2 * time.Second,
			Action: scenario.ActionPartition,
			Target: "worker-1",
			Value:  "outbound",
			From:   []string{"guards"},
		},
		scenario.Fault{At: 3 * time.Second, Action: scenario.ActionPartition, Target: "worker-1", Value: "inbound"},
	)
	var effects []history.Effect
	for _, fault := range observations.Faults {
		effects = append(effects, fault.Effect)
	}
	assert.Equal(
		t,
		[]history.Effect{history.EffectUnreachable, history.EffectNone, history.EffectUnreachable, history.EffectStalled},
		effects,
	)
}

func TestFractionSelectsTheSameNodesEveryTime(t *testing.T) {
	fault := scenario.Fault{Action: scenario.ActionStop, Target: "workers", Fraction: 0.34}
	first, observations := runTimeline(t, "", fault)
	second, _ := runTimeline(t, "", fault)
	assert.Len(t, observations.Faults, 2)
	assert.ElementsMatch(t, first, second)
}

func TestWipeEmptiesTheDataDirectory(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "shard-0"), 0o700))
	log, _ := runTimeline(
		t,
		directory,
		scenario.Fault{Action: scenario.ActionWipe, Target: "guard-1", Duration: time.Second},
	)
	assert.Equal(t, []string{"1s kill guard-1", "2s start guard-1"}, log)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	assert.Empty(t, entries)
}

func TestFaultsThatCannotBeInjectedAreErrors(t *testing.T) {
	_, observations := runTimeline(t, "",
		scenario.Fault{Action: scenario.ActionSet, Target: "learners", Value: "typo"},
		scenario.Fault{At: time.Second, Action: scenario.ActionKill, Target: "shard-leader", Shard: 4})
	require.Len(t, observations.Errors, 2)
	assert.Contains(t, observations.Errors[0], "status 400: unknown fault")
	assert.Contains(t, observations.Errors[1], "no leader")
}

func TestEveryActionIsImplemented(t *testing.T) {
	for _, name := range scenario.Actions {
		assert.Contains(t, actions, name)
	}
}
