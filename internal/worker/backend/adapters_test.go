package backend

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// startAdapterFixture serves each request and probe with the model that selectModel returns, or its error status.
func startAdapterFixture(t *testing.T, selectModel func(requested string) (status int, text string)) *fixture {
	serve := func(writer http.ResponseWriter, request *http.Request) {
		body := readBody(request)
		switch status, text := selectModel(gjson.Get(body, "model").Str); {
		case status != http.StatusOK:
			writer.WriteHeader(status)
			fmt.Fprintf(writer, `{"error":{"message":%q}}`, text)
		case gjson.Get(body, "stream").Bool():
			fmt.Fprintf(writer, `data: {"model":%q,"choices":[{"delta":{"content":"a"},"finish_reason":"stop"}]}`+
				"\n\ndata: [DONE]\n\n", text)
		default:
			fmt.Fprintf(writer, `{"model":%q,"served":%q,%s`, text, text, unaryBody[1:])
		}
	}
	return startFixture(t, startMock(t, serve, map[string]http.HandlerFunc{probeRoute: serve}), 1, 0)
}

func selectByName(requested string) (status int, text string) {
	switch requested {
	case "m", "acme-lora":
		return http.StatusOK, requested
	case "replaced":
		return http.StatusOK, "m"
	case "small-lora":
		return http.StatusBadRequest, "the context of `small-lora` on m is too short"
	default:
		return http.StatusNotFound, "The model `" + requested + "` does not exist."
	}
}

// selectAfterColon is how SGLang selects an adapter.
func selectAfterColon(requested string) (status int, text string) {
	if _, adapter, hasAdapter := strings.Cut(requested, ":"); hasAdapter && adapter != "acme-lora" {
		return http.StatusBadRequest, "LoRA adapter " + adapter + " is not loaded. All loaded adapters: [acme-lora]"
	}
	return http.StatusOK, requested
}

func TestResponseOfAdapterOrAliasHasTheRequestedName(t *testing.T) {
	f := startAdapterFixture(t, selectByName)
	for adapter, expected := range map[string]string{"acme-lora": "acme-lora", "": "m", "m": "m"} {
		f.model = protocol.ModelNames{Requested: "public", Adapter: adapter}
		result, _ := f.runChat(`{"model":"public"}`)
		require.True(t, result.Outcome.Billed)
		require.Equal(t, "public", gjson.GetBytes(result.Body, "model").Str)
		require.Equal(t, expected, gjson.GetBytes(result.Body, "served").Str)
		result, stream := f.runChat(`{"model":"public","stream":true}`)
		require.True(t, result.Outcome.Billed)
		require.Contains(t, stream, `"model":"public"`)
	}
	f.model.Adapter = "small-lora"
	result, _ := f.runChat(`{}`)
	require.Equal(t, "the context of `public` on public is too short", gjson.GetBytes(result.Body, "error.message").Str)
}

func TestAdapterThatTheServerDoesNotSelectIsNotBilled(t *testing.T) {
	for name, test := range map[string]struct {
		selectModel func(string) (int, string)
		adapter     string
		isBilled    bool
	}{
		"absent":                    {selectByName, "absent", false},
		"answered by another model": {selectByName, "replaced", false},
		"name ignored":              {selectAfterColon, "acme-lora", false},
		"name after the base":       {selectAfterColon, "m:acme-lora", true},
		"absent, with a short name": {selectAfterColon, "m:a", false},
		"absent after the base":     {selectAfterColon, "m:absent", false},
	} {
		t.Run(name, func(t *testing.T) {
			f := startAdapterFixture(t, test.selectModel)
			f.model = protocol.ModelNames{Requested: "public", Adapter: test.adapter}
			for _, body := range []string{`{}`, `{"stream":true}`} {
				result, stream := f.runChat(body)
				require.Equal(t, test.isBilled, result.Outcome.Billed)
				require.NotContains(t, gjson.GetBytes(result.Body, "error").Raw, "acme-lora")
				if !test.isBilled {
					require.Empty(t, stream)
					require.EqualValues(t, http.StatusNotFound, result.Outcome.BackendStatus)
					require.Equal(t, "model_not_found", gjson.GetBytes(result.Body, "error.code").Str)
				}
			}
		})
	}
}

func TestEmbeddingOfAnAdapterMayNameTheBaseModel(t *testing.T) {
	serve := func(writer http.ResponseWriter, request *http.Request) {
		status, text := selectAfterColon(gjson.Get(readBody(request), "model").Str)
		writer.WriteHeader(status)
		fmt.Fprintf(writer, `{"model":"m","selected":%q,"data":[{"index":0,"embedding":[1]}]}`, text)
	}
	f := startFixture(t, startMock(t, serve, map[string]http.HandlerFunc{
		probeRoute: serve, modelsPath: serveText(sglangModels),
		"/v1/chat/completions": http.NotFound, "/v1/completions": http.NotFound,
	}), 1, 0)
	for adapter, isServed := range map[string]bool{"m:acme-lora": true, "m:absent": false, "acme-lora": false} {
		f.model = protocol.ModelNames{Requested: "public", Adapter: adapter}
		result, _ := f.waitForResult(f.submitRequest(protocol.EndpointEmbeddings, `{"input":"a"}`))
		require.Equal(t, isServed, result.Outcome.Billed, "%s: %s", adapter, result.Body)
	}
}
