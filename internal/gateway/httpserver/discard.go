package httpserver

import "github.com/floorguard/floorguard/internal/net/eventloop"

// Many clients read a response only after they have sent the whole request, so a refused body must be consumed even if
// its connection then closes. The event loop does that, within each socket's share of a round.

const (
	// maxKeptDiscardBytes is the largest unread body that a connection outlives. A client's next request waits for it.
	maxKeptDiscardBytes = 2 << 20
	// maxDiscardBytes bounds the input that is skipped before a close. It is twice the largest body of any contract.
	maxDiscardBytes = 64 << 20
	// lingerStepBytes of that input restart lingerTimeout, within ReadTimeout.
	lingerStepBytes = 16 << 10
)

// canDiscardBody reports whether the request has an unread body that its connection outlives.
func (c *Conn) canDiscardBody() bool {
	return c.unreadBytes > 0 && c.unreadBytes <= maxKeptDiscardBytes && !c.expectsContinue
}

// discardBody skips discardBytes of input. It runs on the event loop, and so may return eventloop.ErrWouldBlock.
func (c *Conn) discardBody() (err error) {
	for c.discardBytes > 0 && err == nil {
		var count int
		if bufferedBytes := c.reader.Buffered(); bufferedBytes > 0 {
			count, err = c.reader.Discard(min(bufferedBytes, c.discardBytes))
		} else if c.server.TLS != nil {
			count, err = c.reader.Discard(c.discardBytes)
		} else {
			count, err = c.socket.Discard(c.discardBytes)
		}
		if c.discardBytes -= count; c.discardBytes == 0 {
			c.setPhase(phaseIdle)
		}
	}
	return err
}

// discardInput blocks until the client closes, so that it can send its request and read the response. It skips TLS.
func (c *Conn) discardInput() {
	deadline := c.server.getElapsed() + c.server.ReadTimeout
	discardedBytes := 0
	c.socket.Serve(func() (isDone bool) {
		for discardedBytes < maxDiscardBytes {
			count, err := c.socket.Discard(maxDiscardBytes - discardedBytes)
			if err != nil {
				return err != eventloop.ErrWouldBlock
			}
			if discardedBytes%lingerStepBytes+count >= lingerStepBytes && c.server.getElapsed() < deadline {
				c.setPhase(phaseClosing)
			}
			discardedBytes += count
		}
		return true
	})
}
