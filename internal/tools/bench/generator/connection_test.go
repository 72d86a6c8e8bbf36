package generator

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// It changes a limit of the process, and so must not be parallel.
func TestIdleConnectionYieldsItsDescriptor(t *testing.T) {
	server := httptest.NewUnstartedServer(nil) // Its listener accepts nothing, and so takes no descriptor.
	defer server.Close()
	g := &generator{config: Config{Scenario: new(scenario.Scenario)}}
	var err error
	g.poller, err = newPoller()
	require.NoError(t, err)
	defer func() { assert.NoError(t, g.poller.close()) }()
	for range 2 {
		p, err := newPool("http://"+server.Listener.Addr().String(), nil, false)
		require.NoError(t, err)
		g.pools = append(g.pools, p)
	}
	idle, _ := g.connect(g.pools[0])
	require.NotNil(t, idle)
	g.releaseConnection(idle)
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: uint64(idle.descriptor + 1), Max: limit.Max}))
	_, earlyFailure := g.connect(g.pools[1])
	g.tickTime += minSurplusAge
	_, firstFailure := g.connect(g.pools[1])
	_, secondFailure := g.connect(g.pools[1])
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit))
	g.closeExpired(0)

	assert.Equal(t, history.FailureNotSent, earlyFailure)
	assert.Equal(t, history.FailureNone, firstFailure)
	assert.Empty(t, g.pools[0].idle)
	assert.Equal(t, history.FailureNotSent, secondFailure)
}

func TestUntrustedCertificateEndsTheRun(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	err := Run(t.Context(), Config{
		Scenario: &scenario.Scenario{Client: scenario.Client{Connections: 1}, Phases: make([]scenario.Phase, 1)},
		Run: &history.Run{
			Start: time.Now().Add(time.Second).UnixMicro(), Phases: []history.Phase{{Seconds: 60}}, Generators: 1,
		},
		GatewayURLs:    []string{server.URL},
		Directory:      t.TempDir(),
		ReportProgress: func(Progress) {},
	})
	require.ErrorContains(t, err, "certificate")
}
