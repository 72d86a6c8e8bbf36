package deploy_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/deploy"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/testing/testenv"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

const haproxyMaxConnections = 200

// pausedWeight makes a stub answer no check.
const pausedWeight = -1

// startGatewayStub serves a real operations server with the given weight, and an API that answers with name.
// On /endless, output follows until the client leaves. /pending never answers, and counts in pendingCount until then.
// /connection answers with the address of HAProxy's connection, once the request body has ended.
// /truncated closes the connection within a chunked body.
// /lost drops every later packet of its connection, as a lost machine does.
// It returns the rest of a server line.
func startGatewayStub(t *testing.T, name string, weight, pendingCount *atomic.Int64) string {
	operations := ops.New()
	operations.SetReadiness(func() error { return nil })
	operations.SetWeight(func() int {
		for weight.Load() == pausedWeight && t.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		return int(weight.Load())
	})
	operationsServer := httptest.NewServer(operations.Mux)
	t.Cleanup(operationsServer.Close)
	api := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/endless":
			for err := error(nil); err == nil; {
				_, err = writer.Write(make([]byte, 64<<10))
			}
		case "/truncated":
			_, _ = io.WriteString(writer, "data: {}\n\n")
			_ = http.NewResponseController(writer).Flush()
			panic(http.ErrAbortHandler)
		case "/lost":
			conn, _, err := http.NewResponseController(writer).Hijack()
			if assert.NoError(t, err) {
				t.Cleanup(func() { _ = conn.Close() })
				assert.NoError(t, dropPackets(conn.(*net.TCPConn)))
			}
		case "/pending":
			// Over HTTP/1.1, net/http detects a disconnect only after the request body has been read.
			_, _ = io.Copy(io.Discard, request.Body)
			pendingCount.Add(1)
			<-request.Context().Done()
			pendingCount.Add(-1)
		case "/connection":
			pendingCount.Add(1)
			_, _ = io.Copy(io.Discard, request.Body)
			pendingCount.Add(-1)
			_, _ = io.WriteString(writer, name+" "+request.RemoteAddr)
		default:
			_, _ = io.WriteString(writer, name)
		}
	}))
	api.Config.Protocols = new(http.Protocols)
	api.Config.Protocols.SetUnencryptedHTTP2(true)
	api.Config.Protocols.SetHTTP1(true)
	api.Start()
	t.Cleanup(api.Close)
	return fmt.Sprintf(
		"%s port %d agent-port %[2]d",
		api.Listener.Addr(),
		operationsServer.Listener.Addr().(*net.TCPAddr).Port,
	)
}

// startHAProxy runs the shipped configuration in front of two stubs, and returns its URL.
func startHAProxy(t *testing.T, firstWeight, secondWeight, pendingCount *atomic.Int64) string {
	firstServer := startGatewayStub(t, "first", firstWeight, pendingCount)
	secondServer := startGatewayStub(t, "second", secondWeight, pendingCount)
	config := strings.NewReplacer(
		"gateway-1.internal:8080 port 9101 agent-port 9101", firstServer,
		"gateway-2.internal:8080 port 9101 agent-port 9101", secondServer,
	).Replace(deploy.HAProxyConfig)
	firstWeight.Store(100)
	secondWeight.Store(100)
	return runHAProxy(t, config)
}

// runHAProxy runs config on a port of its own, and returns its URL.
func runHAProxy(t *testing.T, config string, arguments ...string) string {
	haproxy := testenv.RequireProgram(t, "haproxy")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listenerFile, err := listener.(*net.TCPListener).File()
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	config = strings.Replace(config, "bind :8000", "bind fd@3", 1)
	path := filepath.Join(t.TempDir(), "haproxy.cfg")
	// Each thread has its own connections to the gateways.
	config = fmt.Sprintf("global\n    nbthread 1\n    maxconn %d\n%s", haproxyMaxConnections, config)
	require.NoError(t, os.WriteFile(path, []byte(config), 0o600))
	command := exec.CommandContext(t.Context(), haproxy, append([]string{"-db", "-f", path}, arguments...)...)
	command.ExtraFiles = []*os.File{listenerFile}
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The context has killed it.
	require.NoError(t, listenerFile.Close())
	return "http://" + listener.Addr().String()
}

func TestHAProxyLetsNoSlowReaderBlockAnotherClient(t *testing.T) {
	url := startHAProxy(t, new(atomic.Int64), new(atomic.Int64), new(atomic.Int64))
	const slowReaderCount = 8 // Each gateway gets one, except once in 128 runs.
	for range slowReaderCount {
		client := &http.Client{Transport: new(http.Transport), Timeout: time.Minute}
		response, err := client.Get(url + "/endless")
		require.NoError(t, err)
		t.Cleanup(func() { _ = response.Body.Close() })
	}
	for _, transport := range []*http.Transport{{DisableKeepAlives: true}, {}} {
		t.Cleanup(transport.CloseIdleConnections)
		client := &http.Client{Transport: transport, Timeout: 5 * time.Second}
		for range 50 {
			response, err := client.Get(url)
			require.NoError(t, err)
			_, err = io.ReadAll(response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			time.Sleep(10 * time.Millisecond) // The slow readers' buffers fill meanwhile.
		}
	}
}

func TestHAProxyPassesOnAClientsDisconnect(t *testing.T) {
	var pendingCount atomic.Int64
	url := startHAProxy(t, new(atomic.Int64), new(atomic.Int64), &pendingCount)
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	require.NoError(t, err)
	_, err = io.WriteString(conn, "POST /pending HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\n{}")
	require.NoError(t, err)
	testsupport.WaitUntil(t, time.Minute, 10*time.Millisecond, "the request arrives", func() bool {
		return pendingCount.Load() == 1
	})
	require.NoError(t, conn.Close())
	testsupport.WaitUntil(t, 5*time.Second, 10*time.Millisecond, "the request is cancelled", func() bool {
		return pendingCount.Load() == 0
	})
}

// A flood of HTTP/1.1 clients saturates HAProxy if their new connections each cost one to a gateway.
func TestHAProxyReusesGatewayConnectionsForManyNewClients(t *testing.T) {
	var pendingCount atomic.Int64
	address := strings.TrimPrefix(startHAProxy(t, new(atomic.Int64), new(atomic.Int64), &pendingCount), "http://")
	const roundCount, clientsPerRound = 4, haproxyMaxConnections / 5
	gatewayConnections := make(map[string]bool)
	for range roundCount {
		var clients []net.Conn
		for range clientsPerRound {
			client, err := net.Dial("tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = client.Close() })
			_, err = io.WriteString(client, "POST /connection HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\n{")
			require.NoError(t, err)
			clients = append(clients, client)
		}
		testsupport.WaitUntil(t, time.Minute, time.Millisecond, "the requests arrive", func() bool {
			return pendingCount.Load() == clientsPerRound
		})
		for _, client := range clients {
			_, err := io.WriteString(client, "}")
			require.NoError(t, err)
			response, err := http.ReadResponse(bufio.NewReader(client), nil)
			require.NoError(t, err)
			gatewayConnection, err := io.ReadAll(response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			gatewayConnections[string(gatewayConnection)] = true
		}
	}
	// Each of the two gateways can get all requests of a round.
	require.LessOrEqual(t, len(gatewayConnections), 2*clientsPerRound)
}

// countFirstGateway returns how many of 100 requests the first stub answers.
func countFirstGateway(t *testing.T, url string) (count int) {
	for range 100 {
		response, err := http.Get(url)
		require.NoError(t, err)
		name, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
		if string(name) == "first" {
			count++
		}
	}
	return count
}

func TestHAProxyAvoidsAPausedGatewayButNeverAll(t *testing.T) {
	var firstWeight, secondWeight atomic.Int64
	url := startHAProxy(t, &firstWeight, &secondWeight, new(atomic.Int64))
	require.Positive(t, countFirstGateway(t, url))
	firstWeight.Store(pausedWeight)
	testsupport.WaitUntil(t, 2*time.Second, 50*time.Millisecond, "the first gateway is out", func() bool {
		return countFirstGateway(t, url) == 0
	})
	secondWeight.Store(pausedWeight)
	testsupport.WaitUntil(t, time.Minute, 50*time.Millisecond, "both gateways are used", func() bool {
		return countFirstGateway(t, url) > 0
	})
}

func TestHAProxyEndsOnlyTheRequestsOfALostGateway(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("dropping a connection's packets needs a socket filter of Linux")
	}
	t.Parallel()
	var firstWeight, secondWeight, pendingCount atomic.Int64
	url := startHAProxy(t, &firstWeight, &secondWeight, &pendingCount)
	pending, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = pending.Close() })
	_, err = io.WriteString(pending, "GET /pending HTTP/1.1\r\nHost: a\r\n\r\n")
	require.NoError(t, err)
	testsupport.WaitUntil(t, time.Minute, 10*time.Millisecond, "the request arrives", func() bool {
		return pendingCount.Load() == 1
	})
	firstWeight.Store(pausedWeight)
	secondWeight.Store(pausedWeight)

	response, err := (&http.Client{Timeout: time.Minute}).Post(url+"/lost", "", nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	assert.Equal(t, http.StatusBadGateway, response.StatusCode)
	assert.EqualValues(t, 1, pendingCount.Load(), "a gateway that only fails its checks keeps its request")
}

func TestHAProxyFollowsTheWeights(t *testing.T) {
	var firstWeight, secondWeight atomic.Int64
	url := startHAProxy(t, &firstWeight, &secondWeight, new(atomic.Int64))
	for _, step := range []struct{ first, second, minCount, maxCount int }{{5, 100, 0, 10}, {100, 5, 90, 100}, {100, 100, 35, 65}} {
		firstWeight.Store(int64(step.first))
		secondWeight.Store(int64(step.second))
		testsupport.WaitUntil(t, time.Minute, 50*time.Millisecond, fmt.Sprintf("the shares are %+v", step), func() bool {
			count := countFirstGateway(t, url)
			return count >= step.minCount && count <= step.maxCount
		})
	}
}

func TestHAProxyShowsNoTruncatedStreamAsComplete(t *testing.T) {
	url := startHAProxy(t, new(atomic.Int64), new(atomic.Int64), new(atomic.Int64))
	require.Contains(t, deploy.HAProxyConfig, `"ssl crt FILE alpn http/1.1"`)
	for _, isHTTP2 := range []bool{false, true} {
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetHTTP1(!isHTTP2)
		transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
		t.Cleanup(transport.CloseIdleConnections)
		response, err := (&http.Client{Transport: transport, Timeout: time.Minute}).Get(url + "/truncated")
		require.NoError(t, err)
		_, err = io.ReadAll(response.Body)
		require.NoError(t, response.Body.Close())
		if isHTTP2 {
			require.Equal(t, http.StatusHTTPVersionNotSupported, response.StatusCode, "read error: %v", err)
		} else {
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		}
	}
}
