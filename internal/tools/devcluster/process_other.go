//go:build !linux

package devcluster

import "syscall"

// getProcessAttributes gives a node its own process group, so that Ctrl-C reaches only the parent,
// which stops the nodes in order.
func getProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}
