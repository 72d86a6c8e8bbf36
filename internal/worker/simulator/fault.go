package simulator

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const maxSlowdown = 10000

// Fault is an injected fault. The zero value is a healthy worker.
type Fault struct {
	// Hang stops all progress, cancellations included, while heartbeats continue.
	Hang bool
	// Slowdown, if above 1, multiplies the duration of the jobs, or with batching the steps, that start.
	Slowdown float64
}

// ParseFault parses "none", "hang" or "slow=FACTOR".
func ParseFault(text string) (Fault, error) {
	if text == "none" || text == "hang" {
		return Fault{Hang: text == "hang"}, nil
	}
	if value, found := strings.CutPrefix(text, "slow="); found {
		if factor, err := strconv.ParseFloat(value, 64); err == nil && factor >= 1 && factor <= maxSlowdown {
			return Fault{Slowdown: factor}, nil
		}
	}
	return Fault{}, fmt.Errorf(
		"invalid fault %q: expected none, hang, or slow=FACTOR with FACTOR from 1 to %d",
		text,
		maxSlowdown,
	)
}

// SetFault replaces the fault of the named worker, or of all workers if name is empty.
func (s *Simulator) SetFault(now protocol.Time, name string, fault Fault) error {
	found := false
	for _, d := range s.devices {
		if name != "" && name != d.worker.Name {
			continue
		}
		if !d.fault.Hang {
			d.hungAt = now
		}
		found, d.fault = true, fault
		if !fault.Hang {
			for _, e := range d.suspended {
				s.timers.Schedule(&e.timer, now)
			}
			d.suspended = nil
			if d.batchServer != nil {
				d.batchServer.resumeSteps(now)
			}
		}
	}
	if !found {
		return fmt.Errorf("this process hosts no worker named %q", name)
	}
	return nil
}

// CheckProgress detects hangs and recoveries; call it several times in each
// StallTimeout. A worker is hung when its jobs have made no progress for
// StallTimeout and it fails a probe, which here is a read of its fault.
func (s *Simulator) CheckProgress(now protocol.Time) {
	for _, d := range s.devices {
		if !d.fault.Hang {
			s.host.SetAvailable(now, d.worker, true)
		} else if d.running > 0 && now.Sub(d.lastProgress) >= s.config.StallTimeout {
			s.host.SetAvailable(now, d.worker, false)
			s.host.AbortJobs(now, d.worker, protocol.CodeWorkerError)
		}
	}
}
