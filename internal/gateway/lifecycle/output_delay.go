package lifecycle

import "time"

// MaxOutputDelay is the GetOutputDelay above which the gateway has no capacity for another best-effort stream.
const MaxOutputDelay = 20 * time.Millisecond

// GetTime returns the time of the latest input, which costs less than a reading of the clock.
func (m *Machine) GetTime() time.Duration { return m.now }

// SetOutputDelay takes the time for which the oldest output of any stream has waited for this process to write it.
func (m *Machine) SetOutputDelay(delay time.Duration) { m.outputDelay = delay }

// GetOutputDelay returns the last argument of SetOutputDelay.
func (m *Machine) GetOutputDelay() time.Duration { return m.outputDelay }
