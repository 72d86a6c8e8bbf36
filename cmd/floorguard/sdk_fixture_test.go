package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/testing/testenv"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

const repositoryRoot = "../.."

// scriptedBackend is a model server whose behaviour depends on a request's user field: "hold" waits for
// release, and "cut-N" ends a stream after N tokens. It counts the executions of each user.
type scriptedBackend struct {
	mutex      sync.Mutex
	executions map[string]int
	released   <-chan struct{}
	release    context.CancelFunc
}

// holdRequests makes the later "hold" requests wait for the next call of release.
func (b *scriptedBackend) holdRequests() {
	ctx, cancel := context.WithCancel(context.Background())
	b.released, b.release = ctx.Done(), cancel
}

func (b *scriptedBackend) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var body struct {
		User   string
		Stream bool
	}
	if json.NewDecoder(request.Body).Decode(&body) != nil {
		return // A health check has no body.
	}
	b.mutex.Lock()
	b.executions[body.User]++
	released := b.released
	b.mutex.Unlock()
	if body.User == "hold" {
		select {
		case <-released:
		case <-request.Context().Done():
		}
	}
	const usage = `"usage":{"prompt_tokens":3,"completion_tokens":5,"total_tokens":8}`
	if !body.Stream {
		writer.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(
			writer,
			`{"id":"a","object":"chat.completion","choices":[{"index":0,"message":{"role":"assistant","content":"xxxxx"},"finish_reason":"stop"}],%s}`,
			usage,
		)
		return
	}
	writer.Header().Set("Content-Type", "text/event-stream")
	tokenCount := 4 // A complete stream has a fifth token, with the finish reason.
	_, err := fmt.Sscanf(body.User, "cut-%d", &tokenCount)
	fmt.Fprint(
		writer,
		strings.Repeat(`data: {"id":"a","choices":[{"index":0,"delta":{"content":"x"}}]}`+"\n\n", tokenCount),
	)
	if isCut := err == nil; !isCut {
		fmt.Fprint(writer, `data: {"id":"a","choices":[{"index":0,"delta":{"content":"x"},"finish_reason":"stop"}]}`+"\n\n")
		fmt.Fprintf(writer, "data: {\"id\":\"a\",\"choices\":[],%s}\n\ndata: [DONE]\n\n", usage)
	}
}

// sdkFixture is a cluster with the simulated model "sim" and the model "scripted", which has one slot.
type sdkFixture struct {
	*testCluster
	backend *scriptedBackend
}

func startSDKFixture(t *testing.T) *sdkFixture {
	// With a hung learner, a refusal means a full queue, and does not depend on an answer within the learner's budget.
	fixture := &sdkFixture{
		startDev(t, t.TempDir(), "--workers", "1", "--service-time-ms", "10", "--learner-fault", "hang"),
		&scriptedBackend{executions: map[string]int{}},
	}
	fixture.backend.holdRequests()
	server := httptest.NewServer(fixture.backend)
	t.Cleanup(server.Close)
	startProcess(
		t,
		"worker",
		"--name",
		"scripted",
		"--model",
		"scripted",
		"--slots",
		"1",
		"--capacity-rps",
		"10",
		"--backend",
		server.URL,
		"--stall-timeout",
		"1m",
		"--shutdown-timeout",
		"1s",
		"--data-dir",
		t.TempDir(),
		"--credentials",
		filepath.Join(fixture.directory, "worker-1", "credentials"),
		"--guards",
		fixture.file.FindNode("guard-1").Address,
		"--listen",
		"127.0.0.1:0",
	)
	fixture.waitForStatus(func(status admin.Status) bool {
		return slices.ContainsFunc(
			status.Models,
			func(model admin.ModelStatus) bool { return model.Name == "scripted" && model.LiveWorkers == 1 },
		)
	})
	for _, gateway := range fixture.file.ListNodes(pki.RoleGateway) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			status, body := sendRequest(
				collect,
				http.DefaultClient,
				http.MethodPost,
				gateway.URL+"/v1/completions",
				fixture.file.APIKeys["hobby"],
				`{"model": "scripted", "prompt": "a"}`,
			)
			require.Equal(collect, http.StatusOK, status, body)
		}, waitTimeout, pollInterval)
	}
	return fixture
}

// saturateScriptedModel fills the slot and hobby's queue with held requests, until a guard refuses one.
func (f *sdkFixture) saturateScriptedModel() error {
	for range 200 {
		request, err := http.NewRequest(
			http.MethodPost,
			f.file.FindNode("gateway-1").URL+"/v1/completions",
			strings.NewReader(`{"model": "scripted", "prompt": "a", "user": "hold"}`),
		)
		if err != nil {
			return err
		}
		request.Header = http.Header{"Authorization": {"Bearer " + f.file.APIKeys["hobby"]}, "Prefer": {"respond-async"}}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		if err := response.Body.Close(); err != nil || response.StatusCode == http.StatusTooManyRequests {
			return err
		}
	}
	return io.ErrNoProgress
}

// startControlServer returns the URL of a server through which a test in any language controls the fixture.
// Under /v1 it is a proxy for target that drops the first response to each Idempotency-Key.
func (f *sdkFixture) startControlServer(t *testing.T, target string) string {
	targetURL, err := url.Parse(target)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(targetURL)
	seenKeys := new(sync.Map)
	mux := http.NewServeMux()
	mux.HandleFunc("/v1/", func(writer http.ResponseWriter, request *http.Request) {
		if _, isRetry := seenKeys.LoadOrStore(request.Header.Get("Idempotency-Key"), true); !isRetry {
			proxy.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(writer, request)
	})
	mux.HandleFunc("/saturate", func(writer http.ResponseWriter, _ *http.Request) {
		if err := f.saturateScriptedModel(); err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
		}
	})
	mux.HandleFunc("/release", func(http.ResponseWriter, *http.Request) {
		f.backend.mutex.Lock()
		defer f.backend.mutex.Unlock()
		f.backend.release()
	})
	mux.HandleFunc("/hold", func(http.ResponseWriter, *http.Request) {
		f.backend.mutex.Lock()
		defer f.backend.mutex.Unlock()
		f.backend.holdRequests()
	})
	mux.HandleFunc("/executions/{user}", func(writer http.ResponseWriter, request *http.Request) {
		f.backend.mutex.Lock()
		defer f.backend.mutex.Unlock()
		fmt.Fprint(writer, f.backend.executions[request.PathValue("user")])
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	t.Cleanup(func() { // A test that has failed must not keep the slot from the later ones.
		f.backend.mutex.Lock()
		defer f.backend.mutex.Unlock()
		f.backend.release()
	})
	return server.URL
}

// startNginx runs the published configuration in front of both gateways, and returns its URL.
func (f *sdkFixture) startNginx(t *testing.T) string {
	return startNginx(t, strings.TrimPrefix(f.file.FindNode("gateway-1").URL, "http://"),
		strings.TrimPrefix(f.file.FindNode("gateway-2").URL, "http://"))
}

func startNginx(t *testing.T, firstAddress, secondAddress string) string {
	program := testenv.RequireProgram(t, "nginx")
	directory := t.TempDir()
	address := testsupport.FindFreeAddresses(t, 1)[0]
	site, err := os.ReadFile(repositoryRoot + "/deploy/nginx/floorguard.conf")
	require.NoError(t, err)
	configuration := "daemon off; master_process off; pid nginx.pid; error_log stderr; events {} http { access_log off;\n"
	for _, name := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		configuration += fmt.Sprintf("%s_temp_path %[1]s;\n", name)
	}
	configuration += strings.NewReplacer(
		"listen 8000",
		"listen "+address,
		"gateway-1.internal:8080",
		firstAddress,
		"gateway-2.internal:8080",
		secondAddress,
	).Replace(string(site)) + "}\n"
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(configuration), 0o600))
	startCommand(t, exec.Command(program, "-e", "stderr", "-p", directory, "-c", "nginx.conf"))
	require.Eventually(t, func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	}, waitTimeout, pollInterval)
	return "http://" + address
}

// runNodeTest runs a node:test file of testdata with extra environment variables.
func runNodeTest(t *testing.T, name string, variables ...string) {
	command := exec.CommandContext(
		t.Context(),
		testenv.RequireNodeModules(t, repositoryRoot),
		filepath.Join("testdata", name),
	)
	command.Env = append(os.Environ(), variables...)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
