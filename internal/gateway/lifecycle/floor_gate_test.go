package lifecycle

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// setContract replaces the contract of assuredTenant, and runs until the start of a window.
func (h *harness) setContract(floorRPS, burst uint32) {
	h.publish(catalog.Change{PlansVersion: 2, Plans: catalog.Plans{{Contracts: []catalog.Contract{
		{Tenant: assuredTenant, Model: 1, FloorRPS: floorRPS, Burst: burst, MaxRequestBytes: 1000},
	}}}})
	h.runFor(time.Second - h.time%time.Second + 5*time.Millisecond)
	h.batches = nil
}

// floorLeader decides the attempts of one contract after a round trip, with a fixed credit.
type floorLeader struct {
	*bottleneck
	floor, burst, credit uint32
	roundTrip            time.Duration
	isDuplicate          map[uint64]bool
	assuredCounts        map[protocol.Window]uint32
	bucketFullAt         protocol.Time
	// maxUndecidedCount is the longest queue of attempts, and maxConformingDelay the slowest such admission.
	maxUndecidedCount  int
	maxConformingDelay time.Duration
	// createKey, unless nil, returns the Idempotency-Key of the next request, or nil for none.
	createKey func(isDuplicate bool) []byte
}

func newFloorLeader(t *testing.T, floor, credit uint32, roundTrip time.Duration) *floorLeader {
	h, burst := newHarness(t, 1, RouteAuto), catalog.GetDefaultBurst(floor)
	h.headers[0].Credit = credit
	h.setContract(floor, burst)
	h.echoDelays[h.guards[0]] = time.Millisecond
	return &floorLeader{
		bottleneck: &bottleneck{harness: h}, floor: floor, burst: burst, credit: credit, roundTrip: roundTrip,
		isDuplicate: map[uint64]bool{}, assuredCounts: map[protocol.Window]uint32{},
	}
}

// offer submits newCount new requests and duplicateCount duplicates at once, and runs for duration.
func (l *floorLeader) offer(newCount, duplicateCount int, duration time.Duration) {
	for index := range duplicateCount + newCount {
		request, isDuplicate := newUnkeyedRequest(assuredTenant), index < duplicateCount
		if l.createKey != nil {
			if key := l.createKey(isDuplicate); key != nil {
				request.Attempt.RequestID, request.Attempt.GeneratedID = key, false
			}
		}
		l.Submit(l.time, request)
		l.isDuplicate[request.Attempt.Handle] = isDuplicate
	}
	for end := l.time + duration; l.time < end; l.runFor(time.Millisecond) {
		undecidedCount := 0
		l.enqueueBatches()
		for _, batch := range l.queue {
			undecidedCount += len(batch.Attempts)
		}
		l.maxUndecidedCount = max(l.maxUndecidedCount, undecidedCount)
		for ; len(l.queue) > 0 && l.time-l.sentAt[0] >= l.roundTrip; l.queue, l.sentAt = l.queue[1:], l.sentAt[1:] {
			var updates []protocol.Update
			for _, attempt := range l.queue[0].Attempts {
				updates = append(updates, l.decideAttempt(&attempt))
			}
			l.headers[0].Received = l.queue[0].Sequence + 1
			l.sendReply(0, updates...)
		}
	}
}

func (l *floorLeader) decideAttempt(attempt *protocol.Attempt) protocol.Update {
	window := attempt.Arrival.Window()
	update := protocol.Update{Handle: attempt.Handle, Decision: 1, State: protocol.StateClosed, Window: window}
	switch {
	case l.isDuplicate[attempt.Handle]:
		update.Replayed = true
	case l.assuredCounts[window] < l.floor:
		request := l.FindRequest(attempt.Handle)
		require.NotNil(l.t, request, "an in-floor attempt has timed out")
		l.assuredCounts[window]++
		update.Class, update.FloorRemaining = protocol.Assured, int64(l.floor-l.assuredCounts[window])
		interval := time.Second / time.Duration(l.floor)
		if fullAt := max(
			l.bucketFullAt,
			attempt.Arrival,
		).Add(interval); fullAt.Sub(
			attempt.Arrival,
		) <= interval*time.Duration(
			l.burst,
		) {
			l.bucketFullAt, update.Conforming = fullAt, true
			l.maxConformingDelay = max(l.maxConformingDelay, l.time-request.ReceivedAt)
		}
	default:
		update.FloorFull = true
	}
	return update
}

func (l *floorLeader) requireFullFloors(windowCount int) {
	require.Len(l.t, l.assuredCounts, windowCount)
	for window, count := range l.assuredCounts {
		require.Equal(l.t, l.floor, count, "window %d", window)
	}
}

func TestWholeFloorAtOnceIsAdmittedWithoutCredit(t *testing.T) {
	for _, floor := range []uint32{1, 10, 300, 5000} {
		for _, roundTrip := range []time.Duration{2, 40, 120, 280} {
			t.Run(fmt.Sprintf("floor %d, round trip %d ms", floor, roundTrip), func(t *testing.T) {
				l := newFloorLeader(t, floor, 1, roundTrip*time.Millisecond)
				for range 3 {
					l.offer(int(floor), 0, time.Second)
				}
				l.requireFullFloors(3)
			})
		}
	}
}

func TestFloodAboveAFloorKeepsAShortQueueAndFastConformingAdmissions(t *testing.T) {
	const floor, roundTrip = 1000, 20 * time.Millisecond
	l := newFloorLeader(t, floor, 1, roundTrip)
	for range 2990 {
		l.offer(20, 0, time.Millisecond)
	}
	l.requireFullFloors(3)
	require.Less(t, l.maxUndecidedCount, floor/3)
	require.Less(t, l.maxConformingDelay, 4*roundTrip)
}

// Duplicates use no floor, so no count of undecided attempts proves that the next one is above the floor.
func TestDuplicatesWithinTheCreditCostNoFloor(t *testing.T) {
	const roundTrip = 120 * time.Millisecond
	l := newFloorLeader(t, 10, 2*testCredit, roundTrip)
	for index := range 4*15 - 1 {
		if index == 15 { // The session has adapted to the round trip.
			l.maxConformingDelay = 0
		}
		l.offer(1, 33, 67*time.Millisecond)
	}
	l.requireFullFloors(4)
	require.Less(t, l.maxConformingDelay, roundTrip+20*time.Millisecond)
}

// keyKind is the form of an Idempotency-Key.
type keyKind string

const (
	keyAbsent    keyKind = "no key"
	keyOpaque    keyKind = "an opaque key"
	keyNewUUIDv7 keyKind = "a new UUIDv7"
	keyOldUUIDv7 keyKind = "an old UUIDv7"
)

// runReplayFlood offers 1.5 times the floor in new requests, and 3,000 replays a second, each of another key. It
// returns the sum of the floors, and the count of assured admissions.
func runReplayFlood(t *testing.T, newKind, replayKind keyKind) (expectedCount, assuredCount uint32) {
	const floor, windowCount = 10, 3
	l, keyCount := newFloorLeader(t, floor, 1, 120*time.Millisecond), 0
	l.createKey = func(isDuplicate bool) []byte {
		kind, createdAt := newKind, l.GetClusterTime(l.time)
		if keyCount++; isDuplicate {
			kind = replayKind
		}
		switch kind {
		case keyAbsent:
			return nil
		case keyOpaque:
			return fmt.Append(nil, keyCount)
		case keyOldUUIDv7:
			createdAt = createdAt.Add(-time.Minute)
		}
		milliseconds := uint64(createdAt / 1000)
		return fmt.Appendf(nil, "%08x-%04x-7000-8000-%012x", milliseconds>>16, milliseconds&0xffff, keyCount)
	}
	for range windowCount*15 - 1 {
		l.offer(1, 200, 67*time.Millisecond)
	}
	l.offer(0, 0, 2*time.Second)
	for _, count := range l.assuredCounts {
		assuredCount += count
	}
	return windowCount * floor, assuredCount
}

func TestReplaysCostNoFloorOfRequestsThatAreEvidentlyNew(t *testing.T) {
	for _, newKind := range []keyKind{keyAbsent, keyNewUUIDv7} {
		for _, replayKind := range []keyKind{keyOpaque, keyOldUUIDv7} {
			expectedCount, assuredCount := runReplayFlood(t, newKind, replayKind)
			assert.Equal(t, expectedCount, assuredCount, "new requests have %s, and replays %s", newKind, replayKind)
		}
	}
}

func TestStallHoldsNoRequestAtTheUsualRate(t *testing.T) {
	l := newFloorLeader(t, 1000, 1, 5*time.Millisecond)
	for range 1100 {
		l.offer(1, 0, time.Millisecond)
	}
	l.roundTrip = time.Hour
	for range 400 {
		l.offer(1, 0, time.Millisecond)
		require.Empty(t, l.shards[0].holdingGates)
	}
}
