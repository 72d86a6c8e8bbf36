package shard_test

import (
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// runLargeSteps sends new, repeated and oversized attempts and outcomes to a saturated pool, and returns
// the updates. The fixture requires that no record is void.
func runLargeSteps(t *testing.T, seed uint64, watchdog *shard.Watchdog) (updates []protocol.Update) {
	f, random := newFixture(t, 100), rand.New(rand.NewPCG(seed, 0))
	f.config.OverlapItems, f.config.Watchdog = 1, watchdog
	workers := f.catalog.Workers.ToSlice()
	workers[0].Slots, workers[1].Slots = 60, 60
	f.changeCatalog(catalog.Change{Workers: workers})
	f.elect()
	idsByHandle, ticketsByID := map[uint64]string{}, map[string]protocol.DecisionID{}
	var batch protocol.ShardRequest
	for range 20 {
		f.now = f.now.Add(20 * time.Millisecond)
		f.changeCatalog(catalog.Change{})
		for range 200 {
			number := f.lastHandle
			if random.IntN(50) == 0 {
				number -= min(number, random.Uint64N(300))
			}
			attempt := f.newAttempt(strconv.FormatUint(number, 10))
			attempt.Size.BodyBytes = uint32(number%2) << 30
			idsByHandle[attempt.Handle] = string(attempt.RequestID)
			batch.Attempts = append(batch.Attempts, attempt)
		}
		answers, isAnswered := f.send(1, batch), map[uint64]bool{}
		sent := batch.Attempts
		batch = protocol.ShardRequest{}
		for _, update := range answers {
			isAnswered[update.Handle] = true
			require.NotEqual(t, protocol.StateUndecided, update.State)
			if id := idsByHandle[update.Handle]; update.State != protocol.StateRefused {
				require.Contains(t, []protocol.DecisionID{0, update.Decision}, ticketsByID[id], "request ID %s", id)
				ticketsByID[id] = update.Decision
			}
			if update.State == protocol.StateAssigned {
				batch.Reports = append(batch.Reports,
					protocol.Report{Handle: update.Handle, Ticket: update.Decision, Assignment: update.Assignment.ID})
			}
		}
		for _, attempt := range sent {
			require.True(t, isAnswered[attempt.Handle])
		}
		updates = append(updates, answers...)
	}
	return updates
}

func TestOverlappedStepsDoNotDependOnTheHelper(t *testing.T) {
	for seed := range uint64(10) {
		expected, states := runLargeSteps(t, seed, nil), map[protocol.State]bool{}
		require.Equal(t, expected, runLargeSteps(t, seed, new(shard.Watchdog)))
		for _, update := range expected {
			states[update.State] = true
		}
		require.Len(t, states, 4, "refused, queued, assigned and closed")
	}
}

func TestPanicInAnyBlockIsContained(t *testing.T) {
	for failingCall := int32(1); failingCall < 2000; failingCall += 97 {
		var callCount atomic.Int32
		f := newFaultyFixture(t, faultyScheduler{method: "Submit", fail: func() {
			if callCount.Add(1) == failingCall {
				panic("planted")
			}
		}})
		f.config.OverlapItems = 1
		f.elect()
		var batch protocol.ShardRequest
		for number := range 2000 {
			batch.Attempts = append(batch.Attempts, f.newAttempt(strconv.Itoa(number)))
		}
		f.send(1, batch)
		require.Len(t, f.faults, 1)
		require.ErrorIs(t, f.faults[0], shard.ErrSchedulerPanic)
	}
}
