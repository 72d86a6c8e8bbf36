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
	maxTTL              = 255
)

// joinListenerGroup returns another listener on the address of main, which must not use Multipath TCP. main was bound
// without SO_REUSEPORT, as that of another gateway would be, so an address that is in use remains an error.
//
// With dropsPackets, the kernel silently drops the listener's packets, except those that arrive with maxTTL.
// A socket filter would have no exception, but recent kernels require a privilege to attach one to a TCP socket.
func joinListenerGroup(main net.Listener, dropsPackets bool) (net.Listener, error) {
	mainRaw, err := main.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	if err := setOption(mainRaw, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1); err != nil {
		return nil, err
	}
	config := net.ListenConfig{Control: func(network, _ string, raw syscall.RawConn) error {
		err := setOption(raw, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		if dropsPackets {
			err = errors.Join(err, setOption(raw, unix.IPPROTO_IP, unix.IP_MINTTL, maxTTL))
		}
		if dropsPackets && network == "tcp6" {
			err = errors.Join(err, setOption(raw, unix.IPPROTO_IPV6, unix.IPV6_MINHOPCOUNT, maxTTL))
		}
		return err
	}}
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", main.Addr().String())
}

// steerSources sends the new connections of the sources in keys to the listener at listenerIndex in the group of main,
// and all others to that at defaultIndex.
func steerSources(main net.Listener, keys []sourceKey, listenerIndex, defaultIndex uint32) error {
	raw, err := main.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	program := buildSteeringProgram(keys, listenerIndex, defaultIndex)
	return controlSocket(raw, func(descriptor int) error {
		return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF,
			&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
}

// measureAcceptQueue returns the count of connections that wait for Accept, and the limit of that count.
func measureAcceptQueue(listener net.Listener) (length, capacity int, err error) {
	raw, err := listener.(syscall.Conn).SyscallConn()
	if err != nil {
		return 0, 0, err
	}
	err = controlSocket(raw, func(descriptor int) error {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			length, capacity = int(info.Unacked), int(info.Sacked) // A listener reuses these fields.
		}
		return err
	})
	return length, capacity, err
}

func controlSocket(raw syscall.RawConn, use func(descriptor int) error) (err error) {
	closedErr := raw.Control(func(descriptor uintptr) { err = use(int(descriptor)) })
	return errors.Join(closedErr, err)
}

func setOption(raw syscall.RawConn, level, option, value int) error {
	return controlSocket(raw, func(descriptor int) error { return unix.SetsockoptInt(descriptor, level, option, value) })
}

// buildSteeringProgram returns classic BPF that computes getSourceKey of a SYN, and
// returns listenerIndex if keys contains the result, and otherwise defaultIndex.
func buildSteeringProgram(keys []sourceKey, listenerIndex, defaultIndex uint32) []unix.SockFilter {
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
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: defaultIndex},
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: listenerIndex},
	)
}
