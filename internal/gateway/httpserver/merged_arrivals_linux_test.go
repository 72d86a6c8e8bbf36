package httpserver

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The kernel merges a socket's unread packets under the time of the last one. The gateway marks the windows of the
// pause as incomplete, which is enough only if no arrival leaves the pause or precedes the sending.
func TestHTTP2ArrivalsOfASlowSenderStayWithinAPause(t *testing.T) {
	const interval, requestCount = 100 * time.Millisecond, 8
	f, _ := startHTTP2Server(t, time.Minute)
	c := f.connectHTTP2()
	f.blockRounds.Lock()
	f.Loop.RequestRound()
	time.Sleep(interval)
	var ids []uint32
	var sendTimes []time.Time
	for range requestCount {
		sendTimes = append(sendTimes, time.Now())
		ids = append(ids, c.sendHeader("/age", true))
		time.Sleep(interval)
	}
	f.blockRounds.Unlock()
	for index, id := range ids {
		var ageMs int64
		_, err := fmt.Sscanf(c.readResult(id), "200 %d", &ageMs)
		require.NoError(t, err)
		require.Greater(t, ageMs, interval.Milliseconds()/2, "the arrival is after the last sending")
		require.LessOrEqual(t, ageMs, time.Since(sendTimes[index]).Milliseconds(), "the arrival precedes the sending")
	}
}
