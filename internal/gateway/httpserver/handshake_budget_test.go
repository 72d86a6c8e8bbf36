package httpserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/eventloop"
)

func newAccountWithFloor(floorRPS int64) *Account {
	account := new(Account)
	account.FloorRPS.Store(floorRPS)
	return account
}

func newReservedSource(accounts ...*Account) *source {
	conn := &Conn{source: new(source)}
	conn.source.reservedCount.Store(1)
	for _, account := range accounts {
		conn.recordAccount(account)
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
	counts := countPreferredHandshakes(newReservedSource(small), newReservedSource(small), newReservedSource(small))
	require.Len(t, counts, 1)
	require.InDelta(t, 12*minHandshakeRate, counts[small], 2)
}

func TestAddressOfManyContractsHasThePreferredHandshakesOfAll(t *testing.T) {
	first, second := newAccountWithFloor(300), newAccountWithFloor(300)
	counts := countPreferredHandshakes(newReservedSource(first, new(Account), second, first))
	require.Equal(t, 10_000, counts[first]+counts[second])
}
