package cli

import (
	"fmt"
	"os"
	"syscall"
)

// restartProcess replaces the process with a new one that has the same arguments and process ID, so that no
// state of an earlier epoch remains and no supervisor is needed. It returns only an error.
func restartProcess() error {
	executable, err := os.Executable()
	if err == nil {
		err = syscall.Exec(executable, os.Args, os.Environ())
	}
	return fmt.Errorf("restarting for a new epoch: %w", err)
}
