package client

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	learnerv1 "github.com/floorguard/floorguard/api/learner/v1"
	"github.com/floorguard/floorguard/internal/learner/wire"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// maxOpenBatches bounds the batches that one learner has not answered.
	maxOpenBatches = 8
	// maxQueuedFeedRows bounds the unsent feed of one learner. At under 100 encoded
	// bytes a row, a message stays below learnerv1.MaxRequestBytes.
	maxQueuedFeedRows = 128 << 10
	// A feed of flushFeedRows gets a message of its own, because a batch or probe that carried it would spend its time
	// budget on it. That message is sent at once or, while batches are sent, behind the next one.
	flushFeedRows = 256
	// probeTimeout is the time after which an unanswered batch no longer delays the next probe.
	probeTimeout = 500 * time.Millisecond
)

// batch is one AdviseRequest that expects a response.
type batch struct {
	sequence    uint64
	features    *learnerv1.Features
	feeds       []protocol.Feed // set and read by the sender
	rowCount    int
	isProbe     bool
	submittedAt time.Time
	isScored    bool // the breaker has its result; protected by link.mutex

	done     chan struct{}             // closed when the response has arrived
	response *learnerv1.AdviseResponse // valid, or nil; set before done is closed
}

// link is the state of the connection to one learner. No method blocks on the
// network, and mutex is never held during I/O or logging.
type link struct {
	config   *Config
	address  string
	logger   *slog.Logger
	usable   atomic.Bool   // connected, and the breaker is closed
	wakeUp   chan struct{} // tells the sender that there is something to send
	rowLimit rowLimit

	mutex        sync.Mutex // protects the fields below
	isConnected  bool
	breaker      breaker
	lastFailure  error
	lastSequence uint64
	probeRows    []protocol.Features // from the last batch
	open         []*batch            // unanswered, by sequence
	unsent       []*batch
	feeds        []protocol.Feed
	feedRowCount int
	// expectsBatch is set by a batch, and cleared at each flushInterval.
	expectsBatch bool
	// hasNewFeed is set by a feed, and cleared by suspendIfIdle.
	hasNewFeed bool
	// isSuspended says that the sender has no timer, and must be woken for a feed.
	isSuspended bool
}

func newLink(config *Config, address string) *link {
	l := &link{
		config:  config,
		address: address,
		logger:  config.Logger.With("learner", address),
		wakeUp:  make(chan struct{}, 1),
	}
	l.rowLimit.rowCount.Store(learnerv1.MaxBatchRows)
	return l
}

// unlock publishes the state to the lock-free readers and releases mutex.
func (l *link) unlock() {
	l.usable.Store(l.isConnected && !l.breaker.isOpen)
	l.mutex.Unlock()
}

// setConnected discards all that belongs to the previous stream.
func (l *link) setConnected(isConnected bool) {
	l.mutex.Lock()
	defer l.unlock()
	l.isConnected = isConnected
	l.open = nil
	l.unsent = nil
	l.feeds = nil
	l.feedRowCount = 0
}

// submitBatch queues the first rowLimit rows for sending. It returns nil if the learner has too many open batches.
func (l *link) submitBatch(rows []protocol.Features) *batch {
	features := wire.EncodeFeatures(rows[:min(len(rows), l.rowLimit.get())])
	now := time.Now()
	l.mutex.Lock()
	defer l.unlock()
	if len(l.open) >= maxOpenBatches {
		l.lastFailure = errTimeout
		l.breaker.recordBatch(now, false)
		return nil
	}
	l.expectsBatch = true
	l.probeRows = append(l.probeRows[:0], rows[:min(len(rows), minRowLimit)]...)
	return l.addBatchLocked(now, features, false)
}

// suspendIfIdle reports whether the sender needs no timer until its next wake-up.
func (l *link) suspendIfIdle() bool {
	l.mutex.Lock()
	defer l.unlock()
	l.isSuspended = !l.expectsBatch && !l.hasNewFeed && !l.breaker.isOpen && len(l.open) == 0
	l.hasNewFeed = false
	return l.isSuspended
}

// submitProbe replays the start of the last batch if the breaker is open and the learner has no backlog.
func (l *link) submitProbe(now time.Time) {
	l.mutex.Lock()
	defer l.unlock()
	l.expectsBatch = false
	if !l.breaker.shouldProbe(now) || len(l.unsent) > 0 {
		return
	}
	if len(l.open) > 0 {
		if now.Sub(l.open[len(l.open)-1].submittedAt) < probeTimeout {
			return
		}
		l.open = nil
		l.breaker.recordProbe(now, false)
	}
	l.addBatchLocked(now, wire.EncodeFeatures(l.probeRows), true)
}

func (l *link) addBatchLocked(now time.Time, features *learnerv1.Features, isProbe bool) *batch {
	l.lastSequence++
	added := &batch{
		sequence: l.lastSequence, features: features, rowCount: len(features.Tenant),
		isProbe: isProbe, submittedAt: now, done: make(chan struct{}),
	}
	l.open, l.unsent = append(l.open, added), append(l.unsent, added)
	l.wakeSender()
	return added
}

func (l *link) wakeSender() {
	select {
	case l.wakeUp <- struct{}{}:
	default:
	}
}

// recordTimeout counts a batch that missed its deadline against the learner, unless the caller
// allowed it less than half the budget. Such a batch is scored when its response arrives.
func (l *link) recordTimeout(missed *batch) {
	if now := time.Now(); now.Sub(missed.submittedAt) >= l.config.Budget/2 {
		l.mutex.Lock()
		defer l.unlock()
		l.scoreBatchLocked(now, missed, errTimeout)
	}
}

// completeBatch hands response to its batch, and ignores a response to no open batch.
// A successful probe is followed by the next one at once.
func (l *link) completeBatch(response *learnerv1.AdviseResponse) {
	answered := l.takeOpenBatch(response.Sequence)
	if answered == nil {
		return
	}
	err := wire.CheckProposals(response, answered.rowCount)
	now := time.Now()
	if err == nil {
		answered.response = response
		if now.Sub(answered.submittedAt) > l.config.Budget {
			err = errTimeout
		}
	}
	l.mutex.Lock()
	l.scoreBatchLocked(now, answered, err)
	l.unlock()
	close(answered.done)
	if answered.isProbe && err == nil {
		l.submitProbe(now)
	}
}

func (l *link) takeOpenBatch(sequence uint64) *batch {
	l.mutex.Lock()
	defer l.unlock()
	for index, candidate := range l.open {
		if candidate.sequence == sequence {
			l.open = append(l.open[:0], l.open[index+1:]...)
			return candidate
		}
	}
	return nil
}

func (l *link) scoreBatchLocked(now time.Time, scored *batch, failure error) {
	if scored.isScored {
		return
	}
	scored.isScored = true
	if failure != nil {
		l.lastFailure = failure
	}
	if scored.isProbe {
		l.breaker.recordProbe(now, failure == nil)
	} else {
		l.breaker.recordBatch(now, failure == nil)
		l.rowLimit.recordBatch(scored.rowCount, failure == nil, now.Sub(scored.submittedAt) < l.config.Budget*3/4)
	}
}

// queueFeed drops the queued feeds when the queue is full: recent events are worth more.
func (l *link) queueFeed(feed protocol.Feed) {
	rowCount := 1 + len(feed.Workers) + len(feed.Starts) + len(feed.Ends)
	l.mutex.Lock()
	defer l.unlock()
	if !l.isConnected || rowCount > maxQueuedFeedRows {
		return
	}
	if l.feedRowCount+rowCount > maxQueuedFeedRows {
		l.feeds, l.feedRowCount = nil, 0
	}
	l.feeds, l.feedRowCount = append(l.feeds, feed), l.feedRowCount+rowCount
	l.hasNewFeed = true
	if l.isSuspended || l.feedRowCount >= flushFeedRows && !l.expectsBatch {
		l.wakeSender()
	}
}

// takeUnsent returns the messages to send. A batch with sequence 0 carries only feeds.
func (l *link) takeUnsent() (batches []*batch) {
	l.mutex.Lock()
	defer l.unlock()
	batches = l.unsent
	if len(batches) > 0 && l.feedRowCount < flushFeedRows {
		batches[0].feeds = l.feeds
	} else if len(l.feeds) > 0 {
		batches = append(batches, &batch{feeds: l.feeds})
	}
	l.unsent = nil
	l.feeds = nil
	l.feedRowCount = 0
	return batches
}

// getOpenCause returns why the breaker is open, or nil if it is closed.
func (l *link) getOpenCause() error {
	l.mutex.Lock()
	defer l.unlock()
	if !l.breaker.isOpen {
		return nil
	}
	return l.lastFailure
}
