package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

func TestCompletedOrphanIsBilledOnlyIfItsClientCanGetIt(t *testing.T) {
	for scenario, expected := range map[string]protocol.Code{
		"closed":               protocol.CodeGatewayLost,
		"silent":               protocol.CodeGatewayLost,
		"silent before a Stop": protocol.CodeGatewayLost,
		"responsive":           protocol.CodeNone,
		"reconnected":          protocol.CodeNone,
		"keyed":                protocol.CodeNone,
	} {
		t.Run(scenario, func(t *testing.T) {
			f, guard := newFixture(core.NewDefaultLimits(), 1, 0), workertest.NewReplies()
			f.advanceTime(time.Second) // A Session takes the time 0 for no Ping.
			sendStop := func() {
				f.host.HandleStop(f.now, guard.Session,
					&protocol.Stop{Incarnation: f.worker.Incarnation, Ticket: 1, Assignment: 1, Reason: protocol.StopOrphan})
			}
			f.sendDispatch(1, func(d *protocol.Dispatch) { d.IsKeyless = scenario != "keyed" })
			if scenario == "silent before a Stop" {
				sendStop()
			}
			f.completeJob(1)
			var responsive *core.Session
			switch scenario {
			case "closed", "keyed":
				f.Session.Close()
			case "responsive":
				responsive = f.Session
			case "reconnected":
				f.Session.Close()
				responsive = workertest.NewReplies().Session
				dispatch := workertest.NewDispatch(f.worker.Incarnation, 1, "body")
				dispatch.IsKeyless = true
				f.host.HandleDispatch(f.now, responsive, dispatch)
			}
			f.repeatStop(t, sendStop, 1500*time.Millisecond, responsive)
			require.Equal(t, protocol.JobFinished, guard.StopReplies[len(guard.StopReplies)-1].State)
			for _, reply := range guard.StopReplies {
				if reply.State == protocol.JobFinished {
					require.Equal(t, expected, reply.Outcome.Cause)
					require.Equal(t, expected == protocol.CodeNone, reply.Outcome.Billed)
				}
			}
			require.True(t, f.host.HasUnfetchedResult(), "the gateway's report may commit first")
		})
	}
}
