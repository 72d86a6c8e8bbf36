package backend

import (
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

func TestAdapterLimitIsLearnedFromTheServer(t *testing.T) {
	const metrics = `vllm:lora_requests_info{max_lora="4",running_lora_adapters="",waiting_lora_adapters=""} 1.7e+09`
	const pinned = `{"max_loras_per_batch":8,"lora_paths":[{"lora_name":"a","pinned":true},{"lora_name":"b"}]}`
	vLLM, sgLang, baseNames := profile{progress: progressVLLM}, profile{owner: "sglang"}, []string{"", "m"}
	for _, test := range []struct {
		profile    profile
		path, page string
		expected   core.AdapterLimit
	}{
		{vLLM, "/metrics", metrics, core.AdapterLimit{MaxCount: 4, ExemptNames: baseNames}},
		{vLLM, "/metrics", "", core.AdapterLimit{MaxCount: 1, ExemptNames: baseNames}},
		{sgLang, "/server_info", `{"max_loras_per_batch":8,"enable_lora":null,"lora_paths":null}`, core.AdapterLimit{}},
		{sgLang, "/get_server_info", `{"max_loras_per_batch":8,"enable_lora":true}`, core.AdapterLimit{MaxCount: 8}},
		{sgLang, "/server_info", pinned, core.AdapterLimit{MaxCount: 7, ExemptNames: []string{"m:a"}}},
		{profile{isLlamaCpp: true}, "/metrics", metrics, core.AdapterLimit{}},
	} {
		f := startFixture(t, startMock(t, nil, map[string]http.HandlerFunc{
			test.path: func(writer http.ResponseWriter, _ *http.Request) { writeFlushed(writer, test.page) },
		}), 1, 0)
		assert.Equal(t, test.expected, f.backend.fetchAdapterLimit(t.Context(), &test.profile), test.page)
	}
}

// Like vLLM with --max-loras 1, the server starts no request for an adapter while one for another runs.
func TestBestEffortAdapterDelaysNoContractsAdapter(t *testing.T) {
	var adapterMutex sync.Mutex
	hasStarted := make(chan struct{})
	serve := func(writer http.ResponseWriter, request *http.Request) {
		model := gjson.Get(readBody(request), "model").Str
		adapterMutex.Lock()
		defer adapterMutex.Unlock()
		if model == "hobby-lora" {
			close(hasStarted)
			<-request.Context().Done()
		}
		writeFlushed(writer, unaryBody)
	}
	f := startFixture(t, startMock(t, serve, map[string]http.HandlerFunc{
		probeRoute: func(writer http.ResponseWriter, request *http.Request) {
			if model := gjson.Get(readBody(request), "model").Str; model != "m" {
				http.Error(writer, "no model "+model, http.StatusNotFound)
			} else {
				writeFlushed(writer, unaryBody)
			}
		},
	}), 8, 0)
	f.priority, f.model = protocol.PriorityBestEffort, protocol.ModelNames{Requested: "hobby", Adapter: "hobby-lora"}
	bestEffortID := f.submitRequest(protocol.EndpointChatCompletions, `{}`)
	<-hasStarted
	f.priority, f.preempts = protocol.PriorityConforming, true
	f.model = protocol.ModelNames{Requested: "acme", Adapter: "acme-lora"}
	result, _ := f.runChat(`{}`)
	require.True(t, result.Outcome.Billed, "%s", result.Body)
	result, _ = f.waitForResult(bestEffortID)
	require.Equal(t, protocol.CodePreempted, result.Outcome.Cause)
}
