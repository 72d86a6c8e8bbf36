package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestWindowsOfAPauseAreIncompleteIfArrivalsMayHaveMerged(t *testing.T) {
	for name, test := range map[string]struct {
		tenant                         protocol.TenantID
		delay                          time.Duration
		bodyBytes                      uint32
		sharesConnection, isIncomplete bool
	}{
		"HTTP/2":                     {assuredTenant, 0, 100, true, true},
		"HTTP/1.1":                   {assuredTenant, 0, 100, false, false},
		"large body":                 {assuredTenant, 0, 64 << 10, false, true},
		"large body after the pause": {assuredTenant, time.Second, 64 << 10, false, false},
		"HTTP/2 without contract":    {bestEffortTenant, 0, 100, true, false},
		"HTTP/2 after the pause":     {assuredTenant, time.Second, 100, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1, RouteAuto)
			h.runFor(2 * time.Second)
			h.takeItems()
			firstWindow := h.GetClusterTime(h.now).Window()
			h.pause(2 * time.Second)
			h.runFor(test.delay)
			request := newRequest(test.tenant)
			request.SharesConnection, request.InputAge = test.sharesConnection, 90*time.Millisecond
			request.Attempt.Size.BodyBytes = test.bodyBytes
			h.submit(request)
			h.runFor(2 * time.Second)

			var actual, expected protocol.WindowSpan
			for _, counts := range h.takeItems().Counts {
				actual.Extend(counts.Uncounted)
			}
			if test.isIncomplete {
				expected = protocol.WindowSpan{First: firstWindow, Last: request.Attempt.Arrival.Window()}
			}
			require.Equal(t, expected, actual)
		})
	}
}

func TestLargeBodyMarksEveryPauseThatItMayHaveWaitedThrough(t *testing.T) {
	const noMark = -1
	for name, test := range map[string]struct {
		// Each pause lasts 2 s, and its element is the running time after it.
		runningTimes []time.Duration
		// The head is read at the end of the pause headIndex, or after the last running time.
		headIndex, expectedFirstIndex int
	}{
		"head after two adjacent pauses": {[]time.Duration{0, 0}, 1, 0},
		"head after two separate pauses": {[]time.Duration{time.Second, 0}, 1, 1},
		"slow body":                      {[]time.Duration{2 * time.Second}, 0, 0},
		"slow body and a second pause":   {[]time.Duration{time.Second, time.Second}, 0, 0},
		"head long after the pauses":     {[]time.Duration{0, time.Second}, 2, noMark},
	} {
		t.Run(name, func(t *testing.T) {
			h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
			request.Attempt.Size.BodyBytes = 64 << 10
			h.runFor(2 * time.Second)
			h.takeItems()
			var firstWindows []protocol.Window
			for index, runningTime := range test.runningTimes {
				firstWindows = append(firstWindows, h.GetClusterTime(h.now).Window())
				h.pause(2 * time.Second)
				if index == test.headIndex {
					require.False(t, h.ScreenHead(h.time, request, Head{}))
				}
				h.runFor(runningTime)
			}
			if test.headIndex == len(test.runningTimes) {
				require.False(t, h.ScreenHead(h.time, request, Head{}))
			}
			h.submit(request)
			h.runFor(2 * time.Second)

			var actual, expected protocol.WindowSpan
			for _, counts := range h.takeItems().Counts {
				actual.Extend(counts.Uncounted)
			}
			if test.expectedFirstIndex != noMark {
				expected.First, expected.Last = firstWindows[test.expectedFirstIndex], request.Attempt.Arrival.Window()
			}
			require.Equal(t, expected, actual)
		})
	}
}
