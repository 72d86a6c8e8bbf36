package backend

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestUnaryResponsesAreRebuiltOnlyIfProbesShowNoDifference(t *testing.T) {
	const (
		event        = `{"id":"a","choices":[{"index":0,"delta":{"content":"x"},"finish_reason":"length"}]}`
		message      = `{"role":"assistant","content":"x"`
		invalidError = `{"error":{"message":"invalid","code":400}}`
	)
	for name, test := range map[string]struct {
		message, streamError string
		isRebuilt            bool
	}{
		"equal":              {message + `}`, invalidError, true},
		"empty unary fields": {message + `,"refusal":null,"tool_calls":[]}`, invalidError, true},
		"a unary-only field": {message + `,"citations":["a"]}`, invalidError, false},
		"other text":         {`{"role":"assistant","content":" x"}`, invalidError, false},
		"no error status":    {message + `}`, `{"error":{"message":"invalid"}}`, false},
	} {
		answerProbe := func(writer http.ResponseWriter, request *http.Request) {
			body := gjson.Parse(readBody(request))
			switch isStream, isInvalid := body.Get("stream").Bool(), body.Get("temperature").Num < 0; {
			case isStream && isInvalid:
				writeFlushed(writer, "data: "+test.streamError+"\n\n"+doneEvent)
			case isStream:
				writeFlushed(writer, "data: "+event+"\n\n"+doneEvent)
			case isInvalid:
				http.Error(writer, invalidError, http.StatusBadRequest)
			default:
				writeFlushed(writer, `{"id":"b","object":"chat.completion","choices":[{"index":0,"message":`+
					test.message+`,"finish_reason":"length"}]}`)
			}
		}
		f := startFixture(t, startMock(t, nil, map[string]http.HandlerFunc{probeRoute: answerProbe}), 1, 0)
		defaults := f.backend.profile.Load().unaryDefaults[protocol.EndpointChatCompletions]
		assert.Equal(t, test.isRebuilt, defaults != nil, name)
	}
}
