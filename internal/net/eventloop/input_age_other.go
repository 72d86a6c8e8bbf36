//go:build !linux

package eventloop

import "time"

// MeasureInputAge returns zero values: only Linux reports when a socket last received data.
func (*Socket) MeasureInputAge() (age time.Duration, isPeerClosed bool) { return 0, false }

// EstimateInputWait returns 0: only Linux has that time.
func (s *Socket) EstimateInputWait() time.Duration { return 0 }
