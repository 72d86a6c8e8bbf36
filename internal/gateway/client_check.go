package gateway

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/gateway/httpserver"
	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
)

// A busy or paused gateway reads a disconnect late, so it asks the kernel before it writes what would settle a bill.

// clientCheck is the result of an exchange's latest confirmClient.
type clientCheck struct {
	isUnconfirmed bool
	// isListed says that the exchange is in unwrittenList.unconfirmed.
	isListed bool
}

// unsentID is the 202 of a request without an Idempotency-Key. Its job waits, since no client could fetch its result.
type unsentID struct {
	exchange *exchange
	tracker  *httpserver.WriteTracker // nil until the 202 is buffered
}

func (x *exchange) confirmClient() bool {
	// Over HTTP/1.1, false is final.
	x.isUnconfirmed = x.conn == nil || x.isUnconfirmed && !x.isMultiplexed || !x.conn.ConfirmClient()
	return !x.isUnconfirmed
}

// ConfirmClient implements lifecycle.Output.
func (g *gateway) ConfirmClient(request *lifecycle.Request) bool {
	x := request.Attachment.(*exchange)
	if x.conn != nil && !x.isMultiplexed && x.Delivery.HasOutput && x.Delivery.StreamedBytes == 0 {
		return true // The write of a whole response makes this check, later and without the mutex.
	} else if x.confirmClient() {
		return true
	}
	if x.isMultiplexed && !x.isListed { // Its connection's unread input is usually that of other streams.
		x.isListed, g.unwritten.unconfirmed = true, append(g.unwritten.unconfirmed, x)
	}
	return false
}

// MayResetBeDelayed implements lifecycle.Output.
func (*gateway) MayResetBeDelayed(request *lifecycle.Request) bool {
	x := request.Attachment.(*exchange)
	return x.conn != nil && x.conn.MayResetBeDelayed()
}

// sendGeneratedID answers an admitted asynchronous request that has no Idempotency-Key.
func (g *gateway) sendGeneratedID(x *exchange) {
	x.DeferDispatch()
	unsent := unsentID{exchange: x}
	g.writeGeneratedID(&unsent)
	g.unwritten.ids = append(g.unwritten.ids, unsent)
}

func (g *gateway) writeGeneratedID(unsent *unsentID) {
	if x := unsent.exchange; !x.isMultiplexed || x.confirmClient() {
		unsent.tracker = x.conn.TrackWrite()
		g.writeAccepted(x)
	}
}

// repeatConfirmations continues the HTTP/2 exchanges whose connections had unread input. The caller holds the mutex.
func (g *gateway) repeatConfirmations(now time.Duration) {
	list := &g.unwritten
	for index := range list.ids {
		if unsent := &list.ids[index]; unsent.tracker == nil && unsent.exchange.conn != nil {
			g.writeGeneratedID(unsent)
		}
	}
	unconfirmed := list.unconfirmed
	list.unconfirmed = nil
	for _, x := range unconfirmed {
		x.isListed = false
		g.machine.RepeatConfirmation(now, &x.Request)
	}
}

// startAcceptedJobs dispatches or cancels the jobs whose 202 is written or has failed. The caller holds the mutex.
func (g *gateway) startAcceptedJobs(now time.Duration) {
	g.unwritten.ids = slices.DeleteFunc(g.unwritten.ids, func(unsent unsentID) bool {
		if unsent.tracker == nil {
			return unsent.exchange.conn == nil
		}
		switch request := &unsent.exchange.Request; unsent.tracker.GetState() {
		case httpserver.WritePending:
			return false
		case httpserver.WriteComplete:
			g.machine.ResumeDispatch(now, request)
		default:
			g.machine.Abandon(now, request)
		}
		g.loop.RequestRound()
		return true
	})
}
