package httpserver

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefusedBodyIsSkippedAndItsConnectionStaysUsable(t *testing.T) {
	c := startServer(t, time.Minute).connect("")
	for _, bodyBytes := range []int{1, MaxHeaderBytes, 300_000, maxKeptDiscardBytes} {
		smuggled := formatPost("/", "", "smuggled")
		body := strings.Repeat(smuggled, bodyBytes/len(smuggled)+1)[:bodyBytes]
		request := formatPost("/refuse", "", body)
		c.send(strings.TrimSuffix(request, body))
		c.requireResponse(400, "")
		c.send(body + request + formatPost("/", "", "next"))
		c.requireResponse(400, "")
		c.requireResponse(200, "next")
	}
}

func TestRefusedBodyThatNeverEndsTimesOut(t *testing.T) {
	f := startServer(t, sweepInterval)
	c := f.connect(strings.TrimSuffix(formatPost("/refuse", "", "ab"), "b"))
	c.requireResponse(400, "")
	c.requireClosed()
	require.Zero(t, f.GetEvictionCount())
}
