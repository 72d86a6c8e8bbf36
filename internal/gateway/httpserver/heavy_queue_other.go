//go:build !linux

package httpserver

import (
	"errors"
	"net"
)

// A heavyQueue needs Linux's SO_ATTACH_REUSEPORT_CBPF.

func joinListenerGroup(net.Listener, bool) (net.Listener, error) { return nil, errors.ErrUnsupported }

func steerSources(net.Listener, []sourceKey, uint32, uint32) error { return errors.ErrUnsupported }

func measureAcceptQueue(net.Listener) (length, capacity int, err error) {
	return 0, 0, errors.ErrUnsupported
}
