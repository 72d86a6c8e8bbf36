// Package knownbug marks the tests of open bugs as expected failures.
//
// Such a test asserts the promise, as it will once the bug is fixed:
//
//	func TestALeaderAnswersEveryRequest(t *testing.T) {
//		knownbug.ExpectFailure(t, "requests had no answer", func(t *testing.T) {
//			...
//			require.Zero(t, unansweredCount, "requests had no answer")
//		})
//	}
//
// The section "Known issues" of README.md must name the top-level test function in backticks, or, for
// the behaviour of a model server or a proxy, docs/model-servers.md or docs/deployment.md. A test of this
// package compares the lists. With FLOORGUARD_SHOW_KNOWN_BUGS=1, a marked test runs as an ordinary one,
// and so shows its bug.
package knownbug

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// showVariable is the environment variable that runs marked tests as ordinary ones.
const showVariable = "FLOORGUARD_SHOW_KNOWN_BUGS"

// ExpectFailure is for a bug that shows in every run, also on 2 cores. It runs the calling test in a
// child process, and passes only if test fails there with output that contains reason.
// Code outside test runs in both processes.
func ExpectFailure(t *testing.T, reason string, test func(t *testing.T)) {
	t.Helper()
	if os.Getenv(showVariable) != "" {
		test(t)
		return
	}
	output, err := runChild(t)
	var exitError *exec.ExitError
	switch {
	case err == nil && strings.Contains(output, "--- SKIP: "+t.Name()+" "):
		t.Skip(output)
	case err == nil:
		t.Fatalf("the test of a known bug passed; remove its mark and its row in README.md:\n%s", output)
	case !errors.As(err, &exitError):
		t.Fatalf("start the child process: %v", err)
	case !strings.Contains(output, reason):
		t.Fatalf("the test of a known bug failed without the expected reason %q:\n%s", reason, output)
	}
}

// ExpectIntermittentFailure is for a bug that shows only in some runs, or only under condition, such
// as "on 32 idle cores". Its test cannot fail the suite: it runs only with the command that it prints.
func ExpectIntermittentFailure(t *testing.T, condition string, test func(t *testing.T)) {
	t.Helper()
	if os.Getenv(showVariable) == "" {
		t.Skipf("a known bug that shows %s; run: %s=1 go test -run '%s'", condition, showVariable, buildRunPattern(t))
	}
	test(t)
}

// runChild runs only t in a new process of the test binary, and returns its output.
func runChild(t *testing.T) (string, error) {
	arguments := []string{"-test.v", "-test.run=" + buildRunPattern(t)}
	if deadline, ok := t.Deadline(); ok {
		arguments = append(arguments, fmt.Sprintf("-test.timeout=%s", time.Until(deadline)))
	}
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.Env = append(os.Environ(), showVariable+"=1")
	output, err := command.CombinedOutput()
	return string(output), err
}

// buildRunPattern returns the value of -run that selects exactly t.
func buildRunPattern(t *testing.T) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
}
