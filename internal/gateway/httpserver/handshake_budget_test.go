package httpserver

import (
	"crypto/tls"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

func newAccountWithFloor(floorRPS int64) *Account {
	account := new(Account)
	account.FloorRPS.Store(floorRPS)
	return account
}

func newInFloorSource(accounts ...*Account) *source {
	conn := &Conn{source: new(source)}
	for _, account := range accounts {
		conn.recordAccountLocked(account)
	}
	return conn.source
}

// countPreferredHandshakes dials 1,000 times a second for 10 s, from sources in rotation, and counts by queue.
func countPreferredHandshakes(sources ...*source) map[any]int {
	counts := map[any]int{}
	for index := range 10_000 {
		conn := &Conn{source: sources[index%len(sources)], handshakeStart: time.Duration(index) * time.Millisecond}
		if priority, key := conn.chooseHandshakeQueue(); priority == eventloop.PriorityPreferred {
			counts[key]++
		}
	}
	return counts
}

func TestSmallFloorPaysForFewPreferredHandshakesFromAllItsAddresses(t *testing.T) {
	small := newAccountWithFloor(1)
	counts := countPreferredHandshakes(newInFloorSource(small), newInFloorSource(small), newInFloorSource(small))
	require.Len(t, counts, 1)
	require.InDelta(t, 12*minHandshakeRate, counts[small], 2)
}

func TestAddressOfManyContractsHasThePreferredHandshakesOfAll(t *testing.T) {
	first, second := newAccountWithFloor(300), newAccountWithFloor(300)
	counts := countPreferredHandshakes(newInFloorSource(first, new(Account), second, first))
	require.Equal(t, 10_000, counts[first]+counts[second])
}

func TestHandshakesBeyondTheBudgetStillPrecedeThoseOfOtherClients(t *testing.T) {
	account := newAccountWithFloor(1)
	conn := &Conn{source: newInFloorSource(account), server: &Server{TLS: new(tls.Config)}}
	for range 10 * minHandshakeRate {
		conn.chooseHandshakeQueue()
	}
	priority, key := conn.chooseHandshakeQueue()
	require.Equal(t, eventloop.PriorityExcess, priority)
	require.Same(t, account, key)
	require.True(t, conn.isContractsHandshake())
	conn.handshakePriority.Store(int32(priority))
	require.False(t, conn.isContractsHandshake(), "they may be evicted")
}

func TestOnlyAnInFloorRequestMakesItsSourcePreferredAndRetained(t *testing.T) {
	for _, isInFloor := range []bool{false, true} {
		f := startServerWithLimit(t, time.Minute, 8)
		client := f.connect(formatPost("/", "", "a"))
		client.requireResponse(http.StatusOK, "a")
		conn := f.listConnections()[0]
		conn.SetAccount(newAccountWithFloor(1))
		conn.SetInFloor(isInFloor)
		conn.close()
		priority, _ := conn.chooseHandshakeQueue()
		require.Equal(t, isInFloor, priority == eventloop.PriorityPreferred)
		countSourcesAt := func(now time.Duration) int {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.sources.expireRetainedSources(now)
			return len(f.sources.all)
		}
		testsupport.WaitUntil(t, time.Minute, time.Millisecond, "only the source of an in-floor request is retained",
			func() bool { return f.GetConnectionCount() == 0 && countSourcesAt(0) == 1 == isInFloor })
		require.Zero(t, countSourcesAt(2*sourceRetention))
	}
}

func TestEachHTTP2RequestThatWaitedForAHandshakeCountsThatWait(t *testing.T) {
	const reason = "a request's time leaves out its handshake"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		conn := &Conn{server: &Server{start: time.Now()}, socket: socket{clientHelloWait: time.Second}}
		for range 2 { // Both requests arrived with the handshake's end.
			require.NotZero(t, conn.MeasureHandshakeWait(time.Hour), reason)
		}
	})
}

func TestContractsSourceWithoutAnInFloorRequestPrecedesOtherClients(t *testing.T) {
	conn := &Conn{source: new(source), server: new(Server)}
	conn.source.reservedCount.Store(1)
	priority, _ := conn.chooseHandshakeQueue()
	require.Equal(t, eventloop.PriorityExcess, priority)
}

func TestContractsSourcesWithoutAnInFloorRequestDoNotShareAQueue(t *testing.T) {
	server, keys := new(Server), map[any]bool{}
	for range 2 {
		conn := &Conn{source: new(source), server: server}
		conn.source.reservedCount.Store(1)
		_, key := conn.chooseHandshakeQueue()
		keys[key] = true
	}
	require.Len(t, keys, 2)
}
