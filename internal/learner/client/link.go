package client

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// maxQueuedFeedRows bounds the unsent feed of one learner. At under 100 encoded
	// bytes a row, a message stays below learnerv1.MaxRequestBytes.
	maxQueuedFeedRows = 128 << 10
	// logInterval is the least time between two warnings about one learner.
	logInterval = 10 * time.Second
)

var errTimeout = errors.New("no response within " + maxResponseTime.String())

// call is one AdviseRequest. Without rows it carries only the feed, and has no response.
type call struct {
	batch
	isProbe bool
	answers []protocol.Proposal // one for each row, unless the call failed
}

// link is the connection to one learner, which has at most one open call.
type link struct {
	config                 *Config
	address                string
	logger                 *slog.Logger
	isConnected, isAvoided atomic.Bool
	// A send on started passes call to the stream's goroutine, and its result on finished passes it back.
	call       call
	started    chan struct{}
	finished   chan error
	takenFeeds feedQueue // owned by the stream's goroutine

	// The fields below are owned by the caller of Client.Propose.
	isCalling bool
	calledAt  time.Duration
	failure   error // why the learner is avoided

	mutex sync.Mutex // protects the fields below
	feeds feedQueue
}

func newLink(config *Config, address string) *link {
	return &link{
		config: config, address: address, logger: config.Logger.With("learner", address), calledAt: -refreshInterval,
		started: make(chan struct{}, 1), finished: make(chan error, 1),
	}
}

func (l *link) isUsable() bool { return l.isConnected.Load() && !l.isAvoided.Load() }

func (l *link) startCall(now time.Duration) {
	l.isCalling, l.calledAt = true, now
	l.started <- struct{}{}
}

// takeAnsweredCall returns the open call if it has just got valid answers in time, and otherwise nil.
func (l *link) takeAnsweredCall(now time.Duration) *call {
	if !l.isCalling {
		return nil
	}
	select {
	case err := <-l.finished:
		l.isCalling = false
		if err == nil && len(l.call.features) == 0 {
			return nil
		}
		if l.setFailure(err); err == nil {
			return &l.call
		}
	default:
		if now-l.calledAt > maxResponseTime {
			l.setFailure(errTimeout)
		}
	}
	return nil
}

func (l *link) setFailure(err error) {
	l.failure = err
	l.isAvoided.Store(err != nil)
}

// feedQueue has the unsent events, in buffers that it reuses. The first feed ends with the latest Feed.Workers.
type feedQueue [2]protocol.Feed

func (q *feedQueue) countRows() int {
	return len(q[0].Workers) + len(q[0].Starts) + len(q[0].Ends) + len(q[1].Starts) + len(q[1].Ends)
}

func (q *feedQueue) reset() {
	for index := range q {
		q[index] = protocol.Feed{Starts: q[index].Starts[:0], Ends: q[index].Ends[:0]}
	}
}

func appendEvents(to, from *protocol.Feed) {
	to.Starts, to.Ends = append(to.Starts, from.Starts...), append(to.Ends, from.Ends...)
}

// queueFeed drops the queued feeds when the queue is full: recent events are worth more.
func (l *link) queueFeed(feed *protocol.Feed) {
	rowCount := len(feed.Workers) + len(feed.Starts) + len(feed.Ends)
	if !l.isConnected.Load() || rowCount > maxQueuedFeedRows {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.feeds.countRows()+rowCount > maxQueuedFeedRows {
		l.feeds.reset()
	}
	first, second := &l.feeds[0], &l.feeds[1]
	if appendEvents(second, feed); feed.Workers != nil {
		appendEvents(first, second)
		first.Workers, second.Starts, second.Ends = feed.Workers, second.Starts[:0], second.Ends[:0]
	}
}

func (l *link) hasFeed() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.feeds.countRows() > 0
}

// takeFeeds returns the queued feeds, which are valid until its next call.
func (l *link) takeFeeds() []protocol.Feed {
	l.takenFeeds.reset()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.feeds, l.takenFeeds = l.takenFeeds, l.feeds
	return l.takenFeeds[:]
}
