package knownbug

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

const fixtureVariable = "KNOWNBUG_FIXTURE"

// TestMain lets TestVerdicts run the fixtures as the only test of a process.
func TestMain(m *testing.M) {
	if name := os.Getenv(fixtureVariable); name != "" {
		testing.Main(
			func(_, _ string) (bool, error) { return true, nil },
			[]testing.InternalTest{{Name: "TestFixture", F: fixtures[name]}}, nil, nil,
		)
	}
	os.Exit(m.Run())
}

func failWithReason(t *testing.T) { t.Fatal("the stated reason") }

var fixtures = map[string]func(*testing.T){
	"expected":     func(t *testing.T) { ExpectFailure(t, "stated reason", failWithReason) },
	"other reason": func(t *testing.T) { ExpectFailure(t, "another reason", failWithReason) },
	"fixed":        func(t *testing.T) { ExpectFailure(t, "stated reason", func(*testing.T) {}) },
	"skipped":      func(t *testing.T) { ExpectFailure(t, "stated reason", func(t *testing.T) { t.SkipNow() }) },
	"intermittent": func(t *testing.T) { ExpectIntermittentFailure(t, "in 1 of 3 runs", failWithReason) },
}

func TestVerdicts(t *testing.T) {
	for _, testCase := range []struct {
		fixture, show, expectedOutput string
		isFailure                     bool
	}{
		{"expected", "", "--- PASS: TestFixture", false},
		{"expected", "1", "the stated reason", true},
		{"other reason", "", `without the expected reason "another reason"`, true},
		{"fixed", "", "remove its mark", true},
		{"skipped", "", "--- SKIP: TestFixture", false},
		{"intermittent", "", showVariable + "=1 go test -run '^TestFixture$'", false},
		{"intermittent", "1", "the stated reason", true},
	} {
		command := exec.Command(os.Args[0], "-test.v")
		command.Env = append(os.Environ(), fixtureVariable+"="+testCase.fixture, showVariable+"="+testCase.show)
		output, err := command.CombinedOutput()
		require.Equal(t, testCase.isFailure, err != nil, "%+v: %s", testCase, output)
		require.Contains(t, string(output), testCase.expectedOutput)
	}
}
