package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

type discardingConn struct{}

func (discardingConn) Enqueue(protocol.Frame, codec.Codable) {}
func (discardingConn) Send(protocol.Frame, codec.Codable)    {}
func (discardingConn) Flush()                                {}
func (discardingConn) Close()                                {}

// onePeerProcess has one peer, which it reaches through link.
type onePeerProcess struct {
	ServerProcess
	link PeerLink[discardingConn]
}

func (*onePeerProcess) ListPeers() []protocol.MemberID               { return []protocol.MemberID{2} }
func (p *onePeerProcess) GetLinkStatus(protocol.MemberID) LinkStatus { return p.link.GetStatus() }

// A guard that cannot send still receives its peers' announcements, which are pongs without Sent.
func TestOnlyAnsweredPingsShowAStalledControlGroup(t *testing.T) {
	for _, isAnswered := range []bool{true, false} {
		process := new(onePeerProcess)
		server := NewServer[discardingConn](1, process)
		process.link.HandleConnect(time.Second, discardingConn{})
		for range silentPingCount {
			process.link.SendPing(time.Second)
			var pong protocol.Pong
			if isAnswered {
				pong.Sent = time.Second
			}
			process.link.HandlePong(&pong)
		}
		require.Equal(t, isAnswered, server.isControlStalled(protocol.Time(0).Add(time.Minute)))
	}
}

func TestStallIsReportedToAllButTheProbesUntilOneIsAnsweredElsewhere(t *testing.T) {
	var reporter stallReporter
	listAdvice := func() (advice []bool) {
		for process := range protocol.Incarnation(maxProbeCount + 1) {
			advice = append(advice, reporter.handlePing(process, &protocol.Ping{}, false))
		}
		return advice
	}
	for range 2 {
		reporter.setStatus(false, true)
		require.NotContains(t, listAdvice(), false)
		reporter.setStatus(false, false)
		require.NotContains(t, listAdvice(), true)
		reporter.setStatus(true, false)
		require.Equal(t, []bool{false, false, false, true}, listAdvice())
		require.Equal(t, []bool{false, false, false, true}, listAdvice())
		reporter.handlePing(0, &protocol.Ping{IsAnsweredElsewhere: true}, false)
		reporter.setStatus(true, false)
		require.NotContains(t, listAdvice(), true)
	}
}

func TestLeaderCountsAsAnsweringBrieflyAfterAnAnswerOrAnElection(t *testing.T) {
	var queue heartbeatQueue
	require.False(t, queue.isLeaderAnswering(time.Second, 1, true))
	queue.addHeartbeats(&protocol.Heartbeats{}, 1)
	queue.takeAnsweredSummary(queue.takeSummaries(time.Second, 1)[0].Sequence, 1)
	require.True(t, queue.isLeaderAnswering(2*time.Second, 1, true))
	require.False(t, queue.isLeaderAnswering(2*time.Second+maxAnswerGap, 1, false))
	require.True(t, queue.isLeaderAnswering(3*time.Second, 1, true))
	require.False(t, queue.isLeaderAnswering(3*time.Second+maxAnswerGap, 1, true))
}

func TestElectionExtendsAnIdleGuardsLastAnswerOnlyOnce(t *testing.T) {
	var queue heartbeatQueue
	queue.addHeartbeats(&protocol.Heartbeats{}, 1)
	queue.takeSummaries(0, 1) // This one is lost.
	queue.addHeartbeats(&protocol.Heartbeats{}, 1)
	queue.takeAnsweredSummary(queue.takeSummaries(0, 1)[0].Sequence, 1)
	electedAt := protocol.Time(1).Add(time.Second)
	queue.isLeaderAnswering(time.Second, electedAt, false)
	queue.isLeaderAnswering(time.Second, electedAt, true)
	require.False(t, queue.isLastAnswerOld(electedAt))
	require.True(t, queue.isLastAnswerOld(electedAt.Add(maxAnswerGap)))
}
