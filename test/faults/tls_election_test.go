package faults

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

// With a key of 4,096 bits, the handshakes of tlsRequestRate need several cores, and its requests a tenth of one. So the
// outcome does not depend on the machine's speed. The test counts requests, and has no bound on latency.
const (
	tlsKeyBits     = 4096
	tlsRequestRate = 1000
	clientTimeout  = 2 * time.Second
)

// writeRSACertificate returns the gateway's flags for a new certificate, and a client configuration that trusts it.
func writeRSACertificate(t *testing.T) (flags []string, config *tls.Config) {
	key, err := rsa.GenerateKey(rand.Reader, tlsKeyBits)
	require.NoError(t, err)
	template := &x509.Certificate{DNSNames: []string{"localhost"}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	for flag, block := range map[string]*pem.Block{
		"--tls-cert": {Type: "CERTIFICATE", Bytes: certificate},
		"--tls-key":  {Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)},
	} {
		path := filepath.Join(t.TempDir(), "tls.pem")
		require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(block), 0o600))
		flags = append(flags, flag, path)
	}
	parsed, err := x509.ParseCertificate(certificate)
	require.NoError(t, err)
	config = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "localhost", CurvePreferences: []tls.CurveID{tls.X25519}}
	config.RootCAs.AddCert(parsed)
	return flags, config
}

// openLoopClient sends each request on an idle HTTP/1.1 connection, or else on one that it dials for it.
type openLoopClient struct {
	address, request string
	config           *tls.Config
	idle             chan net.Conn
	// streakLength counts the latest requests in a row that got status 200.
	streakLength, dialCount atomic.Int64
}

func (c *openLoopClient) sendLoad(ctx context.Context) {
	var requests sync.WaitGroup
	for ticker := time.NewTicker(10 * time.Millisecond); ctx.Err() == nil; <-ticker.C {
		for range tlsRequestRate / 100 {
			requests.Go(func() {
				if c.sendRequest() {
					c.streakLength.Add(1)
				} else {
					c.streakLength.Store(0)
				}
			})
		}
	}
	requests.Wait()
	for len(c.idle) > 0 {
		_ = (<-c.idle).Close()
	}
}

func (c *openLoopClient) sendRequest() (isCompleted bool) {
	deadline := time.Now().Add(clientTimeout)
	var conn net.Conn
	select {
	case conn = <-c.idle:
	default:
		c.dialCount.Add(1)
		dialed, err := tls.DialWithDialer(&net.Dialer{Deadline: deadline}, "tcp", c.address, c.config)
		if err != nil {
			return false
		}
		conn = dialed
	}
	_ = conn.SetDeadline(deadline)
	_, _ = io.WriteString(conn, c.request) // The read fails too.
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err == nil {
		_, err = io.Copy(io.Discard, response.Body)
		_ = response.Body.Close()
	}
	if err != nil || response.Close {
		_ = conn.Close()
	} else {
		c.idle <- conn
	}
	return err == nil && response.StatusCode == http.StatusOK
}

// requireRecovery waits for more successes in a row than can be open within clientTimeout.
func (c *openLoopClient) requireRecovery(t *testing.T, cause string) {
	c.streakLength.Store(0)
	testsupport.WaitUntil(t, time.Minute, 10*time.Millisecond, "all requests succeed after "+cause,
		func() bool { return c.streakLength.Load() > int64(tlsRequestRate*clientTimeout.Seconds()) })
}

func findShardLeader(t *testing.T, cluster *devcluster.Cluster) (name string) {
	testsupport.WaitUntil(t, time.Minute, 100*time.Millisecond, "status names a leader", func() bool {
		// The exit status also reports problems.
		output, _ := exec.CommandContext(t.Context(), os.Args[0], "status", "--json", "--cluster", cluster.GetFilePath()).
			Output()
		var status struct{ Shards []struct{ Leader string } }
		if json.Unmarshal(output, &status) == nil && len(status.Shards) > 0 {
			name = status.Shards[0].Leader
		}
		return name != ""
	})
	return name
}

func TestTLSGatewayRecoversFromItsStartAndFromAnElection(t *testing.T) {
	tenantsPath := filepath.Join(t.TempDir(), "tenants.yaml")
	require.NoError(t, os.WriteFile(tenantsPath, fmt.Appendf(nil,
		"tenants: [{name: acme, contracts: [{model: sim, floor_rps: %d, deadline_ms: 1000}]}]", 2*tlsRequestRate), 0o600))
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{Directory: t.TempDir(), TenantsFile: tenantsPath,
		Gateways: 1, Workers: 2, Slots: 128, CapacityRPS: 4 * tlsRequestRate, ServiceTimeMS: 2})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	flags, config := writeRSACertificate(t)
	require.NoError(t, cluster.RestartNode("gateway-1", append(flags, "--gomaxprocs", "1")...))

	file := cluster.GetFile()
	const body = `{"model":"sim","max_tokens":16,"messages":[{"role":"user","content":"Hello"}]}`
	client := &openLoopClient{address: file.FindNode("gateway-1").Address, config: config,
		idle: make(chan net.Conn, 1<<16),
		request: fmt.Sprintf("POST /v1/chat/completions HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n"+
			"Content-Length: %d\r\n\r\n%s", file.APIKeys["acme"], len(body), body)}
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	load.Go(func() { client.sendLoad(t.Context()) })
	client.requireRecovery(t, "the start")

	// The followers pause too, so that the election lasts until the client has dialed for many requests.
	leader := findShardLeader(t, cluster)
	signalFollowers := func(signal os.Signal) {
		for _, node := range file.Nodes {
			if node.Role == pki.RoleGuard && node.Name != leader {
				require.NoError(t, cluster.SignalNode(node.Name, signal))
			}
		}
	}
	require.NoError(t, cluster.KillNode(leader))
	signalFollowers(syscall.SIGSTOP)
	dialCount := client.dialCount.Load()
	for start := time.Now(); client.dialCount.Load() < dialCount+tlsRequestRate/2 && time.Since(start) < clientTimeout; {
		time.Sleep(time.Millisecond)
	}
	signalFollowers(syscall.SIGCONT)
	client.requireRecovery(t, "the election")
	t.Logf("the election caused %d dials", client.dialCount.Load()-dialCount)
}
