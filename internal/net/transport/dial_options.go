package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"
)

// A dialer may send greeting before TLS, and the acceptor then returns it. That round trip shows whether the
// acceptor's process has time to spare, for about a tenth of the CPU time of a handshake.
// It is as long as the header of a TLS record, so a release without greetings closes the connection at once.
const greeting = "\x00ping"

// ErrDialCancelled is the error of a dial that a function of its DialOptions has ended.
var ErrDialCancelled = errors.New("the guard is busy, or no longer needed")

// DialOptions make a dial cost little until the caller knows that it needs the connection.
type DialOptions struct {
	// AcknowledgementTimeout ends the dial or the connection once the peer's kernel has left any output unacknowledged
	// for that long. It is also the interval of keepalives. A peer that is only busy or paused does not cause that.
	AcknowledgementTimeout time.Duration
	// HandleAccept is called when TCP has connected, and HandleGreeting when the peer's process has responded.
	// Each reports whether the dial continues.
	HandleAccept, HandleGreeting func() (shouldContinue bool)
}

func (o *DialOptions) connect(ctx context.Context, address string) (net.Conn, error) {
	interval := o.AcknowledgementTimeout
	dialer := net.Dialer{
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: interval, Interval: interval, Count: 1},
		Control: func(_, _ string, raw syscall.RawConn) error {
			// Without the option, the caller's own timeouts still end the connection.
			return raw.Control(func(descriptor uintptr) { _ = setAcknowledgementTimeout(int(descriptor), interval) })
		},
	}
	raw, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	if !o.HandleAccept() {
		err = ErrDialCancelled
	} else if err = exchangeGreetings(raw); err == nil && !o.HandleGreeting() {
		err = ErrDialCancelled
	}
	if err != nil {
		_ = raw.Close()
		return nil, err
	}
	return raw, nil
}

func exchangeGreetings(raw net.Conn) error {
	_, err := io.WriteString(raw, greeting)
	if err == nil {
		err = readGreeting(raw)
	}
	if err != nil {
		return fmt.Errorf("%s returned no greeting (an upgrade from a release before 0.4.0 needs a full stop): %w",
			raw.RemoteAddr(), err)
	}
	return nil
}

func readGreeting(raw net.Conn) error {
	var received [len(greeting)]byte
	_, err := io.ReadFull(raw, received[:])
	if err == nil && string(received[:]) != greeting {
		return fmt.Errorf("invalid greeting %q, expected %q", received, greeting)
	}
	return err
}

// returnGreeting answers an accepted connection's greeting, if it begins with one. It returns ErrDialCancelled if the
// dialer then closes the connection.
func returnGreeting(ctx context.Context, raw net.Conn) error {
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	if first, err := peekByte(raw); err != nil || first != greeting[0] {
		return err
	}
	if err := readGreeting(raw); err != nil {
		return err
	}
	_, err := io.WriteString(raw, greeting)
	if err == nil {
		_, err = peekByte(raw)
	}
	if err != nil {
		return ErrDialCancelled
	}
	return nil
}

func peekByte(conn net.Conn) (byte, error) {
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return 0, err
	}
	var first [1]byte
	var count int
	var peekErr error
	err = raw.Read(func(descriptor uintptr) (isDone bool) {
		count, _, peekErr = syscall.Recvfrom(int(descriptor), first[:], syscall.MSG_PEEK)
		return peekErr != syscall.EAGAIN && peekErr != syscall.EINTR
	})
	if err = errors.Join(err, peekErr); err == nil && count == 0 {
		err = io.EOF
	}
	return first[0], err
}
