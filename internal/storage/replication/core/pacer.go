package core

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// catchUpBytes is what a follower may be sent in one round trip, beyond the bytes proposed meanwhile.
const catchUpBytes = maxAppendBytes

// appendPacer holds back the appends to one follower. The library would send a lagging follower
// maxInflightBytes at once, and repeat a full probe for each heartbeat response. Heartbeats would
// then wait behind that backlog, on the connection and in the leader's own process.
//
// Every proposed byte is a credit, so a follower that has the whole log never waits. Each round trip
// adds catchUpBytes. A lagging follower therefore gains on the leader on any link that is faster
// than the proposals, and adds at most catchUpBytes to that link's queue.
type appendPacer struct {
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
func (n *Node) queueAppend(m *pb.Message) {
	p := n.getPeer(m.GetTo())
	if queue := p.pacer.queue; len(queue) > 0 {
		if getEndIndex(queue[len(queue)-1]) != m.GetIndex() {
			p.pacer.queue = nil // The library has gone back to an earlier index.
		} else if len(m.GetEntries()) == 0 {
			return
		}
	}
	p.pacer.queue = append(p.pacer.queue, m)
	n.sendAppends(p)
}

func (n *Node) sendAppends(p *peer) {
	pacer := &p.pacer
	for len(pacer.queue) > 0 && pacer.excessBytes < catchUpBytes && !n.isResigning {
		m := pacer.queue[0]
		pacer.queue[0] = nil
		if len(pacer.queue) == 1 {
			pacer.queue = pacer.queue[:0]
		} else {
			pacer.queue = pacer.queue[1:]
		}
		if len(m.GetEntries()) > 0 && (pacer.roundTripIndex == 0 || getEndIndex(m) < pacer.roundTripIndex) {
			pacer.roundTripIndex, pacer.roundTripStart = getEndIndex(m), n.now
		}
		pacer.excessBytes += countBytes(m.GetEntries())
		n.sendRaftMessage(m)
	}
}

// creditProposal lets each follower receive byteCount more bytes. A follower cannot save credit
// beyond one proposal.
func (n *Node) creditProposal(byteCount int) {
	for _, p := range n.peers {
		p.pacer.excessBytes = max(p.pacer.excessBytes, 0) - byteCount
		n.sendAppends(p)
	}
}

// creditResponse starts the next round trip if m ends this one, or if the response that would is overdue.
func (n *Node) creditResponse(p *peer, m *message) {
	isAcknowledged := pb.MessageType(m.raftType) == pb.MsgAppResp && !m.reject && m.index >= p.pacer.roundTripIndex
	if isAcknowledged || n.now-p.pacer.roundTripStart > n.config.MaxSilence/2 {
		p.pacer.excessBytes = 0
		p.pacer.roundTripIndex = 0
		p.pacer.roundTripStart = n.now
		n.sendAppends(p)
	}
}
