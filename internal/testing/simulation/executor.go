package simulation

import (
	"bytes"
	"fmt"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// metadataEvent may begin a stream. It is not generated content.
const metadataEvent = "role;"

// execution is an executor's own record of one start.
type execution struct {
	number            uint32
	body              body
	model             protocol.ModelNames
	shard             protocol.ShardID
	ticket            protocol.DecisionID
	worker            *process
	stream, completed bool
	// output is all that it has produced. eventCount counts the parts of it with content.
	output     []byte
	eventCount uint32
	eventEnds  []int // in output
	endedAt    time.Duration
}

// getTokens returns counts that no other execution has.
func (e *execution) getTokens() core.Tokens {
	return core.Tokens{Prompt: e.number, Cached: e.number / 3, Completion: e.eventCount * e.body.choiceCount}
}

// hasInvalidOutput is true for half of the executions that fail.
func (e *execution) hasInvalidOutput() bool { return e.body.fails && e.number%2 == 0 }

// appendEvent produces the next token of every choice, in bytes that no other event has.
func (e *execution) appendEvent() []byte {
	e.eventCount++
	unit := fmt.Appendf(nil, "%d.%d;", e.number, e.eventCount)
	event := bytes.Repeat(unit, 1+int(e.body.eventBytes)/len(unit))
	e.output = append(e.output, event...)
	e.eventEnds = append(e.eventEnds, len(e.output))
	return event
}

// Start implements core.Executor.
func (w *worker) Start(_ protocol.Time, job *core.Job, data []byte) {
	started := &execution{
		number: uint32(len(w.history.executions) + 1),
		body:   *decode[body](data),
		model:  job.Model,
		shard:  job.Shard,
		ticket: job.Ticket,
		worker: w.process,
		stream: job.Stream,
	}
	w.history.executions = append(w.history.executions, started)
	w.running[started] = true
	job.Execution = started
	w.logf("%s starts execution %d of ticket %d-%d", w.name, started.number, job.Shard, job.Ticket)
	var usedSlots uint32
	for running := range w.running {
		usedSlots += min(running.body.choiceCount, w.WorkerSlots)
	}
	if usedSlots > w.WorkerSlots {
		w.history.fail(P3, "%s runs %d sequences in %d slots", w.name, usedSlots, w.WorkerSlots)
	}
	if started.stream && started.body.hasMetadata {
		w.scheduleExecutor(0, started, func(now protocol.Time) {
			if started.eventCount == 0 {
				started.output = []byte(metadataEvent)
				w.host.EmitMetadata(now, job, []byte(metadataEvent))
			}
		})
	}
	w.continueExecution(job, started)
}

func (w *worker) continueExecution(job *core.Job, running *execution) {
	delay := running.body.serviceTime
	if running.stream {
		delay /= time.Duration(running.body.eventCount)
	}
	w.scheduleExecutor(delay, running, func(now protocol.Time) {
		completion := core.Completion{Failed: running.body.fails, IsInvalidOutput: running.hasInvalidOutput()}
		if running.stream {
			event := running.appendEvent()
			w.host.Emit(now, job, event, running.getTokens())
		} else {
			for range running.body.eventCount {
				running.appendEvent()
			}
			completion.Body = bytes.Clone(running.output)
		}
		if running.eventCount < running.body.eventCount {
			w.continueExecution(job, running)
			return
		}
		running.completed = !running.body.fails
		w.endExecution(now, job, running, completion)
	})
}

// Cancel implements core.Executor.
func (w *worker) Cancel(_ protocol.Time, job *core.Job) {
	if running := job.Execution.(*execution); w.CancelDelay >= 0 {
		w.scheduleExecutor(
			w.CancelDelay,
			running,
			func(now protocol.Time) { w.endExecution(now, job, running, core.Completion{}) },
		)
	}
}

// CountTokens implements core.Executor.
func (w *worker) CountTokens(_ protocol.Time, job *core.Job) (count uint32, isVisible bool) {
	running := job.Execution.(*execution)
	return running.getTokens().Completion, running.stream
}

// scheduleExecutor makes a call after delay and after any hang, unless the execution has ended.
func (w *worker) scheduleExecutor(delay time.Duration, running *execution, call func(now protocol.Time)) {
	w.schedule(delay, func() {
		if w.now < w.hungUntil {
			w.scheduleExecutor(w.hungUntil-w.now, running, call)
		} else if running.endedAt == 0 {
			w.step(call)
		}
	})
}

func (w *worker) endExecution(now protocol.Time, job *core.Job, ended *execution, completion core.Completion) {
	delete(w.running, ended)
	ended.endedAt, completion.Tokens = w.now, ended.getTokens()
	w.host.Complete(now, job, completion)
}
