package results_test

import (
	"log/slog"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
)

func TestOutcomeFromAnotherWorkerIsIgnored(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2000)
	request := newStream(first, "first", 16)
	request.body = `{"model":"sim","max_tokens":16,"messages":[{"role":"user","content":"a"}]}`
	request.isAsync = true
	require.Equal(t, http.StatusAccepted, c.send(request, nil).status)

	arguments := c.GetFile().FindNode(worker).Argv
	credentials, err := pki.Load(arguments[slices.Index(arguments, "--credentials")+1])
	require.NoError(t, err)
	otherWorker := &transport.Endpoint{Credentials: credentials, Incarnation: transport.NewIncarnation(),
		Logger: slog.New(slog.DiscardHandler), Lineage: transport.NewFollowerTracker()}
	conn, err := otherWorker.Dial(t.Context(), c.GetFile().FindNode("guard-1").Address, pki.RoleGuard)
	require.NoError(t, err)
	defer conn.Close()
	conn.Send(protocol.FrameStopReply, &protocol.StopReply{Incarnation: otherWorker.Incarnation, Ticket: 1,
		Assignment: 1, State: protocol.JobFinished, Outcome: protocol.Outcome{CompletionTokens: 999}})

	status := c.send(newLookup(first, assured, request.key), nil)
	require.EqualValues(t, 16, status.get("usage.completion_tokens").Int(), status)
}
