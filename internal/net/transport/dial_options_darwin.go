package transport

import (
	"errors"
	"math"
	"time"

	"golang.org/x/sys/unix"
)

func setAcknowledgementTimeout(descriptor int, timeout time.Duration) error {
	seconds := int(math.Ceil(timeout.Seconds()))
	return errors.Join(
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTIONTIMEOUT, seconds),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, seconds),
	)
}
