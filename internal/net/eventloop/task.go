package eventloop

import (
	"container/list"
	"context"
	"io"
	"net"
	"time"
)

// Task is a computation that is too long for a handler, such as a TLS handshake. It runs on its caller's goroutine, in
// turns that the loop grants. The Go scheduler alone would give a thousand of them a thousand times the loop's share.
// A task belongs to one goroutine, which must not block during a turn.
type Task struct {
	loop     *Loop
	priority Priority
	key      any
	granted  chan struct{}
	// handleGrant, unless nil, is called at the next grant, with taskScheduler.mutex held.
	handleGrant func()
	hasTurn     bool
	// hasStarted says that the task has had a turn.
	hasStarted bool
	waitTime   time.Duration

	// taskScheduler.mutex protects the fields below. element is nil unless the task waits. since is the start of its
	// wait or turn, from Loop.start.
	element *list.Element
	since   time.Duration
}

// NewTask returns a task without a turn. Within a priority, the tasks of different keys take turns in rotation.
// key must be comparable.
func (l *Loop) NewTask(priority Priority, key any) *Task {
	return &Task{loop: l, priority: priority, key: key, granted: make(chan struct{}, 1)}
}

// BeginTurn waits for a turn, unless the task has one.
func (t *Task) BeginTurn() { _ = t.beginTurn(nil, func() error { return nil }) }

// BeginTurnWithin is BeginTurn, but reports false if the task has had no turn within timeout.
func (t *Task) BeginTurnWithin(timeout time.Duration) bool {
	if t.hasStarted {
		t.BeginTurn()
		return true
	}
	start, earlierWaitTime := time.Now(), t.waitTime
	defer func() { t.waitTime = earlierWaitTime + time.Since(start) }() // It includes the whole timeout.
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return t.BeginTurnContext(ctx) == nil
}

// BeginTurnContext is BeginTurn, but returns the error of ctx if that ends first.
func (t *Task) BeginTurnContext(ctx context.Context) error { return t.beginTurn(ctx.Done(), ctx.Err) }

// GetWaitTime returns the time for which the task has waited for its turns.
func (t *Task) GetWaitTime() time.Duration { return t.waitTime }

// beginTurn is BeginTurn, but gives up with the error of checkCancelled, which it calls after each signal.
func (t *Task) beginTurn(signal <-chan struct{}, checkCancelled func() error) error {
	if t.hasTurn {
		t.hasStarted = true
		return nil
	} else if err := checkCancelled(); err != nil {
		return err
	}
	start := time.Now()
	defer func() { t.waitTime += time.Since(start) }()
	if !t.loop.tasks.addTask(t, start.Sub(t.loop.start)) {
		t.loop.RequestRound()
	}
	for !t.hasTurn {
		select {
		case <-t.granted:
			t.hasTurn = true
		case <-signal:
		}
		if err := checkCancelled(); err != nil {
			t.leaveQueue()
			t.EndTurn()
			return err
		}
	}
	t.hasStarted = true
	return nil
}

// leaveQueue ends the task's wait. The task may have got its turn meanwhile.
func (t *Task) leaveQueue() {
	if !t.hasTurn && !t.loop.tasks.removeTask(t) {
		<-t.granted
		t.hasTurn = true
	}
}

// EndTurn ends the task's turn, if it has one.
func (t *Task) EndTurn() {
	if t.hasTurn {
		t.hasTurn = false
		if needsRound := t.loop.tasks.endTurn(t, time.Since(t.loop.start)); needsRound {
			t.loop.RequestRound()
		}
	}
}

// SetTask makes each Read that returns input begin a turn of task, and each that waits end it. If the peer closes
// before the first turn, the Read fails, so nothing is computed for a client that has left. It may close after its
// last message. Only the socket's reader may call it, and in a handler only with nil, which ends this mode.
func (s *Socket) SetTask(task *Task) { s.task = task }

// RunHandshake calls handshake in the turns of task: see SetTask.
func (s *Socket) RunHandshake(task *Task, handshake func() error) error {
	s.SetTask(task)
	defer s.SetTask(nil)
	defer task.EndTurn()
	return handshake()
}

// StartHandshake is RunHandshake on a new goroutine, which then calls finish. That goroutine starts only with the first
// turn: thousands of handshakes can wait, and each garbage collection would scan their stacks.
// It gives the socket PriorityPeer, so a started handshake does not wait behind the input of new connections.
func (s *Socket) StartHandshake(task *Task, handshake func() error, finish func(error)) {
	s.SetPriority(PriorityPeer)
	task.handleGrant = s.stopServing
	s.ServeThen(s.hasHangup.Load, func() {
		task.leaveQueue()
		err := s.checkPeer(task)
		if err == nil {
			err = s.RunHandshake(task, handshake)
		}
		task.EndTurn()
		finish(err)
	})
	if !s.loop.tasks.addTask(task, time.Since(s.loop.start)) {
		s.loop.RequestRound()
	}
}

func (s *Socket) beginTurn() error {
	return s.task.beginTurn(s.reader.signal, func() error { return s.checkPeer(s.task) })
}

// checkPeer returns an error if the result of task is no longer needed.
func (s *Socket) checkPeer(task *Task) error {
	if s.IsClosed() {
		return net.ErrClosed
	} else if !task.hasStarted && s.hasHangup.Load() {
		return io.EOF
	}
	return nil
}
