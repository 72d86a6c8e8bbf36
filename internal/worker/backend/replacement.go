package backend

import (
	"context"
	"net/http"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/backend/httpclient"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// runReplacementChecks fails the unary requests of a llama.cpp process that another has replaced too fast for the
// health checks. After SIGTERM the old one keeps their connections open, and never answers.
// It does close the idle connection of these checks, which a proxy that switches between live servers keeps.
func (b *Backend) runReplacementChecks(ctx context.Context) {
	defer b.processClient.CloseIdleConnections(0)
	var currentID string
	// droppedCount is that of processClient before currentID's latest answer, or -1 before its first.
	droppedCount := -1
	seenIDs := map[string]bool{}
	// replacedAt is when currentID first answered in place of another, or 0 once that has been handled.
	var replacedAt protocol.Time
	for sleep(ctx, b.config.HealthInterval) {
		p := b.profile.Load()
		if p.processID == "" {
			continue
		}
		if currentID == "" {
			currentID, seenIDs[p.processID] = p.processID, true
		}
		previousCount, countBeforeCheck := droppedCount, b.processClient.CountDroppedConnections()
		id := b.watchProcess(ctx)
		if id == "" {
			continue
		}
		droppedCount = countBeforeCheck
		switch {
		case id != currentID && seenIDs[id]:
			return // A proxy spreads the requests over several processes, so a change shows nothing.
		case id != currentID:
			currentID, seenIDs[id] = id, true
			if b.processClient.CountDroppedConnections() > previousCount {
				b.driver.Update(func(now protocol.Time, _ *core.Host) { replacedAt = now })
			}
		case replacedAt != 0:
			b.driver.Update(func(now protocol.Time, _ *core.Host) {
				// The wait lets a request end that has reached the new process before this check did.
				if now.Sub(replacedAt) >= b.config.StallTimeout {
					b.closeReplacedCalls(currentID, replacedAt)
					replacedAt = 0
				}
			})
		}
	}
}

// watchProcess is fetchProcessID, repeated if that leaves no connection whose end would show the process's stop.
func (b *Backend) watchProcess(ctx context.Context) (processID string) {
	const maxAttemptCount = 3
	for range maxAttemptCount {
		processID = b.fetchProcessID(ctx, b.processClient)
		b.processClient.CloseIdleConnections(httpclient.IdleTimeout)
		if processID == "" || b.processClient.CountIdleConnections() > 0 {
			break
		}
	}
	return processID
}

// closeReplacedCalls closes the unary requests that may have gone to a process before the one with processID.
func (b *Backend) closeReplacedCalls(processID string, replacedAt protocol.Time) {
	for c := range b.calls {
		request := c.getRequest()
		if request.ignoresClose && c.start < replacedAt && request.profile.processID != processID {
			b.logger.Warn("failing a request, because another process has replaced the backend")
			b.client.Close(&c.exchange, nil)
		}
	}
}

// fetchProcessID returns the marker for media that llama.cpp chooses at random when it starts, or "".
func (b *Backend) fetchProcessID(ctx context.Context, httpClient client) string {
	result, err := httpClient.fetchReply(ctx, message{path: "/props"}, b.config.ProbeTimeout)
	if err != nil || result.status != http.StatusOK {
		return ""
	}
	return gjson.GetBytes(result.body, "media_marker").Str
}
