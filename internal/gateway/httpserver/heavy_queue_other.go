//go:build !linux

package httpserver

import (
	"errors"
	"net"
)

// openHeavyQueue needs Linux's SO_ATTACH_REUSEPORT_CBPF.
func openHeavyQueue(net.Listener) (heavy net.Listener, steerSources func([]sourceKey) error, err error) {
	return nil, nil, errors.ErrUnsupported
}
