//go:build !linux

package deploy_test

import (
	"errors"
	"net"
)

func dropPackets(*net.TCPConn) error { return errors.ErrUnsupported }
