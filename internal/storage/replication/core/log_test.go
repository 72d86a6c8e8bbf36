package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

func TestSegmentIsSealedWithinTenMinutesThroughAChangeOfLeader(t *testing.T) {
	tuning := new(Tuning).applyDefaults()
	for _, restartTime := range []time.Duration{time.Minute, 5 * time.Minute, tuning.SegmentAge} {
		var log raftLog // of a guard that restarts and then leads; the first entry was committed at time 0
		log.markDelivered(restartTime, wal.Entry{Index: 1, Term: 1, Kind: wal.KindApplication})
		log.markDelivered(restartTime, wal.Entry{Index: 2, Term: 2, Kind: wal.KindEmpty})
		require.False(t, log.isSealDue(restartTime+time.Second, &tuning), "a seal must not slow the failover")
		require.True(t, log.isSealDue(10*time.Minute, &tuning), "restart at %s", restartTime)

		log.markDelivered(10*time.Minute, wal.Entry{Index: 3, Term: 2, Kind: wal.KindSeal})
		log.markDelivered(10*time.Minute, wal.Entry{Index: 4, Term: 3, Kind: wal.KindEmpty})
		log.markDelivered(10*time.Minute, wal.Entry{Index: 5, Term: 3, Kind: wal.KindApplication})
		require.False(t, log.isSealDue(15*time.Minute, &tuning), "the leader knows the age of its own entries")
	}
}
