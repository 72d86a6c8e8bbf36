//go:build !linux || portable_poller

package eventloop

import (
	"os"
	"sync"
	"syscall"
	"time"
)

// poller takes readiness from the runtime's poller, with two goroutines for each
// descriptor. The build tag portable_poller selects it on Linux, for tests.
type poller struct {
	wakeup waiter

	mutex  sync.Mutex // protects events
	events []event
}

func newPoller() (*poller, error) {
	return &poller{wakeup: waiter{signal: make(chan struct{}, 1)}}, nil
}

// watch reports the descriptor's events until stop is called and the descriptor is closed.
func (p *poller) watch(descriptor int) (stop func(), err error) {
	duplicate, err := duplicateDescriptor(descriptor)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(duplicate), "socket")
	raw, _ := file.SyscallConn() // It fails only for a nil file.
	forward := func(wait func(func(uintptr) bool) error, ready event) {
		_ = wait(func(uintptr) bool {
			p.mutex.Lock()
			p.events = append(p.events, ready)
			p.mutex.Unlock()
			p.wakeup.notify()
			return false
		})
	}
	// The runtime does not tell a hangup from data, so every read continues until EAGAIN.
	go forward(raw.Read, event{descriptor: descriptor, readable: true, hangup: true})
	go forward(raw.Write, event{descriptor: descriptor, writable: true})
	return func() { _ = file.Close() }, nil
}

// setTimeout prepares the next poll. An interrupt after it ends that poll.
func (p *poller) setTimeout(timeout time.Duration) {
	deadline := time.Now().Add(timeout)
	p.wakeup.deadline.Store(&deadline)
}

func (p *poller) interrupt() { p.wakeup.notify() }

func (p *poller) poll(events []event, mayWait bool) []event {
	if mayWait {
		_ = p.wakeup.wait()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := min(len(p.events), maxEventsPerPoll)
	events, p.events = append(events, p.events[:count]...), p.events[count:]
	return events
}

func (p *poller) close() {}

func (p *poller) sleep(duration time.Duration) { time.Sleep(duration) }

func (p *poller) watchUrgent(int) {}

// ReadDescriptor reads what has arrived on a non-blocking socket.
func ReadDescriptor(descriptor int, buffer []byte) (int, error) {
	count, err := syscall.Read(descriptor, buffer)
	return max(count, 0), err
}

// WriteDescriptor writes what a non-blocking socket accepts at once.
func WriteDescriptor(descriptor int, data []byte) (int, error) {
	count, err := syscall.Write(descriptor, data)
	return max(count, 0), err
}
