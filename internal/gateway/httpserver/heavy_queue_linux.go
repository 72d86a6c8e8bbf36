package httpserver

import (
	"context"
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// networkHeaderOffset is SKF_NET_OFF of linux/filter.h: a load from it reads the IP header.
	networkHeaderOffset = 1<<32 - 0x100000
	// deferAcceptSeconds is how long the kernel keeps a heavy source's connection until its first byte. After the
	// queue has overflowed, clients retransmit that byte only seconds later, and would hold a connection meanwhile.
	// If a keepalive probe arrives in that time, Linux drops the data after it until the time ends.
	// Go's first probe is at 15 s.
	deferAcceptSeconds = 7
)

// openHeavyQueue returns a second listener on the address of listener, which must not use Multipath TCP, and a
// function that sets the sources whose new connections go to it. listener was bound without SO_REUSEPORT,
// as that of another gateway would be, so an address that is in use remains an error.
func openHeavyQueue(listener net.Listener) (heavy net.Listener, steerSources func([]sourceKey) error, err error) {
	raw, err := listener.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, nil, err
	}
	steerSources = func(keys []sourceKey) error {
		program := buildSteeringProgram(keys)
		return controlSocket(raw, func(descriptor int) error {
			return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF,
				&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
		})
	}
	if err := setOption(raw, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1); err != nil {
		return nil, nil, err
	}
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return errors.Join(
			setOption(raw, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
			setOption(raw, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, deferAcceptSeconds),
		)
	}}
	config.SetMultipathTCP(false)
	if heavy, err = config.Listen(context.Background(), "tcp", listener.Addr().String()); err != nil {
		return nil, nil, err
	}
	if err := steerSources(nil); err != nil {
		return nil, nil, errors.Join(err, heavy.Close())
	}
	return heavy, steerSources, nil
}

func controlSocket(raw syscall.RawConn, use func(descriptor int) error) (err error) {
	closedErr := raw.Control(func(descriptor uintptr) { err = use(int(descriptor)) })
	return errors.Join(closedErr, err)
}

func setOption(raw syscall.RawConn, level, option, value int) error {
	return controlSocket(raw, func(descriptor int) error { return unix.SetsockoptInt(descriptor, level, option, value) })
}

// buildSteeringProgram returns classic BPF that computes getSourceKey of a SYN, and
// returns the index of a listener: 1 if keys contains the result, and otherwise 0.
func buildSteeringProgram(keys []sourceKey) []unix.SockFilter {
	const loadWord, jumpIfEqual = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: networkHeaderOffset},
		{Code: unix.BPF_ALU | unix.BPF_RSH | unix.BPF_K, K: 4}, // the IP version
		{Code: jumpIfEqual, K: 4, Jf: 2},
		{Code: loadWord, K: networkHeaderOffset + 12}, // the IPv4 source
		{Code: unix.BPF_JMP | unix.BPF_JA, K: 4},
		{Code: loadWord, K: networkHeaderOffset + 8}, // the IPv6 source
		{Code: unix.BPF_MISC | unix.BPF_TAX},
		{Code: loadWord, K: networkHeaderOffset + 12},
		{Code: unix.BPF_ALU | unix.BPF_XOR | unix.BPF_X},
	}
	for index, key := range keys {
		program = append(program, unix.SockFilter{Code: jumpIfEqual, K: uint32(key), Jt: uint8(len(keys) - index)})
	}
	return append(
		program,
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 1},
	)
}
