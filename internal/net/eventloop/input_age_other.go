//go:build !linux

package eventloop

import "time"

// MeasureInputAge returns zero values: only Linux reports when a socket last received data.
func (*Socket) MeasureInputAge() (age time.Duration, isPeerClosed bool) { return 0, false }
