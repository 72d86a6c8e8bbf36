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
		sharesConnection, isIncomplete bool
	}{
		"HTTP/2":                  {assuredTenant, 0, true, true},
		"HTTP/1.1":                {assuredTenant, 0, false, false},
		"HTTP/2 without contract": {bestEffortTenant, 0, true, false},
		"HTTP/2 after the pause":  {assuredTenant, time.Second, true, false},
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
