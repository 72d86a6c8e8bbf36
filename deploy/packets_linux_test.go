package deploy_test

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// dropPackets makes the kernel discard every packet for conn, so that it acknowledges none.
func dropPackets(conn *net.TCPConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	controlError := raw.Control(func(descriptor uintptr) {
		err = errors.Join(unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_KEEPALIVE, 0),
			unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program))
	})
	return errors.Join(err, controlError)
}
