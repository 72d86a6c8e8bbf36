package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestFirstPongAfterAFailureIsReportedOnce(t *testing.T) {
	l := newLimitedLink(t, 1000, 0)
	l.Workers.HandleWorkerDisconnect(l.time, l.link)
	l.runFor(2 * redialDelay)
	require.Equal(t, []protocol.ReportKind{protocol.ReportUnreachable}, l.takeReportKinds())
	l.link = l.connectWorker()
	l.runFor(10 * time.Millisecond)
	l.requireArrival(l.assignRequest(assuredTenant, protocol.PriorityConforming, 1), 20*time.Millisecond)
	require.Equal(t, []protocol.ReportKind{protocol.ReportReached}, l.takeReportKinds())
}
