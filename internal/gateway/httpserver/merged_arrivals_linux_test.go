package httpserver

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// mergedArrivalInterval is the time between two requests of measureAgesThroughAPause.
const mergedArrivalInterval = 100 * time.Millisecond

// measureAgesThroughAPause sends requests on one HTTP/2 connection to a paused server. It returns the age that the
// server gave each, and the time since its sending once its response had come.
func measureAgesThroughAPause(t *testing.T) (ages, elapsedTimes []time.Duration) {
	const requestCount = 8
	f, _ := startHTTP2Server(t, time.Minute)
	c := f.connectHTTP2()
	f.blockRounds.Lock()
	f.Loop.RequestRound()
	time.Sleep(mergedArrivalInterval)
	var ids []uint32
	var sendTimes []time.Time
	for range requestCount {
		sendTimes = append(sendTimes, time.Now())
		ids = append(ids, c.sendHeader("/age", true))
		time.Sleep(mergedArrivalInterval)
	}
	f.blockRounds.Unlock()
	for index, id := range ids {
		var ageMs int64
		_, err := fmt.Sscanf(c.readResult(id), "200 %d", &ageMs)
		require.NoError(t, err)
		ages = append(ages, time.Duration(ageMs)*time.Millisecond)
		elapsedTimes = append(elapsedTimes, time.Since(sendTimes[index]))
	}
	return ages, elapsedTimes
}

// The kernel merges a socket's unread packets under the time of the last one. The gateway marks the windows of the
// pause as incomplete, which is enough only if no arrival leaves the pause or precedes the sending.
func TestHTTP2ArrivalsOfASlowSenderStayWithinAPause(t *testing.T) {
	ages, elapsedTimes := measureAgesThroughAPause(t)
	for index, age := range ages {
		require.Greater(t, age, mergedArrivalInterval/2, "the arrival is after the last sending")
		require.LessOrEqual(t, age, elapsedTimes[index], "the arrival precedes the sending")
	}
}

func TestHTTP2RequestsOfASlowSenderKeepTheirArrivalsThroughAPause(t *testing.T) {
	const reason = "a request has the arrival of a later one"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		ages, _ := measureAgesThroughAPause(t)
		require.Greater(t, ages[0]-ages[len(ages)-1], time.Duration(len(ages)-2)*mergedArrivalInterval, reason)
	})
}
