package backend

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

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
		{vLLM, "/metrics", "", core.AdapterLimit{}},
		{sgLang, "/server_info", "{}", core.AdapterLimit{}},
		{profile{}, "/metrics", "", core.AdapterLimit{}},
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
