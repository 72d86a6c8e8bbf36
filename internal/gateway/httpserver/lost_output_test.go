package httpserver

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// capturingHandler leaves the exchange of /hold open, and passes it to the test.
type capturingHandler struct {
	*echoHandler
	exchanges chan Exchange
}

func (h capturingHandler) ServeHead(exchange Exchange) BodyHandler {
	return bodyFunc(func() { h.serveRequest(exchange) })
}

func (h capturingHandler) serveRequest(exchange Exchange) {
	isHeld := string(exchange.GetHeader().RequestURI()) == "/hold"
	h.echoHandler.serveRequest(exchange)
	if isHeld {
		h.exchanges <- exchange
	}
}

// The client reads all output until the server has read the frames before its RST_STREAM.
func TestOutputIsNotLostIfTheClientsOwnFramesDelayItsReset(t *testing.T) {
	exchanges := make(chan Exchange, 1)
	f := startServerWithLimit(t, time.Minute, 8, func(server *Server) {
		server.Handler = capturingHandler{server.Handler.(*echoHandler), exchanges}
	})
	c := f.connectHTTP2()
	closedStreamID := c.lastStreamID
	openStreamID := c.sendHeader("/hold", true)
	exchange := <-exchanges
	f.blockRounds.Lock()
	f.onRound = func() { time.Sleep(20 * time.Millisecond) }
	f.blockRounds.Unlock()

	var frames bytes.Buffer
	framer := http2.NewFramer(&frames, nil)
	for range 16 * maxFramesPerRound {
		require.NoError(t, framer.WriteData(closedStreamID, false, []byte("a")))
	}
	require.NoError(t, framer.WriteRSTStream(openStreamID, http2.ErrCodeCancel))
	c.conn.send(frames.String())
	time.Sleep(20 * time.Millisecond)
	exchange.MarkOutput()
	exchange.StartStream(nil)
	exchange.WriteChunk([]byte("content"))
	exchange.Flush()

	for isData := false; !isData; {
		frame, err := c.ReadFrame()
		require.NoError(t, err)
		_, isData = frame.(*http2.DataFrame)
	}
	<-f.handler.disconnects
	require.False(t, exchange.IsMarkedOutputLost())
}
