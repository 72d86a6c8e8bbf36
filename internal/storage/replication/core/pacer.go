package core

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// catchUpBytes is what a follower may be sent in one round trip, beyond the bytes proposed meanwhile.
const catchUpBytes = maxAppendBytes

// pacer delays the appends to each follower. The library would send a lagging follower
// maxInflightBytes at once, and repeat a full probe for each heartbeat response. Heartbeats would
// then wait behind that backlog, on the connection and in the leader's own process.
//
// Every proposed byte is a credit, so a follower that has the whole log never waits. Each round trip
// adds catchUpBytes. A lagging follower therefore gains on the leader on any link that is faster
// than the proposals, and adds at most catchUpBytes to that link's queue.
type pacer struct {
	*replica
	sender *sender
	quorum *quorumMonitor
}

// appendWindow is the pacer's state for one follower.
type appendWindow struct {
	queue []*pb.Message // consecutive appends
	// excessBytes is the bytes sent in this round trip, less those proposed.
	excessBytes int
	// The round trip ends when the follower acknowledges roundTripIndex. It is zero until an entry is sent.
	roundTripIndex uint64
	roundTripStart time.Duration
}

func getEndIndex(m *pb.Message) uint64 { return m.GetIndex() + uint64(len(m.GetEntries())) }

func countBytes(entries []*pb.Entry) (byteCount int) {
	for _, entry := range entries {
		byteCount += len(entry.GetData())
	}
	return byteCount
}

// queueAppend sends m as soon as the follower has credit.
func (pc *pacer) queueAppend(m *pb.Message) {
	p := pc.getPeer(m.GetTo())
	if queue := p.window.queue; len(queue) > 0 {
		if getEndIndex(queue[len(queue)-1]) != m.GetIndex() {
			p.window.queue = nil // The library has gone back to an earlier index.
		} else if len(m.GetEntries()) == 0 {
			return
		}
	}
	p.window.queue = append(p.window.queue, m)
	pc.sendAppends(p)
}

func (pc *pacer) sendAppends(p *peer) {
	window := &p.window
	for len(window.queue) > 0 && window.excessBytes < catchUpBytes && !pc.quorum.isResigning {
		m := window.queue[0]
		window.queue[0] = nil
		if len(window.queue) == 1 {
			window.queue = window.queue[:0]
		} else {
			window.queue = window.queue[1:]
		}
		if len(m.GetEntries()) > 0 && (window.roundTripIndex == 0 || getEndIndex(m) < window.roundTripIndex) {
			window.roundTripIndex, window.roundTripStart = getEndIndex(m), pc.now
		}
		window.excessBytes += countBytes(m.GetEntries())
		pc.sender.sendRaftMessage(m)
	}
}

// creditProposal lets each follower receive byteCount more bytes. A follower cannot save credit
// beyond one proposal.
func (pc *pacer) creditProposal(byteCount int) {
	for _, p := range pc.peers {
		p.window.excessBytes = max(p.window.excessBytes, 0) - byteCount
		pc.sendAppends(p)
	}
}

// creditResponse starts the next round trip if m ends this one, or if the response that would is overdue.
func (pc *pacer) creditResponse(p *peer, m *message) {
	isAcknowledged := pb.MessageType(m.raftType) == pb.MsgAppResp && !m.reject && m.index >= p.window.roundTripIndex
	if isAcknowledged || pc.now-p.window.roundTripStart > pc.config.MaxSilence/2 {
		p.window.excessBytes = 0
		p.window.roundTripIndex = 0
		p.window.roundTripStart = pc.now
		pc.sendAppends(p)
	}
}
