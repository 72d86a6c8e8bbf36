package main

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/bench/workload"
)

func TestChainWaitsTwiceForTheFasterFollowerAndSubtractsTheExecution(t *testing.T) {
	const followerDelay, serviceTime = 50 * time.Millisecond, time.Second
	ctx := t.Context()
	listen := func() (net.Listener, []string) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		closeWhenDone(ctx, listener)
		return listener, []string{listener.Addr().String()}
	}
	follower, followerAddresses := listen()
	go serveChainLinks(ctx, follower, func() chainHandler {
		return func(link *chainLink, message chainMessage) {
			time.AfterFunc(followerDelay, func() { link.sendMessage(message, 0) })
		}
	})
	_, silentAddresses := listen()
	leader, leaderAddresses := listen()
	require.NoError(t, startChainGuard(ctx, leader, append(silentAddresses, followerAddresses...)))
	worker, workerAddresses := listen()
	startChainWorker(ctx, worker, serviceTime)
	gateway, gatewayAddresses := listen()
	require.NoError(t, startChainGateway(ctx, gateway, leaderAddresses, workerAddresses, time.Millisecond))

	client, err := newChainClient(ctx, gatewayAddresses, 1, time.Minute)
	require.NoError(t, err)
	schedule, err := workload.NewSchedule(&scenario.Scenario{
		Groups: []scenario.Group{{Name: "assured", Count: 1, FloorRPS: 50, RateRPS: 50, PaddingBytes: 100_000,
			Arrivals: scenario.Arrivals{Process: scenario.ProcessUniform}}},
		Phases: []scenario.Phase{{Duration: time.Second}},
	}, 0, 1, 1)
	require.NoError(t, err)
	require.NoError(t, client.offerLoad(ctx, schedule, time.Now(), []time.Duration{time.Second}))

	require.Len(t, client.samples, 50)
	fastest := time.Hour
	for _, sample := range client.samples {
		fastest = min(fastest, time.Duration(sample.AddedMicroseconds)*time.Microsecond)
	}
	require.GreaterOrEqual(t, fastest, 2*followerDelay)
	require.Less(t, fastest, serviceTime)
}
