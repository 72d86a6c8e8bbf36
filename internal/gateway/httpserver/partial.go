package httpserver

import (
	"net/http"
	"strconv"
)

// StartResponse buffers the head of a response with status 200, whose body of byteCount bytes follows in parts.
func (c *Conn) StartResponse(headers []byte, byteCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	output := c.appendHeadLocked(http.StatusOK, headers)
	*output = strconv.AppendInt(append(*output, "Content-Length: "...), byteCount, 10)
	*output = append(*output, "\r\n\r\n"...)
}

// WriteBody buffers a part of the body that StartResponse announced.
func (c *Conn) WriteBody(data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	output := c.reserveOutputLocked(len(data))
	*output = append(*output, data...)
}

// EndResponse ends the exchange of StartResponse. Unless the body isComplete, the connection
// closes, which is how HTTP/1.1 tells the client.
func (c *Conn) EndResponse(isComplete bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.keepAlive = c.keepAlive && isComplete
	c.getOutputLocked() // Flush closes only a connection that has a buffer.
	c.endLocked()
}

// GetUnsentBytes returns the size of the connection's output that the kernel has not accepted.
func (c *Conn) GetUnsentBytes() (byteCount int) {
	c.mutex.Lock()
	if c.output != nil {
		byteCount = len(*c.output)
	}
	c.mutex.Unlock()
	if c.socket.hasBacklog() {
		c.socket.mutex.Lock()
		byteCount += c.socket.backlog.GetLength()
		c.socket.mutex.Unlock()
	}
	return byteCount
}

// GetUnsentBytes returns the sum of Account.GetUnsentBytes.
func (s *Server) GetUnsentBytes() int64 { return s.outputBytes.Load() }

// An account leaves heldFreeMultiple times its earlier output free, up to one part in outputFreeDivisor of its limit on
// the sum. So those that hold the most are refused first.
const heldFreeMultiple, outputFreeDivisor = 16, 8

// chargeOutput adds byteCount, which is negative for a release, to the account's unsent output. It reports whether that
// is within accountLimit and MaxOutputBytes, half of which is only for connections that may carry in-floor requests.
func (s *Server) chargeOutput(account *Account, byteCount int, accountLimit int64) (isWithinLimits bool) {
	accountBytes, totalBytes := account.outputBytes.Add(int64(byteCount)), s.outputBytes.Add(int64(byteCount))
	isReserved := account.ReservedConnections.Load() != 0 || account == &s.shared
	unreservedBytes := s.updateUnreservedOutput(account, isReserved)
	hasRoom := func(usedBytes, limit int64) bool {
		return limit == 0 || usedBytes+min(heldFreeMultiple*(accountBytes-int64(byteCount)), limit/outputFreeDivisor) <= limit
	}
	if isReserved {
		return accountBytes <= accountLimit && hasRoom(totalBytes, s.MaxOutputBytes)
	}
	// It may use half of what contracts that have stopped reading leave free.
	return accountBytes <= accountLimit && hasRoom(unreservedBytes, s.MaxOutputBytes/2) &&
		hasRoom(totalBytes+s.MaxOutputBytes/(2*outputFreeDivisor), s.MaxOutputBytes)
}

// updateUnreservedOutput returns the unsent output of the accounts without reserved connections, once that has the
// current part of account.
func (s *Server) updateUnreservedOutput(account *Account, isReserved bool) int64 {
	for {
		accountBytes, part := account.outputBytes.Load(), int64(0)
		if !isReserved {
			part = accountBytes
		}
		sum := s.unreservedOutputBytes.Add(part - account.unreservedOutputBytes.Swap(part))
		if account.outputBytes.Load() == accountBytes { // Otherwise the swap may have replaced a later part.
			return sum
		}
	}
}

func (s *Server) releaseOutput(account *Account, byteCount int) {
	s.chargeOutput(account, -byteCount, 0)
}

// GetUnsentBytes returns the size of the flushed output of the account's connections that the kernel has not accepted.
func (a *Account) GetUnsentBytes() int64 { return a.outputBytes.Load() }
