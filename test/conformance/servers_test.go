package conformance_test

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/mockserver"
	"github.com/floorguard/floorguard/internal/testing/testenv"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
	"github.com/floorguard/floorguard/internal/testing/tinymodel"
)

const serverSlots = 4

// sharedCacheURLs has the URL of each server that needs --allow-shared-cache, as a key.
var sharedCacheURLs sync.Map

// server is a running model server.
type server struct {
	url string
	// setHung stops or resumes the generation of tokens.
	setHung func(isHung bool)
	// hasBatches says that the server accepts n and a list of prompts.
	hasBatches    bool
	hasEmbeddings bool
	// hasContinuousUsage says that the server can give exact counts before a stream ends.
	hasContinuousUsage bool
}

var serverStarters = map[string]func(*testing.T) server{
	"llama.cpp": startLlamaServer,
	"ollama":    startOllama,
	"vllm":      func(t *testing.T) server { return startMockServer(t, mockserver.VLLM) },
	"sglang":    func(t *testing.T) server { return startMockServer(t, mockserver.SGLang) },
}

func writeModelFile(t *testing.T, model []byte) string {
	path := filepath.Join(t.TempDir(), "tiny.gguf")
	require.NoError(t, os.WriteFile(path, model, 0o600))
	return path
}

// startServerProcess runs command in a process group of its own, until readyPath answers 200.
func startServerProcess(t *testing.T, command *exec.Cmd, address, readyPath string) server {
	logFile, err := os.Create(filepath.Join(t.TempDir(), "server.log"))
	require.NoError(t, err)
	command.Stdout = logFile
	command.Stderr = logFile
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, command.Start())
	require.NoError(t, logFile.Close())
	signalGroup := func(signal syscall.Signal) { _ = syscall.Kill(-command.Process.Pid, signal) }
	t.Cleanup(func() {
		signalGroup(syscall.SIGKILL)
		_ = command.Wait() // It reports the signal.
		if output, _ := os.ReadFile(logFile.Name()); t.Failed() {
			t.Logf("%s:\n%s", command.Path, output[max(0, len(output)-1500):])
		}
	})
	url := "http://" + address
	testsupport.WaitUntil(t, waitTimeout, pollInterval, command.Path+" is ready", func() bool {
		response, err := http.Get(url + readyPath)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	return server{url: url, setHung: func(isHung bool) {
		if isHung {
			signalGroup(syscall.SIGSTOP)
		} else {
			signalGroup(syscall.SIGCONT)
		}
	}}
}

func startLlamaServer(t *testing.T) server {
	return startLlamaServerWithModel(t, tinymodel.BuildGGUF())
}

func startLlamaServerWithModel(t *testing.T, model []byte, arguments ...string) server {
	address := testsupport.FindFreeAddresses(t, 1)[0]
	host, port, _ := net.SplitHostPort(address)
	command := exec.Command(testenv.RequireProgram(t, "llama-server"),
		"--model", writeModelFile(t, model), "--alias", serverModel, "--host", host, "--port", port, "--offline",
		"--parallel", fmt.Sprint(serverSlots), "--ctx-size", "131072", "--threads", "1", "--chat-template", "chatml")
	command.Args = append(command.Args, arguments...)
	started := startServerProcess(t, command, address, "/health")
	started.hasBatches = true
	started.hasContinuousUsage = true
	return started
}

func startOllama(t *testing.T) server { return startOllamaWithModel(t, tinymodel.BuildGGUF()) }

func startOllamaWithModel(t *testing.T, model []byte) server {
	executable := testenv.RequireProgram(t, "ollama")
	address := testsupport.FindFreeAddresses(t, 1)[0]
	home := t.TempDir()
	environment := append(os.Environ(), "HOME="+home, "OLLAMA_HOST="+address, "OLLAMA_NO_CLOUD=1",
		fmt.Sprint("OLLAMA_NUM_PARALLEL=", serverSlots))
	command := exec.Command(executable, "serve")
	command.Env = environment
	started := startServerProcess(t, command, address, "/api/version")

	definition := fmt.Sprintf(
		"FROM %s\nTEMPLATE {{ .Prompt }}\nPARAMETER num_thread 1\nPARAMETER num_ctx 16384\n",
		writeModelFile(t, model),
	)
	definitionFile := filepath.Join(home, "Modelfile")
	require.NoError(t, os.WriteFile(definitionFile, []byte(definition), 0o600))
	create := exec.Command(executable, "create", serverModel, "--file", definitionFile)
	create.Env = environment
	output, err := create.CombinedOutput()
	require.NoError(t, err, "%s", output)
	started.hasEmbeddings = true
	sharedCacheURLs.Store(started.url, true)
	return started
}

// startMock serves a mock. It completes config with the model name and, unless set, the dialect and slots.
func startMock(t *testing.T, config mockserver.Config) (*mockserver.Server, string) {
	config.Model = serverModel
	if config.Dialect == "" {
		config.Dialect = mockserver.VLLM
	}
	if config.Slots == 0 {
		config.Slots = serverSlots
	}
	mock := mockserver.New(config)
	listener := httptest.NewServer(mock)
	t.Cleanup(func() {
		listener.CloseClientConnections()
		listener.Close()
	})
	if config.RejectUnknownFields {
		sharedCacheURLs.Store(listener.URL, true)
	}
	return mock, listener.URL
}

func startMockServer(t *testing.T, dialect mockserver.Dialect) server {
	mock, url := startMock(t, mockserver.Config{
		Dialect: dialect, TokenInterval: time.Millisecond, TokensPerEvent: 2, HideMetrics: dialect == mockserver.SGLang,
	})
	return server{url: url, hasBatches: true, hasContinuousUsage: true, setHung: func(isHung bool) {
		if isHung {
			mock.SetFault(mockserver.FaultHang)
		} else {
			mock.SetFault(mockserver.FaultNone)
		}
	}}
}
