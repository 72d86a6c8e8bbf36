package guardlink_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/worker/guardlink"
)

// fixture numbers its connections from 1, and connects each dial at once.
type fixture struct {
	*guardlink.Selector[int]
	now           time.Duration
	dialedIndexes []int
	closedConns   []int
}

// newFixture returns a selector whose connection 1, to guard 0, was just answered.
func newFixture(t *testing.T, guardCount int) *fixture {
	f := new(fixture)
	f.Selector = guardlink.NewSelector(0, guardCount, 0, func(conn int) { f.closedConns = append(f.closedConns, conn) })
	f.advanceTime(time.Millisecond)
	require.True(t, f.HandleAnswer(0, 1))
	return f
}

func (f *fixture) advanceTime(duration time.Duration) {
	for end := f.now + duration; f.now < end; f.now += time.Millisecond {
		if index, isDue := f.BeginDial(f.now); isDue {
			f.dialedIndexes = append(f.dialedIndexes, index)
			f.HandleConnect(f.now, index, len(f.dialedIndexes))
		}
	}
}

func TestAnsweredConnectionCausesNoDial(t *testing.T) {
	f := newFixture(t, 3)
	for range 10 {
		require.Equal(t, []int{1}, f.BeginHeartbeats(f.now))
		f.advanceTime(200 * time.Millisecond)
		f.HandleAnswer(0, 1)
	}
	require.Equal(t, []int{0}, f.dialedIndexes)
}

func TestUnansweredHeartbeatsReachEveryGuardWithinHalfALease(t *testing.T) {
	f := newFixture(t, 6)
	f.BeginHeartbeats(f.now)
	f.advanceTime(700 * time.Millisecond)
	conns := f.BeginHeartbeats(f.now)
	require.Len(t, conns, 6)
	require.True(t, f.HandleAnswer(4, conns[4]))
	require.Equal(t, conns[4:5], f.BeginHeartbeats(f.now))
	require.Len(t, f.closedConns, len(f.dialedIndexes)-1)
	require.False(t, f.HandleAnswer(3, conns[3]), "an answer on a closed connection")
}

func TestLongOutageReplacesOneConnectionEachSecond(t *testing.T) {
	f := newFixture(t, 3)
	f.BeginHeartbeats(f.now)
	f.advanceTime(6 * time.Second)
	require.Equal(t, []int{0, 1, 2, 0, 1, 2, 0, 1, 2}, f.dialedIndexes)
	require.Equal(t, []int{7, 8, 9}, f.BeginHeartbeats(f.now))
}

func TestClosedConnectionIsReplacedBeforeTheNextHeartbeat(t *testing.T) {
	f := newFixture(t, 3)
	f.HandleClose(f.now, 0, 1)
	f.advanceTime(50 * time.Millisecond)
	require.Equal(t, []int{0, 1}, f.dialedIndexes)
}
