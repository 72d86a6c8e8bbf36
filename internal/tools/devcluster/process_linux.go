package devcluster

import "syscall"

// getProcessAttributes gives a node its own process group, so that Ctrl-C reaches only the parent,
// which stops the nodes in order. The kernel kills the node if the parent is killed.
func getProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
