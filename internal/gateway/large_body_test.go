package gateway

import (
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/eventloop"
)

const testBodyBytes = 100_000

// scheduleContractBody returns an exchange of owner, whose large body has been scheduled and charged.
func scheduleContractBody(t *testing.T, g *gateway, owner *account) *exchange {
	x := &exchange{conn: new(largeBodyExchange), view: g.view.Load(), charge: charge{gateway: g, account: owner}}
	x.inFloor, x.Attempt.Tenant, x.Attempt.Model = true, 1, 1
	x.Body = []byte(strings.Repeat("a", testBodyBytes))
	require.False(t, x.ScheduleBody(testBodyBytes).IsThrottled)
	require.True(t, x.Reserve(testBodyBytes))
	return x
}

func TestFlexBodiesLeaveTheInFloorLaneAndLoseTheImmediateRead(t *testing.T) {
	g := startTestGateway(t, 2<<30)
	owner := g.addContracts(1, 1000)[0]
	for index := range maxUncoveredScore {
		x := scheduleContractBody(t, g, owner)
		x.Attempt.Size.IsFlex = true
		require.Nil(t, x.classifyLargeBody(true))
		require.Equal(t, index >= maxUncoveredScore/2, x.large.Task != nil, "body %d", index)
		require.Equal(t, x.large.Task != nil, x.conn.(*largeBodyExchange).excessBytes == testBodyBytes, "body %d", index)
	}
	require.Zero(t, owner.inFloorBytes.Load())

	for index := range maxUncoveredScore {
		x := scheduleContractBody(t, g, owner)
		require.Nil(t, x.classifyLargeBody(true))
		require.Equal(t, index <= maxUncoveredScore/2, x.large.Task != nil, "body %d", index)
		require.Zero(t, x.conn.(*largeBodyExchange).excessBytes)
		require.True(t, x.inFloor)
	}
}

func TestWaitForATurnCountsTowardsTheRequestsTime(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // There is then one turn at a time.
	const turnTime = 50 * time.Millisecond
	g := startTestGateway(t, 2<<30)
	owner := g.addContracts(1, 1)[0]
	owner.largeBodies.uncoveredScore = maxUncoveredScore
	x := scheduleContractBody(t, g, owner)

	running := g.loop.NewTask(eventloop.PriorityUpload, nil)
	running.BeginTurn()
	require.False(t, x.large.Task.BeginTurnWithin(turnTime))
	running.EndTurn()
	require.True(t, x.large.Task.BeginTurnWithin(time.Minute))
	require.True(t, x.beginParsing(x.Body))
	x.endTurn()
	require.LessOrEqual(t, x.adjustArrival(time.Hour), time.Hour-turnTime)

	x.headArrival = time.Hour - turnTime/2
	require.Equal(t, x.headArrival, x.adjustArrival(time.Hour), "no request arrives before its head")
}

func TestUncertainBodyPassesTheHandshakesOfManyAddresses(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // There is then one turn at a time.
	g := startTestGateway(t, 2<<30)
	owner := g.addContracts(1, 1)[0]
	owner.largeBodies.uncoveredScore = maxUncoveredScore
	var handshakes, started sync.WaitGroup
	var turnCount atomic.Int64
	const addressCount = 200
	running := g.loop.NewTask(eventloop.PriorityNormal, nil)
	running.BeginTurn()
	started.Add(addressCount)
	for address := range addressCount {
		handshakes.Go(func() {
			task := g.loop.NewTask(eventloop.PriorityNormal, address)
			started.Done()
			task.BeginTurn()
			turnCount.Add(1)
			time.Sleep(time.Millisecond)
			task.EndTurn()
		})
	}
	started.Wait()
	x := scheduleContractBody(t, g, owner)
	running.EndTurn()
	x.large.Task.BeginTurn()
	earlierCount := turnCount.Load()
	x.endTurn()
	handshakes.Wait()
	require.Less(t, earlierCount, int64(addressCount*3/4))
}
