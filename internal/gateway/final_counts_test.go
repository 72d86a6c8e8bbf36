package gateway_test

import (
	"bufio"
	"encoding/csv"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

// isRefusalReported reports whether a row from firstWindow to lastWindow counts a refusal or is marked as incomplete.
func (c *cluster) isRefusalReported(t *testing.T, firstWindow, lastWindow int64) (isMarked bool) {
	require.True(t, wait.Until(t.Context(), waitTimeout, 200*time.Millisecond, func() (hasLaterCompleteRow bool) {
		c.sendOnce(t, call{path: "/v1/completions", body: `{"model": "sim", "prompt": "Hello"}`})
		rows, err := csv.NewReader(strings.NewReader(c.runCommand(t, "report", "--csv"))).ReadAll()
		require.NoError(t, err)
		isMarked = false
		for _, row := range rows[1:] {
			getField := func(name string) string { return row[slices.Index(rows[0], name)] }
			start, err := time.Parse(time.RFC3339, getField("time"))
			require.NoError(t, err)
			if isComplete := getField("incomplete") == "false"; start.Unix() > lastWindow {
				hasLaterCompleteRow = hasLaterCompleteRow || isComplete
			} else if start.Unix() >= firstWindow {
				isMarked = isMarked || !isComplete || getField("shed") != "0"
			}
		}
		return hasLaterCompleteRow
	}))
	return isMarked
}

// uploadAfterDrainTimeout stops a new gateway, and completes a request to it in window, after its drain timeout.
// isRefused is false if the gateway has closed the connection first.
func (c *cluster) uploadAfterDrainTimeout(t *testing.T) (window int64, isRefused bool) {
	// uploadDelay exceeds the time for a commit of the final counts, and is below that for which connections stay open.
	const body, uploadDelay = `{"model": "sim", "prompt": "Hello"}`, 200 * time.Millisecond
	argv, addresses := c.getNode(t, "gateway-1").Argv, testsupport.FindFreeAddresses(t, 2)
	gateway := exec.CommandContext(t.Context(), argv[0], "gateway", "--name", "stopping",
		"--credentials", argv[slices.Index(argv, "--credentials")+1], "--guards", argv[slices.Index(argv, "--guards")+1],
		"--listen", addresses[0], "--ops-listen", addresses[1], "--drain-delay", "0s", "--drain-timeout", "100ms")
	logPipe, err := gateway.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, gateway.Start())
	t.Cleanup(func() { _ = gateway.Wait() })
	waitUntil(t, func() bool {
		response, err := c.open(t.Context(), t,
			call{url: "http://" + addresses[0], method: http.MethodGet, path: "/v1/contracts"})
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", addresses[0])
	require.NoError(t, err)
	defer func() { _ = connection.Close() }()
	require.NoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
	reader := bufio.NewReader(connection)
	sendText := func(text string) (status int) {
		_, _ = io.WriteString(connection, text) // The read fails too.
		if response, err := http.ReadResponse(reader, nil); err == nil && response.Body.Close() == nil {
			status = response.StatusCode
		}
		return status
	}
	require.Equal(t, http.StatusContinue, sendText(fmt.Sprintf("POST /v1/completions HTTP/1.1\r\nHost: gateway\r\n"+
		"Authorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n",
		c.GetFile().APIKeys["acme"], len(body))))

	require.NoError(t, gateway.Process.Signal(syscall.SIGTERM))
	for lines := bufio.NewScanner(logPipe); lines.Scan(); {
		if strings.Contains(lines.Text(), "drain timeout expired") {
			time.Sleep(uploadDelay)
			window = time.Now().Unix()
			isRefused = sendText(body) == http.StatusServiceUnavailable
		}
	}
	return window, isRefused
}

func TestReportMarksARefusalAfterTheDrainTimeout(t *testing.T) {
	c := startCluster(t, devcluster.Options{Guards: 1, Gateways: 1, Workers: 1})
	var window int64
	waitUntil(t, func() (isRefused bool) {
		window, isRefused = c.uploadAfterDrainTimeout(t)
		return isRefused
	})
	// Cluster time can differ from the test's by a few milliseconds.
	require.True(t, c.isRefusalReported(t, window-1, time.Now().Unix()+1))
}
