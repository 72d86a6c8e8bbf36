package wal

import (
	"context"
	"fmt"
	"sync"
	"syscall"
)

// Faults injects disk faults into every Store that shares it. The zero value and a nil pointer
// inject nothing. It is safe for concurrent use.
type Faults struct {
	mutex   sync.Mutex
	resumed chan struct{} // non-nil during a stall, closed at its end
	full    bool
}

// SetStall blocks all writes until it is called with false.
func (f *Faults) SetStall(stalled bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if stalled && f.resumed == nil {
		f.resumed = make(chan struct{})
	} else if !stalled && f.resumed != nil {
		close(f.resumed)
		f.resumed = nil
	}
}

// SetFull fails all writes with ENOSPC until it is called with false.
func (f *Faults) SetFull(full bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.full = full
}

func (f *Faults) getState() (resumed <-chan struct{}, full bool) {
	if f == nil {
		return nil, false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.resumed, f.full
}

// injectFault precedes every write. A stall ends early, with an error, when ctx is cancelled.
func (f *Faults) injectFault(ctx context.Context) error {
	resumed, full := f.getState()
	if full {
		return fmt.Errorf("injected fault: %w", syscall.ENOSPC)
	}
	if resumed == nil {
		return nil
	}
	select {
	case <-resumed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
