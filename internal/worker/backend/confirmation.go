package backend

import (
	"context"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// maxModelListWait bounds the time for which one read of the list delays completions, and their slots.
const maxModelListWait = 25 * time.Millisecond

// confirmation holds the billable calls of SGLang, whose responses repeat the request's name whatever the model.
type confirmation struct {
	maxWait time.Duration
	// calls starts with the coveredCount calls that ended before the current read began.
	calls        []unconfirmedCall
	coveredCount int
	// isRunning is set while confirmCalls runs, and isOverdue while its read has taken more than maxWait.
	isRunning, isOverdue bool
	// checkedDialCount is the client's dial count before the last list that passed. Only confirmCalls uses it.
	checkedDialCount uint64
}

type unconfirmedCall struct {
	call       *call
	completion core.Completion
}

// mayBeBilled is true for a success, and for a stream with content that its client or its own output has ended.
func (c *call) mayBeBilled(completion *core.Completion) bool {
	return !completion.Failed && completion.BackendStatus == 0 ||
		c.contentEventCount > 0 && (completion.IsInvalidOutput || completion.IsOutputTooLarge || c.job.HasBillableStop())
}

// completeAfterModelCheck completes c once a list that was requested after its response has the expected model,
// or once a list is overdue.
func (b *Backend) completeAfterModelCheck(now protocol.Time, host *core.Host, c *call, completion core.Completion) {
	state := &b.confirmation
	if state.isOverdue {
		b.completeCall(now, host, c, completion)
		return
	}
	state.calls = append(state.calls, unconfirmedCall{c, completion})
	if !state.isRunning {
		state.isRunning, state.coveredCount = true, 1
		go b.confirmCalls(b.monitorContext, state.maxWait)
	}
}

// confirmCalls reads one list at a time until no call waits. The calls that end during a read share the next.
func (b *Backend) confirmCalls(ctx context.Context, maxWait time.Duration) {
	state := &b.confirmation
	for isRunning := true; isRunning; {
		// After a TCP proxy's switch, idle connections still reach the previous server, and new ones do not.
		dialCount := b.client.GetDialCount()
		models := b.fetchModelsForCalls(ctx, dialCount != state.checkedDialCount, maxWait)
		err := b.models.checkModel(ctx, b, models)
		if err == nil && models.IsArray() {
			state.checkedDialCount = dialCount
		}
		b.driver.Update(func(now protocol.Time, host *core.Host) {
			if err != nil {
				b.checkError, b.probeError, b.mayResume = err, errStarting, false
				b.updateAvailability(now, host)
				b.client.CloseIdleConnections(0) // Health checks must not reach the previous server.
				for index := range state.calls {
					completion := &state.calls[index].completion
					*completion = core.Completion{Failed: true, IsWrongModel: true, Tokens: completion.Tokens}
				}
			}
			b.completeUnconfirmedCalls(now, host, state.coveredCount)
			state.coveredCount = len(state.calls)
			isRunning = state.coveredCount > 0
			state.isRunning = isRunning
		})
	}
}

// fetchModelsForCalls is fetchModels, but holds no call once the read has taken maxWait.
func (b *Backend) fetchModelsForCalls(ctx context.Context, needsNewConnection bool,
	maxWait time.Duration) gjson.Result {
	state := &b.confirmation
	released := make(chan struct{})
	timer := time.AfterFunc(maxWait, func() {
		defer close(released)
		b.driver.Update(func(now protocol.Time, host *core.Host) {
			state.isOverdue, state.coveredCount = true, 0
			b.completeUnconfirmedCalls(now, host, len(state.calls))
		})
	})
	models := b.sendModelsRequest(ctx, message{path: modelsPath, needsNewConnection: needsNewConnection})
	if !timer.Stop() {
		<-released
		b.driver.Update(func(protocol.Time, *core.Host) { state.isOverdue = false })
	}
	return models
}

func (b *Backend) completeUnconfirmedCalls(now protocol.Time, host *core.Host, callCount int) {
	state := &b.confirmation
	for _, next := range state.calls[:callCount] {
		if !next.call.isCompleted {
			b.completeCall(now, host, next.call, next.completion)
		}
	}
	state.calls = slices.Delete(state.calls, 0, callCount)
}
