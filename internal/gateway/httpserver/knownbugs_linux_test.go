package httpserver

import (
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestRequestsTimeIncludesTheWaitOfItsHandshake(t *testing.T) {
	const reason = "the request's age leaves out its handshake"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // There is then one turn at a time.
		const turnTime = 2 * time.Second
		ages := make(chan time.Duration, 1)
		f := startTLSServer(t, 8, func(s *Server) {
			s.Handler = &ageHandler{onBody: func(conn Exchange) {
				age, _ := conn.MeasureInputAge()
				ages <- age
				conn.WriteResponse(http.StatusOK, nil, nil)
				conn.Flush()
			}}
		})
		running := f.Loop.NewTask(eventloop.PriorityNormal, nil)
		running.BeginTurn()
		time.AfterFunc(turnTime, running.EndTurn)
		f.connectSecurely(formatPost("/", "", "a")).requireResponse(http.StatusOK, "")
		require.Greater(t, <-ages, turnTime*3/4, reason)
	})
}
