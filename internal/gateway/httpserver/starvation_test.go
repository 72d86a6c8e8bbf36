package httpserver

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/eventloop"
)

func TestOnlyAHeavySourceWithoutReservedConnectionsIsBackground(t *testing.T) {
	table := sourceTable{all: map[sourceKey]*source{}, heavy: map[sourceKey]*source{}}
	require.False(t, table.areAllHeavyBackground())
	light := &Conn{source: table.addConnection(1, 1), failed: true}
	flood := &Conn{source: table.addConnection(2, 0)}
	require.Equal(t, eventloop.PriorityLow, light.choosePriority())
	require.Equal(t, eventloop.PriorityBackground, flood.choosePriority())
	require.True(t, table.areAllHeavyBackground())

	assured := &Conn{source: table.addConnection(2, 0), socket: socket{Socket: new(eventloop.Socket)}}
	assured.socket.account.Store(new(Account))
	assured.chargeConnection(new(Account))
	assured.SetInFloor(true)
	require.Equal(t, eventloop.PriorityLow, flood.choosePriority(), "the source is a proxy")
	require.False(t, table.areAllHeavyBackground())

	table.removeConnection(assured.source, assured.isReserved)
	require.Equal(t, eventloop.PriorityBackground, flood.choosePriority())
}

func TestStaleConnectionsKeepTheirRateIfSleepsEndLate(t *testing.T) {
	const batchCount = 25
	f := startServer(t, time.Minute)
	conn, err := newConn(f.Server, f.connect("").Conn) // It gets no input, so it can be started repeatedly.
	require.NoError(t, err)
	conn.source, conn.isRemoved = new(source), true
	defer conn.close()
	stale := make(chan *Conn, batchCount*staleBatchPerProcessor)
	for range cap(stale) {
		stale <- conn
	}
	close(stale)

	// This goroutine never yields, so the other runs only when the runtime preempts it, after at least 10 ms.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	go startStaleConns(stale)
	preemptionCount := 0
	for previousCount := cap(stale); previousCount > 0; {
		if count := len(stale); count < previousCount {
			previousCount = count
			preemptionCount++
		}
	}
	require.Less(t, preemptionCount, batchCount*3/4)
}
