// Package client is the shard leader's former connection to its learners, which waits for each proposal. It enforces
// the time budget (P8): nothing that a learner does, or fails to do, delays the
// caller beyond its deadline. It imports no model code.
//
// Each shard orders the learners differently. The first maxActiveLinks usable
// ones receive the feed. The first of those decides every batch, and shares large
// batches with the others, which are also its trained standbys.
package client

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/learner/wire"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// DefaultBudget is the default time that a learner has to answer a batch.
	DefaultBudget = 2 * time.Millisecond

	// maxActiveLinks bounds the copies of one shard's feed.
	maxActiveLinks = 4
	// minSplitRows is the smallest part of a shared batch. Below it, another
	// message costs more than the model's time that it saves.
	minSplitRows = 256
)

// Config configures a Client.
type Config struct {
	// Addresses lists the learners as HOST:PORT. It may be empty.
	Addresses   []string
	Credentials *pki.Credentials
	Shard       protocol.ShardID
	Logger      *slog.Logger
	// Budget is the response time above which the circuit breaker counts a miss (default DefaultBudget).
	Budget time.Duration
}

// Statistics counts requests by the result of asking the learner.
type Statistics struct {
	Proposed  uint64 // got a proposal
	TimedOut  uint64 // the response missed the deadline
	Malformed uint64 // the response was invalid
	Skipped   uint64 // no learner was usable, the deadline had passed, or the batch was larger than it answers in time
}

// LinkState describes the connection to one learner.
type LinkState struct {
	Address                    string
	IsConnected, IsBreakerOpen bool
}

// Client asks learners for proposals and sends them the feed.
type Client struct {
	links  []*link // in this shard's order of preference
	waiter waiter
	cancel context.CancelFunc
	group  sync.WaitGroup

	proposed, timedOut, malformed, skipped atomic.Uint64
}

// New returns a client that connects, and reconnects, in the background until Close.
func New(config Config) *Client {
	if config.Budget <= 0 {
		config.Budget = DefaultBudget
	}
	ctx, cancel := context.WithCancel(context.Background())
	client := &Client{cancel: cancel, waiter: newWaiter()}
	for index := range config.Addresses {
		link := newLink(&config, config.Addresses[(index+int(config.Shard))%len(config.Addresses)])
		client.links = append(client.links, link)
		client.group.Go(func() { link.run(ctx) })
	}
	return client
}

// Propose sets proposals[i] to the advice on features[i], or to the zero Proposal
// if the advice is missing, late or malformed. It returns by deadline, and at once
// while no learner is usable. It retains neither slice. Only one goroutine may call it.
func (c *Client) Propose(deadline time.Time, features []protocol.Features, proposals []protocol.Proposal) {
	clear(proposals)
	var (
		buffer  [maxActiveLinks]*link
		batches [maxActiveLinks]*batch
	)
	links := c.appendActiveLinks(buffer[:0])
	if len(links) == 0 || len(features) == 0 || time.Until(deadline) <= wakeUpMargin {
		c.skipped.Add(uint64(len(features)))
		return
	}
	links = links[:min(max(len(features)/minSplitRows, 1), len(links))]
	rowsPerLink := (len(features) + len(links) - 1) / len(links)
	for index, link := range links {
		rows := features[index*rowsPerLink:]
		batches[index] = link.submitBatch(rows[:min(rowsPerLink, len(rows))])
	}
	skippedCount := len(features)
	for index, batch := range batches[:len(links)] {
		if batch == nil {
			continue
		}
		skippedCount -= batch.rowCount
		switch {
		case !c.waiter.waitUntil(batch.done, deadline):
			c.timedOut.Add(uint64(batch.rowCount))
			links[index].recordTimeout(batch)
		case batch.response == nil:
			c.malformed.Add(uint64(batch.rowCount))
		default:
			wire.DecodeProposals(proposals[index*rowsPerLink:][:batch.rowCount], batch.response)
			c.proposed.Add(uint64(batch.rowCount))
		}
	}
	c.skipped.Add(uint64(skippedCount))
}

// Publish queues feed, which the caller must not modify afterwards. It is sent with
// the next batch or within 50 ms, and dropped for a learner that does not keep up.
// Publish never blocks, and any goroutine may call it.
func (c *Client) Publish(feed protocol.Feed) {
	if feed.Workers == nil && len(feed.Starts) == 0 && len(feed.Ends) == 0 {
		return
	}
	// A preferred learner with an open breaker keeps training, to be current when it is restored.
	activeCount := 0
	for _, link := range c.links {
		link.queueFeed(feed)
		if link.usable.Load() {
			activeCount++
			if activeCount == maxActiveLinks {
				return
			}
		}
	}
}

// IsAvailable reports whether some learner is connected with a closed circuit breaker.
func (c *Client) IsAvailable() bool {
	var buffer [maxActiveLinks]*link
	return len(c.appendActiveLinks(buffer[:0])) > 0
}

// ListLinkStates returns the state of each learner's connection. Any goroutine may call it.
func (c *Client) ListLinkStates() []LinkState {
	states := make([]LinkState, len(c.links))
	for index, link := range c.links {
		link.mutex.Lock()
		states[index] = LinkState{Address: link.address, IsConnected: link.isConnected, IsBreakerOpen: link.breaker.isOpen}
		link.mutex.Unlock()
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

// Close disconnects from the learners. Later calls of Propose return at once.
func (c *Client) Close() {
	c.cancel()
	c.group.Wait()
}

func (c *Client) appendActiveLinks(links []*link) []*link {
	for _, link := range c.links {
		if len(links) < maxActiveLinks && link.usable.Load() {
			links = append(links, link)
		}
	}
	return links
}
