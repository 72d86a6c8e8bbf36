// Package faults tests promises P1 to P6 on clusters of real processes, with the scenarios
// of scenarios/faults. Latency (P7, P8) depends on the machine, and is asserted only by a test that runs alone.
package faults

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/clitest"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/tools/checker"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// clusterCount is the default number of clusters that run at once. Three fit on two cores.
const clusterCount = "3"

// These limit the output of a failed test. Its directory keeps everything.
const maxLoggedLines, maxViolationRunes = 30, 500

var (
	runLongScenarios = flag.Bool("long", false, "also run the scenarios that are too long or too large for CI")
	outputDirectory  = flag.String("output", "", "also keep the files of passed runs, in this `directory`")
)

// TestMain lets the test binary stand in for floorguard, which bench runs again for nodes and generators.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", clusterCount); err != nil {
		panic(err)
	}
	clitest.RunCommandOrTests(m)
}

// scenarioRun is a finished run.
type scenarioRun struct {
	checker.Report
	t         *testing.T
	directory string
}

func runScenario(t *testing.T, name string) *scenarioRun {
	return runScenarioFile(t, filepath.Join("..", "..", "scenarios", "faults", name+".yaml"))
}

// runScenarioFile runs a scenario beside other tests, and asserts that P1 to P6 and P9 hold.
func runScenarioFile(t *testing.T, path string) *scenarioRun {
	t.Parallel()
	run := runBench(t, path)
	for _, promise := range run.Promises {
		switch promise.ID {
		case "P7", "P8", "P10":
		case "P9":
			assert.Empty(t, promise.Violations, promise.ID)
		default:
			assert.Equal(t, checker.VerdictPass, promise.Verdict, "%+v", promise)
		}
	}
	return run
}

// runBench runs a scenario, and asserts only that the run is valid.
func runBench(t *testing.T, path string) *scenarioRun {
	run := executeBench(t, path)
	run.assertValid()
	return run
}

// executeBench runs a scenario, and requires only a report. commandPrefix is a command that runs its arguments.
func executeBench(t *testing.T, path string, commandPrefix ...string) *scenarioRun {
	run := &scenarioRun{t: t, directory: filepath.Join(createOutputDirectory(t), t.Name())}
	var progress bytes.Buffer
	arguments := slices.Concat(commandPrefix,
		[]string{os.Args[0], "bench", "--json", "--output", run.directory, "--scenario", path})
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Stderr = &progress
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("progress:\n%s\nguard logs:\n%s", getLastLines(progress.String(), maxLoggedLines),
				getLastLines(run.readGuardLogs(), maxLoggedLines))
			t.Log(run.summarizeFailure()) // It is last, so that it survives in a truncated log.
		}
	})
	output, err := command.Output() // The exit status also covers P7.
	require.NoError(t, json.Unmarshal(output, &run.Report), "bench: %v", err)
	return run
}

// createOutputDirectory returns -output, or else a temporary directory that is deleted unless the test fails.
func createOutputDirectory(t *testing.T) string {
	if *outputDirectory != "" {
		return *outputDirectory
	}
	directory, err := os.MkdirTemp("", "floorguard-faults-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if !t.Failed() {
			assert.NoError(t, os.RemoveAll(directory))
		}
	})
	return directory
}

// assertValid allows a late generator, which voids only the promises on latency.
func (r *scenarioRun) assertValid() {
	isLag := func(reason string) bool { return strings.Contains(reason, "max_lag") }
	assert.Empty(r.t, slices.DeleteFunc(slices.Clone(r.VoidReasons), isLag))
}

// summarizeFailure returns the answers, the reasons for a void run, and the first violations of each broken rule.
func (r *scenarioRun) summarizeFailure() string {
	summary := fmt.Sprintf("%s: answers: %v; void: %q", r.directory, r.Answers, r.VoidReasons)
	for _, promise := range r.Promises {
		if promise.Verdict == checker.VerdictFail {
			for _, violation := range promise.Violations {
				summary += fmt.Sprintf("\n%s failed: %.*s", promise.ID, maxViolationRunes, fmt.Sprintf("%+v", violation))
			}
		}
	}
	return summary
}

func getLastLines(text string, lineCount int) string {
	lines := slices.Collect(strings.Lines(text))
	return strings.Join(lines[max(len(lines)-lineCount, 0):], "")
}

// assertNoFailedPromise includes P7 and P8.
func (r *scenarioRun) assertNoFailedPromise() {
	for _, promise := range r.Promises {
		assert.NotEqual(r.t, checker.VerdictFail, promise.Verdict, "%s failed: %+v", promise.ID, promise.Violations)
	}
}

func (r *scenarioRun) listGuardPaths(entry string) []string {
	paths, err := filepath.Glob(filepath.Join(r.directory, "cluster", "guard-*", entry))
	require.NoError(r.t, err)
	return paths
}

func (r *scenarioRun) readGuardLogs() string {
	var logs strings.Builder
	for _, path := range r.listGuardPaths("node.log") {
		data, err := os.ReadFile(path)
		require.NoError(r.t, err)
		logs.Write(data)
	}
	return logs.String()
}

// assertGuardsLogged shows that a fault reached the code that it is meant to test.
func (r *scenarioRun) assertGuardsLogged(texts ...string) {
	logs := r.readGuardLogs()
	for _, text := range texts {
		assert.True(r.t, strings.Contains(logs, text), "no guard logged %q", text)
	}
}

// assertAnswered requires at least one attempt with each answer, such as "503 guard_unavailable".
func (r *scenarioRun) assertAnswered(answers ...string) {
	for _, answer := range answers {
		assert.Positive(r.t, r.Answers[answer], "no attempt got %q: %v", answer, r.Answers)
	}
}

// assertUnavailableInTime requires guard_unavailable, mostly within decision_timeout. A stall of the host makes a few
// such answers late, and a wrong timeout all.
func (r *scenarioRun) assertUnavailableInTime() {
	const answer = "503 guard_unavailable"
	r.assertAnswered(answer)
	late := r.getViolation("late_decision")
	assert.Less(r.t, 2*late.Count, r.Answers[answer], "%v", late.Examples)
}

// getViolation returns the violations of a rule, whose Count may be 0.
func (r *scenarioRun) getViolation(rule string) checker.Violation {
	for _, promise := range r.Promises {
		for _, violation := range promise.Violations {
			if violation.Rule == rule {
				return violation
			}
		}
	}
	return checker.Violation{}
}

// assertLogsIntact verifies each guard's copy of the audit log.
func (r *scenarioRun) assertLogsIntact() {
	for _, directory := range r.listGuardPaths("data") {
		output, err := exec.CommandContext(r.t.Context(), os.Args[0], "audit", "verify", "--data-dir", directory).
			CombinedOutput()
		assert.NoError(r.t, err, "%s", output)
	}
}

func (r *scenarioRun) assertNoTicketIsOpen() {
	var usage audit.Usage
	require.NoError(r.t, history.ReadJSON(filepath.Join(r.directory, history.UsageFile), &usage))
	assert.Zero(r.t, usage.OpenTickets)
	assert.False(r.t, usage.LostData)
}
