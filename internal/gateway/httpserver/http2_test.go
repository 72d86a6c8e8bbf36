package httpserver

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// largeEchoHandler is echoHandler with bodies of up to 4 MiB. /age answers with the input's age in milliseconds,
// /unread refuses at once, /full has no memory for a body, /truncate fails in the middle of its response, and /bytes/N sends N bytes.
type largeEchoHandler struct {
	*echoHandler
	requestCount atomic.Int64
}

type fullReserver struct{ *echoHandler }

func (fullReserver) Reserve(int) bool { return false }

func (h *largeEchoHandler) ServeHead(exchange Exchange) BodyHandler {
	return bodyFunc(func() { h.serveRequest(exchange) })
}

func (h *largeEchoHandler) serveRequest(exchange Exchange) {
	defer exchange.Flush()
	h.requestCount.Add(1)
	exchange.SetAccount(&h.accounts[len(exchange.GetHeader().Peek("Account"))])
	path := string(exchange.GetHeader().RequestURI())
	if path == "/unread" {
		exchange.WriteResponse(http.StatusUnauthorized, nil, []byte("refused"))
		return
	}
	var reserver Reserver = h
	if path == "/full" {
		reserver = fullReserver{}
	}
	body, err := exchange.ReadBody(4<<20, reserver)
	switch size, hasSize := strings.CutPrefix(path, "/bytes/"); {
	case err != nil:
		h.RefuseRequest(exchange, err)
	case path == "/hold":
		exchange.SetDisconnectListener(h)
	case path == "/age":
		age, _ := exchange.MeasureInputAge()
		exchange.WriteResponse(http.StatusOK, nil, fmt.Append(nil, age.Milliseconds()))
	case path == "/truncate":
		exchange.StartResponse(nil, 2)
		exchange.WriteBody([]byte("a"))
		exchange.EndResponse(false)
	case hasSize:
		byteCount, _ := strconv.Atoi(size)
		exchange.SetDisconnectListener(h)
		exchange.StartStream(nil)
		exchange.WriteChunk(make([]byte, min(max(byteCount, 0), 32<<20)))
		exchange.WriteChunk([]byte("."))
		exchange.EndStream()
	default:
		exchange.WriteResponse(http.StatusOK, []byte("X-Long: "+strings.Repeat("Y", 300)+"\r\n"), body)
	}
}

func startHTTP2Server(t *testing.T, readTimeout time.Duration, options ...func(*Server)) (*fixture, *largeEchoHandler) {
	handler := new(largeEchoHandler)
	return startServerWithLimit(t, readTimeout, 8, append(options, func(server *Server) {
		handler.echoHandler = server.Handler.(*echoHandler)
		handler.disconnects = make(chan struct{}, 1<<16)
		server.Handler = handler
		server.MaxAccountOutputBytes = 24 << 20
	})...), handler
}

// frameClient sends and receives single frames. It grants no window unless told to.
type frameClient struct {
	*http2.Framer
	t            *testing.T
	conn         *client
	lastStreamID uint32
}

func encodeRequestHeader(path string, fields ...string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	fields = append([]string{":method", "POST", ":scheme", "http", ":path", path}, fields...)
	for index := 0; index < len(fields); index += 2 {
		_ = encoder.WriteField(hpack.HeaderField{Name: fields[index], Value: fields[index+1], Sensitive: true})
	}
	return block.Bytes()
}

func (f *fixture) connectHTTP2() *frameClient {
	conn := f.connect(http2.ClientPreface)
	c := &frameClient{Framer: http2.NewFramer(conn, conn.reader), t: f.t, conn: conn}
	c.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	require.NoError(f.t, errors.Join(c.WriteSettings(), c.WriteWindowUpdate(0, 1<<30)))
	c.requireSuccess()
	return c
}

func (c *frameClient) sendHeader(path string, isLast bool, fields ...string) (id uint32) {
	c.lastStreamID = c.lastStreamID + 1 | 1
	block := encodeRequestHeader(path, fields...)
	first := block[:min(len(block), maxFrameBytes)]
	require.NoError(c.t, c.WriteHeaders(http2.HeadersFrameParam{
		StreamID: c.lastStreamID, BlockFragment: first, EndStream: isLast, EndHeaders: len(first) == len(block),
	}))
	if len(first) < len(block) {
		require.NoError(c.t, c.WriteContinuation(c.lastStreamID, true, block[len(first):]))
	}
	return c.lastStreamID
}

// readResult returns the stream's status and body, or the code of its reset or of the connection's last GOAWAY.
func (c *frameClient) readResult(id uint32) (result string) {
	for {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		if goAway, isGoAway := frame.(*http2.GoAwayFrame); isGoAway && goAway.LastStreamID != maxStreamID {
			return "GOAWAY " + goAway.ErrCode.String()
		} else if frame.Header().StreamID != id {
			continue
		}
		switch frame := frame.(type) {
		case *http2.RSTStreamFrame:
			return frame.ErrCode.String()
		case *http2.MetaHeadersFrame:
			result += frame.PseudoValue("status") + " "
		case *http2.DataFrame:
			result += string(frame.Data())
		default:
			continue
		}
		if frame.Header().Flags.Has(http2.FlagDataEndStream) {
			return strings.TrimSpace(result)
		}
	}
}

func (c *frameClient) requireSuccess() {
	require.Equal(c.t, "200", c.readResult(c.sendHeader("/", true)))
}

func TestHTTP2BodiesOfEverySizeShareOneConnection(t *testing.T) {
	f, _ := startHTTP2Server(t, time.Minute)
	transport := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	client := &http.Client{Transport: transport, Timeout: time.Minute}
	source := make([]byte, 4<<20+1)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(source)
	var group sync.WaitGroup
	for _, size := range []int{0, 1, minThrottledBytes, initialWindowBytes, initialWindowBytes + 1, 4 << 20, 4<<20 + 1} {
		for _, body := range []io.Reader{bytes.NewReader(source[:size]), io.MultiReader(bytes.NewReader(source[:size]))} {
			group.Go(func() {
				response, err := client.Post("http://"+f.address+"/", "text/plain", body)
				if !assert.NoError(t, err) {
					return
				}
				defer func() { _ = response.Body.Close() }()
				actual, err := io.ReadAll(response.Body)
				assert.NoError(t, err)
				if size == len(source) {
					assert.Equal(t, http.StatusRequestEntityTooLarge, response.StatusCode)
				} else {
					assert.True(t, bytes.Equal(source[:size], actual), "size %d", size)
					assert.Equal(t, strings.Repeat("Y", 300), response.Header.Get("X-Long"))
				}
			})
		}
	}
	group.Wait()
	assert.Equal(t, 1, f.GetConnectionCount())
}

func TestHTTP2BadRequestFailsOnlyItsStream(t *testing.T) {
	f, _ := startHTTP2Server(t, 100*time.Millisecond)
	c := f.connectHTTP2()
	for _, test := range []struct {
		expected, path, body string
		fields               []string
	}{
		{"431", "/", "a", []string{"cookie", strings.Repeat("~", 30<<10)}},
		{"400", "/full", "", []string{"content-length", "1000000"}},
		{"413", "/", "", []string{"content-length", "9000000000"}},
		{"408", "/", "", []string{"content-length", "5"}},
		{"408", "/", "", nil},
		{"100 408", "/", "", []string{"expect", "100-continue"}},
		{"INTERNAL_ERROR", "/truncate", "a", nil},
		{"PROTOCOL_ERROR", "/", "a", []string{"content-length", "2"}},
		{"PROTOCOL_ERROR", "/", "abc", []string{"content-length", "2"}},
		{"PROTOCOL_ERROR", "/", "a", []string{"content-length", "+1"}},
		{"PROTOCOL_ERROR", "/", "a", []string{"transfer-encoding", "chunked"}},
		{"PROTOCOL_ERROR", "/", "a", []string{"Upper", "case"}},
		{"PROTOCOL_ERROR", "/", "a", []string{"a", "b\r\nc: d"}},
		{"PROTOCOL_ERROR", "", "a", nil},
	} {
		id := c.sendHeader(test.path, false, test.fields...)
		if test.body != "" {
			require.NoError(t, c.WriteData(id, true, []byte(test.body)))
		}
		require.Equal(t, test.expected, c.readResult(id), "%.80q", test.fields)
		c.requireSuccess()
	}
}

func TestHTTP2ThrottledBodyDelaysNoOtherStream(t *testing.T) {
	f, _ := startHTTP2Server(t, time.Minute, func(server *Server) { server.AccountBytesPerSecond = 1 << 10 })
	c := f.connectHTTP2()
	first := c.sendHeader("/", false, "content-length", "1000000", "account", "1")
	require.NoError(t, c.WriteData(first, false, make([]byte, maxFrameBytes)))
	c.requireSuccess()
	require.Eventually(
		t,
		func() bool { return time.Duration(f.handler.accounts[1].bodies.next.Load()) > time.Minute },
		time.Minute,
		time.Millisecond,
	)
	require.Equal(t, "400", c.readResult(c.sendHeader("/", false, "content-length", "1000000", "account", "1")))
	c.requireSuccess()
}

func TestHTTP2StalledReaderDelaysNoOtherStream(t *testing.T) {
	f, handler := startHTTP2Server(t, time.Minute)
	c, account := f.connectHTTP2(), &handler.accounts[1]
	const byteCount = 16 << 20
	stalled := c.sendHeader(fmt.Sprint("/bytes/", byteCount-1), true, "account", "1")
	c.requireSuccess()
	require.Eventually(
		t,
		func() bool { return account.GetUnsentBytes() == byteCount-initialWindowBytes },
		time.Minute,
		time.Millisecond,
	)

	excess := c.sendHeader(fmt.Sprint("/bytes/", byteCount), true, "account", "1")
	require.Equal(t, "ENHANCE_YOUR_CALM", c.readResult(excess))
	<-handler.disconnects
	c.requireSuccess()

	require.NoError(t, c.WriteWindowUpdate(stalled, byteCount))
	time.Sleep(50 * time.Millisecond) // The socket fills, so the stream must resume when that drains.
	receivedBytes := initialWindowBytes
	for isLast := false; !isLast; {
		frame, err := c.ReadFrame()
		require.NoError(t, err)
		receivedBytes += int(frame.Header().Length)
		isLast = frame.Header().Flags.Has(http2.FlagDataEndStream)
	}
	require.Equal(t, byteCount, receivedBytes)
	require.Zero(t, account.GetUnsentBytes())

	stalled = c.sendHeader("/bytes/100000", true, "account", "1")
	c.requireSuccess()
	f.listConnections()[0].http2.Load().sweepStreams(f.getElapsed() + writeTimeout + time.Second)
	require.Equal(t, "CANCEL", c.readResult(stalled))
	require.Zero(t, account.GetUnsentBytes())
}

func TestHTTP2RefusedStreamKeepsNoBody(t *testing.T) {
	f, handler := startHTTP2Server(t, time.Minute)
	c := f.connectHTTP2()
	require.NoError(t, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	id := c.sendHeader("/unread", false)
	require.NoError(t, c.WriteData(id, false, make([]byte, maxFrameBytes)))
	require.Eventually(t, func() bool { return handler.accounts[0].GetUnsentBytes() > 0 }, time.Minute, time.Millisecond)
	require.NoError(t, c.WriteData(id, false, make([]byte, maxFrameBytes)))
	h := f.listConnections()[0].http2.Load()
	require.Eventually(t, func() bool {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		return h.streams[id].receivedBytes == 2*maxFrameBytes && h.streams[id].body == nil
	}, 10*time.Second, time.Millisecond)
}

func TestHTTP2UnreadBodyIsResetAfterItsResponse(t *testing.T) {
	f, _ := startHTTP2Server(t, time.Minute)
	c := f.connectHTTP2()
	start := time.Now()
	id := c.sendHeader("/unread", false)
	require.Equal(t, "401 refused", c.readResult(id))
	require.Equal(t, "NO_ERROR", c.readResult(id))
	require.Greater(t, time.Since(start), sweepInterval/2)
}

func TestHTTP2BackloggedConnectionsShareARound(t *testing.T) {
	f, handler := startHTTP2Server(t, time.Minute)
	var clients []*frameClient
	for range 7 {
		clients = append(clients, f.connectHTTP2())
	}
	f.blockRounds.Lock()
	f.Loop.RequestRound()
	time.Sleep(20 * time.Millisecond)
	for _, c := range clients {
		for range MaxStreams {
			c.sendHeader("/hold", true)
		}
	}
	var roundCounts []int64
	f.onRound = func() { roundCounts = append(roundCounts, handler.requestCount.Load()) }
	f.blockRounds.Unlock()
	require.Eventually(
		t,
		func() bool { return handler.requestCount.Load() == 7*(MaxStreams+1) },
		time.Minute,
		time.Millisecond,
	)
	f.blockRounds.Lock()
	defer f.blockRounds.Unlock()
	require.LessOrEqual(t, roundCounts[4]-roundCounts[3], int64(maxFramesPerRound))
}

func TestHTTP2ResetAndCloseAreDisconnects(t *testing.T) {
	f, handler := startHTTP2Server(t, time.Minute)
	c := f.connectHTTP2()
	for range MaxStreams {
		c.sendHeader("/hold", true)
	}
	require.Equal(t, "REFUSED_STREAM", c.readResult(c.sendHeader("/", true)))
	require.NoError(t, c.WriteRSTStream(3, http2.ErrCodeCancel))
	<-handler.disconnects
	c.requireSuccess()
	require.Empty(t, handler.disconnects)
	require.NoError(t, c.conn.Close())
	require.Eventually(t, func() bool { return len(handler.disconnects) == MaxStreams-1 && f.GetConnectionCount() == 0 },
		time.Minute, time.Millisecond)
}

func TestHTTP2CancellationsDoNotCloseTheConnection(t *testing.T) {
	f, handler := startHTTP2Server(t, time.Minute)
	c := f.connectHTTP2()
	f.blockRounds.Lock()
	f.Loop.RequestRound()
	time.Sleep(20 * time.Millisecond)
	require.NoError(t, c.WriteRSTStream(c.sendHeader("/hold", true), http2.ErrCodeCancel))
	f.blockRounds.Unlock()
	c.requireSuccess()
	require.EqualValues(t, 2, handler.requestCount.Load(), "a request whose reset has arrived is not served")
	for range 10 * controlCreditsPerSweep {
		require.NoError(t, c.WriteRSTStream(c.sendHeader("/hold", true), http2.ErrCodeCancel))
	}
	c.requireSuccess()
}

func TestHTTP2FloodOfFramesClosesTheConnection(t *testing.T) {
	for name, write := range map[string]func(*http2.Framer) error{
		"PING":          func(f *http2.Framer) error { return f.WritePing(false, [8]byte{}) },
		"SETTINGS":      func(f *http2.Framer) error { return f.WriteSettings() },
		"RST_STREAM":    func(f *http2.Framer) error { return f.WriteRSTStream(1, http2.ErrCodeCancel) },
		"WINDOW_UPDATE": func(f *http2.Framer) error { return f.WriteWindowUpdate(0, 1) },
		"PRIORITY":      func(f *http2.Framer) error { return f.WritePriority(1, http2.PriorityParam{}) },
		"empty DATA":    func(f *http2.Framer) error { return f.WriteData(1, false, nil) },
		"CONTINUATION":  func(f *http2.Framer) error { return f.WriteContinuation(3, false, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := startHTTP2Server(t, time.Minute)
			c := f.connectHTTP2()
			if name == "CONTINUATION" {
				require.NoError(t, c.WriteHeaders(http2.HeadersFrameParam{StreamID: 3}))
			}
			var flood bytes.Buffer
			for framer := http2.NewFramer(&flood, nil); flood.Len() < 1<<20; {
				require.NoError(t, write(framer))
			}
			c.conn.send(flood.String())
			require.Equal(t, "GOAWAY ENHANCE_YOUR_CALM", c.readResult(maxStreamID))
		})
	}
}

func TestHTTP2DrainServesRequestsThatCrossTheGoAway(t *testing.T) {
	f, _ := startHTTP2Server(t, time.Minute)
	c := f.connectHTTP2()
	open := c.sendHeader("/", false)
	c.requireSuccess()
	f.Drain()
	for isGoAway := false; !isGoAway; {
		frame, err := c.ReadFrame()
		require.NoError(t, err)
		_, isGoAway = frame.(*http2.GoAwayFrame)
	}
	c.requireSuccess()
	require.NoError(t, c.WriteData(open, true, []byte("late")))
	require.Equal(t, "200 late", c.readResult(open))
	frame, err := c.ReadFrame()
	require.NoError(t, err)
	require.Equal(t, c.lastStreamID, frame.(*http2.GoAwayFrame).LastStreamID)
	_, err = c.ReadFrame()
	require.ErrorIs(t, err, io.EOF)
}

func TestHTTP2RequestsKeepTheirArrivalsThroughAPause(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux records the arrival of TCP packets")
	}
	f, _ := startHTTP2Server(t, time.Minute)
	c := f.connectHTTP2()
	const interval = 200 * time.Millisecond
	f.blockRounds.Lock()
	f.Loop.RequestRound()
	time.Sleep(interval)
	var ids []uint32
	var sendTimes []time.Time
	for range 3 {
		sendTimes = append(sendTimes, time.Now())
		ids = append(ids, c.sendHeader("/age", true))
		for range 40 { // The kernel merges up to 17 packets, under the time of the last.
			time.Sleep(100 * time.Microsecond)
			c.sendHeader("/", true, "padding", strings.Repeat("~", 200))
		}
		time.Sleep(interval)
	}
	f.blockRounds.Unlock()
	for index, id := range ids {
		var ageMs int64
		_, err := fmt.Sscanf(c.readResult(id), "200 %d", &ageMs)
		require.NoError(t, err)
		assert.Greater(t, ageMs, int64(len(ids)-index)*interval.Milliseconds()-50)
		assert.LessOrEqual(t, ageMs, time.Since(sendTimes[index]).Milliseconds())
	}
}

// FuzzHTTP2Connection checks that any frames leave no stream, charge or connection behind.
func FuzzHTTP2Connection(f *testing.F) {
	for _, path := range []string{"/", "/hold", "/full", "/truncate", "/bytes/99999"} {
		var frames bytes.Buffer
		framer := http2.NewFramer(&frames, nil)
		block := encodeRequestHeader(path, "content-length", "2")
		require.NoError(f, errors.Join(
			framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1}),
			framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block[:5], PadLength: 2}),
			framer.WriteContinuation(1, true, block[5:]),
			framer.WriteDataPadded(1, true, []byte("ab"), []byte{0}),
			framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: block, EndHeaders: true}),
			framer.WriteWindowUpdate(1, 5),
			framer.WritePing(false, [8]byte{}),
			framer.WriteRSTStream(3, http2.ErrCodeCancel),
		))
		f.Add(frames.String(), uint8(frames.Len()-20))
	}
	f.Fuzz(func(t *testing.T, frames string, split uint8) {
		if len(frames) > 16<<10 || strings.Contains(frames, "account") {
			t.Skip("the input must fit the socket's buffer and leave the choice of account to the handler")
		}
		server, handler := startHTTP2Server(t, time.Minute)
		boundary := min(int(split), len(frames))
		first := server.connect(http2.ClientPreface + frames[:boundary])
		_, _ = first.reader.Peek(1)
		_, _ = io.WriteString(first, frames[boundary:]) // The server may have closed already.
		second := server.connectHTTP2()
		_ = first.Conn.(*net.TCPConn).CloseWrite()
		if _, err := io.Copy(io.Discard, first); err != nil {
			require.ErrorContains(t, err, "reset")
		}
		second.requireSuccess()
		require.Eventually(t, func() bool {
			return server.GetConnectionCount() == 1 && handler.accounts[0].GetUnsentBytes() == 0
		}, 10*time.Second, time.Millisecond)
	})
}

func TestHTTP2DrainDeliversTheResponseInTheKernelBuffer(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the unacknowledged output of a socket")
	}
	const byteCount = 1 << 20
	f, _ := startHTTP2Server(t, time.Minute)
	c := f.connectHTTP2()
	require.NoError(t, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2 * byteCount}))
	id := c.sendHeader(fmt.Sprint("/bytes/", byteCount), true)
	f.Drain()
	time.Sleep(6 * sweepInterval)
	// A closed socket would answer this frame with RST, and discard its unsent output.
	require.NoError(t, c.WriteWindowUpdate(0, 1))
	require.Len(t, c.readResult(id), len("200 ")+byteCount+len("."))
	require.Equal(t, "GOAWAY NO_ERROR", c.readResult(id))
}

func TestHTTP2StreamThatWaitsForItsTurnOnASlowLinkDoesNotTimeOut(t *testing.T) {
	const streamCount, byteCount = 8, 30_000
	f, _ := startHTTP2Server(t, time.Minute)
	conn := f.connect(http2.ClientPreface)
	c := &frameClient{Framer: http2.NewFramer(conn, conn.reader), t: t, conn: conn}
	require.NoError(t, c.WriteSettings())
	for range streamCount {
		c.sendHeader(fmt.Sprint("/bytes/", byteCount), true)
	}
	readData := func(expectedBytes int) {
		for expectedBytes > 0 {
			frame, err := c.ReadFrame()
			require.NoError(t, err)
			require.NotEqual(t, http2.FrameRSTStream, frame.Header().Type)
			if data, isData := frame.(*http2.DataFrame); isData {
				expectedBytes -= len(data.Data())
			}
		}
	}
	const firstBytes = initialWindowBytes + drainStepBytes
	require.NoError(t, c.WriteWindowUpdate(0, drainStepBytes))
	readData(firstBytes)

	// The connection has made progress, but no stream has sent drainStepBytes within writeTimeout.
	h := f.listConnections()[0].http2.Load()
	h.mutex.Lock()
	for _, s := range h.streams {
		s.writeDeadline = 0
	}
	h.mutex.Unlock()
	time.Sleep(3 * sweepInterval)
	require.NoError(t, c.WriteWindowUpdate(0, streamCount*byteCount))
	readData(streamCount*(byteCount+len(".")) - firstBytes)
}
