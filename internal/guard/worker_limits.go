package guard

import (
	"errors"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// errUncheckedWorker means that a heartbeat must be dropped, because the catalog may lack its registration.
var errUncheckedWorker = errors.New("the catalog is too old to check the worker against its certificate")

// workerLimits holds the workers of one connection to its certificate. They may have registered with another one.
type workerLimits struct {
	pki.Limits
	// isPermitted has the registered workers that were checked. A registration never changes its name or model.
	isPermitted map[protocol.Incarnation]bool
}

// checkFrame refuses the heartbeats of a worker that the certificate does not permit, so that its lease ends.
func (l *workerLimits) checkFrame(
	frame protocol.Frame,
	payload []byte,
	getCatalog func() (*catalog.Catalog, bool),
) error {
	if frame != protocol.FrameHeartbeats || l.IsEmpty() {
		return nil
	}
	var heartbeats protocol.Heartbeats
	if err := codec.Decode(payload, &heartbeats); err != nil {
		return err
	}
	unchecked := map[protocol.Incarnation]bool{}
	for _, heartbeat := range heartbeats.Workers {
		if !l.isPermitted[heartbeat.Incarnation] {
			unchecked[heartbeat.Incarnation] = true
		}
		if !heartbeat.Register {
			continue
		}
		if err := l.CheckWorker(heartbeat.Registration.Name, heartbeat.Registration.Model); err != nil {
			return err
		}
	}
	if len(unchecked) == 0 {
		return nil
	}
	current, isFresh := getCatalog()
	for worker := range current.Workers.All() {
		if !unchecked[worker.Incarnation] || worker.Liveness == catalog.Lost {
			continue
		} else if err := l.CheckWorker(worker.Name, worker.Model); err != nil {
			return err
		}
		l.isPermitted[worker.Incarnation] = true
		delete(unchecked, worker.Incarnation)
	}
	if len(unchecked) > 0 && !isFresh {
		return errUncheckedWorker
	}
	return nil
}
