package client

import (
	"sync/atomic"

	learnerv1 "github.com/floorguard/floorguard/api/learner/v1"
)

const (
	// minRowLimit is the least limit, and the size of a probe. So few rows cost less than their message.
	minRowLimit = 64
	// The limit falls from this count of consecutive failures on. A single one usually comes from the kernel's scheduler.
	shrinkingFailureCount = 3
)

// rowLimit is the most rows of a batch. It follows what the learner answers within its budget, so
// a leader that is busier than its learner gets proposals for a part of each step, instead of none.
// Any goroutine may call get; calls of recordBatch must not overlap.
type rowLimit struct {
	rowCount     atomic.Int64
	failureCount int
}

func (l *rowLimit) get() int { return int(l.rowCount.Load()) }

// recordBatch takes the result of a batch. hadSpareTime says that it left a quarter of the budget unused.
func (l *rowLimit) recordBatch(rowCount int, succeeded, hadSpareTime bool) {
	if succeeded {
		l.failureCount = 0
		if hadSpareTime {
			l.rowCount.Store(int64(min(max(l.get(), rowCount+rowCount/3), learnerv1.MaxBatchRows)))
		}
	} else {
		l.failureCount++
		if l.failureCount >= shrinkingFailureCount {
			l.rowCount.Store(int64(max(min(l.get()*2/3, rowCount), minRowLimit)))
		}
	}
}
