package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func (f *fixture) sendIdleCounts(gateway protocol.Incarnation) {
	f.step(
		nil,
		&shard.Request{ShardRequest: protocol.ShardRequest{SessionHeader: protocol.NewIdleCountsHeader(0, gateway)}},
	)
}

func TestBarrierWakesTheGatewayOfAnExpiredSession(t *testing.T) {
	f, ticket := newCompletedFixture(t, false)
	f.registerGateway(1, 0)
	f.run(2 * protocol.SessionTimeout)
	f.sendIdleCounts(1)
	require.Empty(t, f.wokenGateways, "no credit is pending")

	f.reportReadFailure(ticket, protocol.ReadAbsent)
	f.run(shard.IdleTickInterval)
	require.Equal(t, []protocol.Incarnation{1}, f.wokenGateways)
	require.False(t, f.reportAbsence(ticket).IsCredited)
	delete(f.sessions, 1)
	require.True(t, f.reportAbsence(ticket, 1).IsCredited)
}

func TestNewLeaderAnswersIdleCountsUntilTheirGatewayHasEchoed(t *testing.T) {
	f, ticket := newCompletedFixture(t, false)
	f.registerGateway(1, 0)
	f.elect()
	f.reportReadFailure(ticket, protocol.ReadAbsent)
	f.sendIdleCounts(1)
	f.sendIdleCounts(1) // The first answer may be lost.
	require.Equal(t, []protocol.Incarnation{1, 1}, f.wokenGateways)

	f.echoBarrier(1)
	f.runWithGateway(2, 2*protocol.SessionTimeout)
	f.sendIdleCounts(1)
	require.Len(t, f.wokenGateways, 2)
	require.True(t, f.reportAbsence(ticket).IsCredited)
}
