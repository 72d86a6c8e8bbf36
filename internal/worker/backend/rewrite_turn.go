package backend

import (
	"context"
	"net"

	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// rewriteTurn is the processor time for parsing and translating a large best-effort body. With only a goroutine for
// each, a hundred of them would delay every step of the assured calls by a hundred time slices.
// The methods of a nil one do nothing.
type rewriteTurn struct {
	task *eventloop.Task
	// ctx ends when the job is cancelled, so that no preempting job waits for the queue.
	ctx    context.Context
	cancel context.CancelFunc
}

func newRewriteTurn(loop *eventloop.Loop, tenant protocol.TenantID) *rewriteTurn {
	ctx, cancel := context.WithCancel(context.Background())
	return &rewriteTurn{task: loop.NewTask(eventloop.PriorityBulk, tenant), ctx: ctx, cancel: cancel}
}

// begin waits for the turn, or returns net.ErrClosed.
func (t *rewriteTurn) begin() error {
	if t != nil && t.task.BeginTurnContext(t.ctx) != nil {
		return net.ErrClosed
	}
	return nil
}

func (t *rewriteTurn) end() {
	if t != nil {
		t.task.EndTurn()
	}
}
