package lifecycle

import "time"

// TCP doubles its retransmission timeout during a partition, so a link or a dial would resume up to a second after the
// partition has healed. A new TCP connection tests the route meanwhile, and the link is replaced once that succeeds.
const (
	// RouteTestInterval is the time between the tests of one link's route, and the timeout of each.
	RouteTestInterval = 100 * time.Millisecond
	// routeTestsPerTick bounds the packets to failed workers. Each healed route adds routeTestsPerSuccess to the next
	// tick, because the others have probably healed too.
	routeTestsPerTick, routeTestsPerSuccess = 8, 4
)

func (p *linkPool) testRoute(link *Link) {
	if p.uptime-link.silentSince < RouteTestInterval || link.connected && !link.suspected || link.closed ||
		p.now < link.nextRouteTestAt || p.routeTestCredit == 0 {
		return
	}
	p.routeTestCredit--
	link.nextRouteTestAt = p.now + RouteTestInterval
	p.output.TestWorkerRoute(link)
}

// HandleHealedRoute takes the success of Output.TestWorkerRoute.
func (w *WorkerClient) HandleHealedRoute(now time.Duration, link *Link) {
	w.setTime(now)
	if !link.closed && (link.suspected || !link.connected) {
		w.links.healedRouteCount++
		w.links.redial(link)
	}
}
