//go:build !linux || portable_poller

package eventloop

import "net"

// AdoptListener returns original, whose connections Adopt moves to the loop one at a time.
func (l *Loop) AdoptListener(original net.Listener) (net.Listener, error) { return original, nil }
