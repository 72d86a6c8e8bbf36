package pki_test

import (
	"crypto/tls"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

type testGuard struct {
	credentials  *pki.Credentials
	server       *httptest.Server
	requestCount atomic.Int64 // without the revocation queries
}

// startTestGuards returns guards with the names guard-0 and so on, and a client that verifies them.
func startTestGuards(t *testing.T, count int) (guards []*testGuard, client *http.Client) {
	authority, err := pki.NewAuthority("cluster")
	require.NoError(t, err)
	var urls []string
	for index := range count {
		guard, directory := new(testGuard), t.TempDir()
		identity := pki.Identity{Role: pki.RoleGuard, Name: fmt.Sprint("guard-", index)}
		require.NoError(t, authority.Issue(directory, identity, time.Hour))
		guard.credentials, err = pki.Load(directory)
		require.NoError(t, err)
		mux := http.NewServeMux()
		mux.HandleFunc(pki.RevocationQueryPath, guard.credentials.Revocations.ServeQuery)
		mux.HandleFunc("/", func(http.ResponseWriter, *http.Request) { guard.requestCount.Add(1) })
		guard.server = httptest.NewUnstartedServer(mux)
		guard.server.Listener = tls.NewListener(guard.server.Listener, guard.credentials.GetAnonymousServerConfig())
		guard.server.Start()
		t.Cleanup(guard.server.Close)
		guards, urls = append(guards, guard), append(urls, guard.getURL())
	}
	directory := t.TempDir()
	require.NoError(t, authority.Save(directory))
	config, err := pki.LoadAnonymousClientConfig(directory+"/"+pki.AuthorityFileName, pki.RoleGuard)
	require.NoError(t, err)
	verifier := pki.NewGuardVerifier(config, urls, time.Minute)
	t.Cleanup(verifier.Close)
	return guards, &http.Client{Transport: &http.Transport{DialTLSContext: verifier.NewDialer(config, time.Minute)}}
}

func (g *testGuard) getURL() string { return strings.Replace(g.server.URL, "http:", "https:", 1) }

func (g *testGuard) revokeName(name string, issuedUntil protocol.Time) {
	g.credentials.Revocations.Add([]protocol.Revocation{{Name: name, IssuedUntil: issuedUntil}})
}

func (g *testGuard) sendRequest(client *http.Client) error {
	response, err := client.Get(g.getURL())
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestGuardVerifierWeighsTheOtherGuardsAnswers(t *testing.T) {
	// Each letter is another guard: it reports a revocation, a revocation of an earlier certificate, none, or is down.
	for states, isAccepted := range map[string]bool{
		"": true, "nn": true, "ee": true, "dd": true, "rn": true, "nnrr": true,
		"r": false, "rr": false, "rd": false, "nrrr": false, "nrdd": false,
	} {
		t.Run(states, func(t *testing.T) {
			guards, client := startTestGuards(t, len(states)+1)
			for index, state := range states {
				switch guard := guards[index+1]; state {
				case 'r':
					guard.revokeName("guard-0", math.MaxInt64)
				case 'e':
					guard.revokeName("guard-0", 1)
				case 'd':
					guard.server.Close()
				}
			}
			if err := guards[0].sendRequest(client); isAccepted {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, `certificate "guard-0" is revoked`)
				require.Zero(t, guards[0].requestCount.Load())
			}
		})
	}
}

func TestGuardVerifierIgnoresTheReportOfARevokedGuard(t *testing.T) {
	guards, client := startTestGuards(t, 4)
	guards[1].revokeName("guard-0", math.MaxInt64)
	guards[2].revokeName("guard-1", math.MaxInt64)
	guards[3].server.Close()
	require.NoError(t, guards[0].sendRequest(client))
}

func TestGuardVerifierEndsAnOpenConnection(t *testing.T) {
	guards, client := startTestGuards(t, 2)
	require.NoError(t, guards[0].sendRequest(client))
	guards[1].revokeName("guard-0", math.MaxInt64)
	time.Sleep(1100 * time.Millisecond)
	require.ErrorContains(t, guards[0].sendRequest(client), "is revoked")
	require.EqualValues(t, 1, guards[0].requestCount.Load())
}

func TestGuardVerifierRefusesTwoRevokedGuardsThatReportTheOthers(t *testing.T) {
	guards, client := startTestGuards(t, 5)
	for _, revoked := range []int{0, 1} {
		for _, valid := range []int{2, 3, 4} {
			guards[valid].revokeName("guard-"+strconv.Itoa(revoked), math.MaxInt64)
			guards[revoked].revokeName("guard-"+strconv.Itoa(valid), math.MaxInt64)
		}
	}
	require.ErrorContains(t, guards[0].sendRequest(client), "is revoked")
	require.Zero(t, guards[0].requestCount.Load())
	require.NoError(t, guards[2].sendRequest(client))
}
