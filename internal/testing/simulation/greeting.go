package simulation

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/transport"
)

// dialWithOptions is dial, as transport.Endpoint.DialWithOptions does it.
func (p *process) dialWithOptions(to *machine, options *transport.DialOptions, done func(*socket)) {
	var acceptor *process
	acknowledgedAt := p.now
	var poll func()
	poll = func() {
		isBlocked := p.isBlocked(p.machine, to) || p.isBlocked(to, p.machine)
		switch {
		case isBlocked && p.now-acknowledgedAt < options.AcknowledgementTimeout:
			p.schedule(retransmissionTimeout, poll)
		case isBlocked || to.current == nil || acceptor != nil && acceptor.dead || acceptor == nil && !options.HandleAccept():
			done(nil)
		case acceptor == nil:
			acceptor = to.current
			p.schedule(p.drawDelay(p.machine, to)+p.drawDelay(to, p.machine), poll)
		case p.now < acceptor.getResumeTime():
			acknowledgedAt = p.now
			p.schedule(min(acceptor.getResumeTime()-p.now, retransmissionTimeout), poll)
		case options.HandleGreeting():
			p.runHandshake(acceptor, options.AcknowledgementTimeout, done)
		default:
			done(nil)
		}
	}
	p.schedule(p.drawDelay(p.machine, to)+p.drawDelay(to, p.machine), poll)
}

// runHandshake is dial after a greeting. A keepalive ends it if the acceptor has died, as during a pause.
func (p *process) runHandshake(acceptor *process, keepaliveInterval time.Duration, done func(*socket)) {
	isDone := false
	finish := func(connected *socket) {
		if isDone {
			connected.Close()
			return
		}
		if isDone = true; connected != nil {
			connected.sendKeepalives(keepaliveInterval, 0)
		}
		done(connected)
	}
	var sendKeepalive func()
	sendKeepalive = func() {
		if acceptor.dead {
			finish(nil)
		} else if !isDone {
			p.schedule(keepaliveInterval, sendKeepalive)
		}
	}
	p.dial(acceptor.machine, dialTimeout, finish)
	p.schedule(keepaliveInterval, sendKeepalive)
}

// sendKeepalives closes the socket after two probes in a row that are blocked, or one that meets a closed peer.
func (k *socket) sendKeepalives(interval time.Duration, lostCount int) {
	local, remote := k.owner, k.peer.owner
	local.schedule(interval, func() {
		isBlocked := local.isBlocked(local.machine, remote.machine) || local.isBlocked(remote.machine, local.machine)
		switch {
		case k.closed:
		case len(k.unsent) > 0 && k.unsent[0].frame == frameHello: // It has been unacknowledged for interval.
			k.Close()
		case isBlocked && lostCount == 0:
			k.sendKeepalives(interval, 1)
		case isBlocked || k.peer.closed:
			k.Close()
		default:
			k.sendKeepalives(interval, 0)
		}
	})
}
