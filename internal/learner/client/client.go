// Package client is the shard leader's connection to its learners. No request waits for one (P8): the
// proposals come from a table that the learner's answers renew in the background. It imports no model code.
//
// Each shard orders the learners differently. The first usable one answers. The first
// maxFedLinks usable ones receive the feed, so the others are trained standbys.
package client

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// callInterval is the least time between two messages to a learner. A message costs as much CPU time as 100 rows.
	callInterval = 5 * time.Millisecond
	// maxResponseTime is the time after which a learner's answers are too old to use.
	maxResponseTime = 100 * time.Millisecond
	// maxFedLinks bounds the copies of one shard's feed.
	maxFedLinks = 4
)

// Config configures a Client.
type Config struct {
	// Addresses lists the learners as HOST:PORT. It may be empty.
	Addresses   []string
	Credentials *pki.Credentials
	Shard       protocol.ShardID
	Logger      *slog.Logger
}

// Statistics counts requests by their proposal.
type Statistics struct {
	Proposed  uint64 // got one
	TimedOut  uint64 // got none, because the learner was late
	Malformed uint64 // got none, because its last response was invalid
	Skipped   uint64 // got none, because no learner was connected or had answered yet
}

// LinkState describes the connection to one learner.
type LinkState struct {
	Address                string
	IsConnected, IsAvoided bool
}

// Client keeps the standing proposals, and sends the learners the requests' features and the feed.
type Client struct {
	links  []*link // in this shard's order of preference
	cancel context.CancelFunc
	group  sync.WaitGroup
	// listedWorkers is the latest Feed.Workers that Propose has not seen.
	listedWorkers atomic.Pointer[[]protocol.WorkerLoad]

	// The fields below are owned by the caller of Propose.
	start    time.Time
	table    table
	unsent   batch
	probedAt time.Duration

	proposed, timedOut, malformed, skipped atomic.Uint64
}

// New returns a client that connects, and reconnects, in the background until Close.
func New(config Config) *Client {
	ctx, cancel := context.WithCancel(context.Background())
	client := &Client{cancel: cancel, start: time.Now(), table: table{byKey: map[entryKey]*entry{}}}
	for index := range config.Addresses {
		link := newLink(&config, config.Addresses[(index+int(config.Shard))%len(config.Addresses)])
		client.links = append(client.links, link)
		client.group.Go(func() { link.run(ctx) })
	}
	return client
}

// Propose sets proposals[i] to the standing proposal for features[i], or to the zero Proposal if there is none. It
// never blocks, and retains neither slice. It also starts every message, so one goroutine must call it at each step.
func (c *Client) Propose(features []protocol.Features, proposals []protocol.Proposal) {
	now := time.Since(c.start)
	if workers := c.listedWorkers.Swap(nil); workers != nil {
		c.table.addDefaults(now, *workers)
	}
	var active *link
	for _, link := range c.links {
		if answered := link.takeAnsweredCall(now); answered != nil {
			c.table.storeAnswers(&answered.batch, answered.answers)
		}
		if active == nil && link.isUsable() {
			active = link
		}
	}
	if active == nil {
		clear(proposals)
		c.unsent.reset()
		c.selectAbsenceCounter().Add(uint64(len(features)))
	} else {
		c.proposeRequests(now, features, proposals)
	}
	for _, link := range c.links {
		if link.isConnected.Load() && !link.isCalling && now-link.calledAt >= callInterval {
			c.startCall(now, link, link == active)
		}
	}
}

func (c *Client) proposeRequests(now time.Duration, features []protocol.Features, proposals []protocol.Proposal) {
	absentCount := 0
	for index := range features {
		if proposals[index] = c.table.proposeRequest(now, &features[index], &c.unsent); !proposals[index].Present {
			absentCount++
		}
	}
	c.proposed.Add(uint64(len(features) - absentCount))
	c.skipped.Add(uint64(absentCount))
}

func (c *Client) selectAbsenceCounter() *atomic.Uint64 {
	for _, link := range c.links {
		if link.isConnected.Load() && errors.Is(link.failure, errTimeout) {
			return &c.timedOut
		} else if link.isConnected.Load() {
			return &c.malformed
		}
	}
	return &c.skipped
}

// startCall sends the active learner the new requests or a probe of stale entries, an avoided one a probe that can
// restore it, and a standby only the feed.
func (c *Client) startCall(now time.Duration, to *link, isActive bool) {
	next := &to.call
	next.reset()
	switch {
	case isActive:
		// Requests that waited for the previous probe go first.
		if now-c.probedAt >= refreshInterval && (!next.isProbe || len(c.unsent.features) == 0) {
			c.probedAt = now
			c.table.addStaleRows(now, &next.batch)
		}
	case now-to.calledAt < refreshInterval:
		return
	case to.isAvoided.Load():
		c.table.addDefaultRows(now, &next.batch, true)
	}
	next.isProbe = len(next.features) > 0
	if isActive && !next.isProbe {
		next.batch, c.unsent = c.unsent, next.batch
	}
	if len(next.features) > 0 || to.hasFeed() {
		to.startCall(now)
	}
}

// Publish copies the events of feed, and retains its Workers. They are sent with the next message, and
// dropped for a learner that does not keep up. Publish never blocks, and any goroutine may call it.
func (c *Client) Publish(feed protocol.Feed) {
	if feed.Workers != nil {
		c.listedWorkers.Store(new(feed.Workers))
	} else if len(feed.Starts) == 0 && len(feed.Ends) == 0 {
		return
	}
	// A preferred learner that is avoided keeps training, to be current when it is restored.
	usableCount := 0
	for _, link := range c.links {
		link.queueFeed(&feed)
		if link.isUsable() {
			if usableCount++; usableCount == maxFedLinks {
				return
			}
		}
	}
}

// ListLinkStates returns the state of each learner's connection. Any goroutine may call it.
func (c *Client) ListLinkStates() []LinkState {
	states := make([]LinkState, len(c.links))
	for index, link := range c.links {
		states[index] = LinkState{link.address, link.isConnected.Load(), link.isAvoided.Load()}
	}
	return states
}

// GetStatistics returns the counts since New. Any goroutine may call it.
func (c *Client) GetStatistics() Statistics {
	return Statistics{
		Proposed:  c.proposed.Load(),
		TimedOut:  c.timedOut.Load(),
		Malformed: c.malformed.Load(),
		Skipped:   c.skipped.Load(),
	}
}

// Close disconnects from the learners. Later calls of Propose give no proposals.
func (c *Client) Close() {
	c.cancel()
	c.group.Wait()
}
