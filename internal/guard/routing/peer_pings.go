package routing

import "time"

// relayPingPeriod is the count of rounds between two pings on a healthy relay link.
const relayPingPeriod = 10

// PingPeer pings the two links to a peer. It must be called every PingInterval, with consecutive rounds. The Raft
// link's pongs tell all about the peer, so the relay link is pinged rarely while neither has an unanswered ping.
func PingPeer[C Conn](raft, relay *PeerLink[C], now time.Duration, round int) {
	if round%relayPingPeriod == 0 || relay.unansweredCount.Load() > 0 || raft.unansweredCount.Load() > 0 {
		relay.SendPing(now)
	}
	raft.SendPing(now)
}
