package learner

import (
	"bufio"
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	learnerv1 "github.com/floorguard/floorguard/api/learner/v1"
	"github.com/floorguard/floorguard/internal/learner/client"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/pki/pkitest"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/testenv"
)

const (
	testTimeout  = 30 * time.Second
	pollInterval = 2 * time.Millisecond
	fastWorker   = protocol.WorkerID(2)
)

var (
	testLogger   = slog.New(slog.DiscardHandler)
	testFeatures = protocol.Features{
		Tenant:   1,
		Model:    1,
		Size:     protocol.RequestSize{PromptTokens: 64, MaxTokens: 16},
		Deadline: time.Second,
		FloorRPS: 1000,
	}
	testWorkers = []protocol.WorkerLoad{{Worker: 1, Model: 1, Slots: 8}, {Worker: fastWorker, Model: 1, Slots: 8}}
)

type testLearner struct {
	address string
	ops     *ops.Server
	stop    func()
}

func startLearner(t *testing.T, authority *pkitest.Authority, config Config) *testLearner {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config.Credentials = authority.Issue(pki.RoleLearner, "learner")
	config.Ops = ops.New()
	config.Logger = testLogger
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { assert.NoError(t, Serve(ctx, listener, config)) })
	started := &testLearner{listener.Addr().String(), config.Ops, func() { cancel(); group.Wait() }}
	t.Cleanup(started.stop)
	require.Eventually(
		t,
		func() bool { return started.callOps(http.MethodGet, "/readyz", "").Code == http.StatusOK },
		testTimeout,
		pollInterval,
	)
	return started
}

func (l *testLearner) callOps(method, path, body string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	l.ops.Mux.ServeHTTP(recorder, httptest.NewRequest(method, path, strings.NewReader(body)))
	return recorder
}

func connectClient(t *testing.T, authority *pkitest.Authority, address string) *client.Client {
	guard := client.New(
		client.Config{
			Addresses:   []string{address},
			Credentials: authority.Issue(pki.RoleGuard, "guard"),
			Logger:      testLogger,
		},
	)
	t.Cleanup(guard.Close)
	require.Eventually(t, func() bool { return guard.ListLinkStates()[0].IsConnected }, testTimeout, pollInterval)
	return guard
}

func getProposal(guard *client.Client) protocol.Proposal {
	proposals := make([]protocol.Proposal, 1)
	guard.Propose([]protocol.Features{testFeatures}, proposals)
	return proposals[0]
}

// publishOutcomes shows worker 1 taking 100 ms, and fastWorker 25 ms.
func publishOutcomes(guard *client.Client) {
	guard.Publish(protocol.Feed{Workers: testWorkers})
	var feed protocol.Feed
	for index := range 400 {
		id := testWorkers[index%2].Worker
		feed.Ends = append(feed.Ends, protocol.JobEnd{Worker: id, AssignedAtStart: 1, Features: testFeatures,
			Outcome: protocol.Outcome{CompletionTokens: 16, Execution: 100 * time.Millisecond / time.Duration(id*id)}})
	}
	guard.Publish(feed)
}

func waitUntilTrained(t *testing.T, guard *client.Client) {
	require.Eventually(t, func() bool {
		p := getProposal(guard)
		return p.Admit && p.Class == protocol.Assured && p.Workers[0] == fastWorker &&
			(p.Median-25*time.Millisecond).Abs() < 5*time.Millisecond
	}, testTimeout, pollInterval)
}

// exchangeMessage sends request as a node with the given role and returns the error of the response.
func exchangeMessage(
	t *testing.T,
	authority *pkitest.Authority,
	role pki.Role,
	address string,
	request *learnerv1.AdviseRequest,
) error {
	connection, err := grpc.NewClient(address, grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(authority.Issue(role, "peer").GetClientConfig(pki.RoleLearner))))
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()
	stream, err := learnerv1.NewLearnerServiceClient(connection).Advise(t.Context())
	if err != nil {
		return err
	}
	_ = stream.Send(request) // Recv returns the cause of a failure.
	_, err = stream.Recv()
	return err
}

func requireOnlyGuardsAreServed(t *testing.T, authority *pkitest.Authority, address string) {
	for _, role := range pki.Roles {
		err := exchangeMessage(t, authority, role, address, &learnerv1.AdviseRequest{Sequence: 1})
		require.Equal(t, role == pki.RoleGuard, err == nil, "role %s: %v", role, err)
	}
}

func TestLearnerTrainsAndResumesFromItsCheckpoint(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	config := Config{DataDirectory: filepath.Join(t.TempDir(), "data")}
	first := startLearner(t, authority, config)
	guard := connectClient(t, authority, first.address)
	publishOutcomes(guard)
	waitUntilTrained(t, guard)
	assert.Contains(
		t,
		first.callOps(http.MethodGet, "/metrics", "").Body.String(),
		`floorguard_learner_samples_total{shard="0"} 400`,
	)
	first.stop()

	require.NoError(t, os.WriteFile(filepath.Join(config.DataDirectory, "shard-1.json"), []byte(`{"version":`), 0o600))
	guard = connectClient(t, authority, startLearner(t, authority, config).address)
	guard.Publish(protocol.Feed{Workers: testWorkers})
	waitUntilTrained(t, guard)
}

func TestLearnerRejectsOtherRolesAndMalformedRequests(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	started := startLearner(t, authority, Config{})
	requireOnlyGuardsAreServed(t, authority, started.address)
	err := exchangeMessage(
		t,
		authority,
		pki.RoleGuard,
		started.address,
		&learnerv1.AdviseRequest{Sequence: 1, Features: &learnerv1.Features{Tenant: []uint32{1}}},
	)
	assert.Equal(t, codes.InvalidArgument, status.Code(err))
	assert.Equal(t, http.StatusNotFound, started.callOps(http.MethodPut, "/fault", "hang").Code)
}

func TestFaultsSwitchAtRunTime(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	started := startLearner(t, authority, Config{Fault: "refuse-all", EnableFaultInjection: true})
	guard := connectClient(t, authority, started.address)
	guard.Publish(protocol.Feed{Workers: testWorkers})
	waitForProposal := func(isPresent, admits bool) {
		require.Eventually(t, func() bool {
			proposal := getProposal(guard)
			return proposal.Present == isPresent && proposal.Admit == admits
		}, testTimeout, pollInterval)
	}
	waitForProposal(true, false)
	assert.Equal(t, http.StatusBadRequest, started.callOps(http.MethodPut, "/fault", "unknown").Code)
	for _, text := range []string{"hang", "delay=1h"} {
		require.Equal(t, http.StatusOK, started.callOps(http.MethodPut, "/fault", text).Code)
		waitForProposal(false, false)
		require.Equal(t, http.StatusOK, started.callOps(http.MethodPut, "/fault", "none").Code)
		waitForProposal(true, true)
	}
}

func TestTypeScriptExample(t *testing.T) {
	const directory = "../../examples/learner-typescript"
	testenv.RequireNodeModules(t, directory)
	output, err := exec.CommandContext(t.Context(), "npm", "--prefix", directory, "run", "build").CombinedOutput()
	require.NoError(t, err, "%s", output)
	authority := pkitest.NewAuthority(t)
	node := exec.CommandContext(t.Context(), "node", filepath.Join(directory, "dist/main.js"),
		"--listen", "127.0.0.1:0", "--credentials", authority.IssueDirectory(pki.RoleLearner, "example"))
	node.Stderr = t.Output()
	stdout, err := node.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, node.Start())
	t.Cleanup(func() { _ = node.Wait() }) // The cancelled context has killed it.
	line, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	address := "127.0.0.1:" + strings.TrimSpace(strings.TrimPrefix(line, "listening on port "))

	guard := connectClient(t, authority, address)
	publishOutcomes(guard)
	waitUntilTrained(t, guard)
	requireOnlyGuardsAreServed(t, authority, address)
}
