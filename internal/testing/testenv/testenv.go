// Package testenv locates the external programs and files that some tests need. A test is skipped
// without them, unless the environment variable CI is set: then it fails.
package testenv

import (
	"os"
	"os/exec"
	"testing"
)

// SkipOnError ends the test if err is not nil. installHint says how to provide what is missing.
func SkipOnError(t testing.TB, err error, installHint string) {
	t.Helper()
	if err != nil && os.Getenv("CI") != "" {
		t.Fatalf("%v: %s", err, installHint)
	} else if err != nil {
		t.Skipf("%v: %s", err, installHint)
	}
}

// RequireProgram returns the path of the named program on PATH.
func RequireProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	SkipOnError(t, err, "install "+name)
	return path
}

// RequireNodeModules returns the path of node, provided that the packages of directory are installed.
func RequireNodeModules(t testing.TB, directory string) string {
	t.Helper()
	_, err := os.Stat(directory + "/node_modules")
	SkipOnError(t, err, "run 'npm ci' in "+directory)
	return RequireProgram(t, "node")
}
