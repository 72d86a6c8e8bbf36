package guard

import (
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// checkWorkerLimits refuses the registrations that a worker's certificate does not permit. Every other message of a
// worker names a random incarnation, which only the process that registered it knows.
func checkWorkerLimits(limits pki.Limits, frame protocol.Frame, payload []byte) error {
	if frame != protocol.FrameHeartbeats || limits.IsEmpty() {
		return nil
	}
	var heartbeats protocol.Heartbeats
	if err := codec.Decode(payload, &heartbeats); err != nil {
		return err
	}
	for _, heartbeat := range heartbeats.Workers {
		if !heartbeat.Register {
			continue
		}
		if err := limits.CheckWorker(heartbeat.Registration.Name, heartbeat.Registration.Model); err != nil {
			return err
		}
	}
	return nil
}
