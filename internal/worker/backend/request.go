package backend

import (
	"bytes"
	"encoding/json"
	"errors"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/executionlog"
)

// rewrittenRequest is a tenant's request as the model server receives it.
type rewrittenRequest struct {
	body []byte
	user string
	// includeUsage says that the tenant asked for the usage event of a stream.
	includeUsage bool
	// isStream says that the server answers with a stream, which may be for a unary job.
	isStream bool
}

type jsonObject map[string]json.RawMessage

// deleteFields removes the named fields in any letter case, because some servers match keys that way.
func (o jsonObject) deleteFields(names ...string) {
	for key := range o {
		for _, name := range names {
			if strings.EqualFold(key, name) {
				delete(o, key)
			}
		}
	}
}

func encodeJSON(value any) ([]byte, error) {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return bytes.TrimSuffix(buffer.Bytes(), []byte{'\n'}), err
}

// rewriteRequest sets the fields that the worker controls and keeps the values of
// all others. Decoding to a map also removes duplicate and escaped spellings of a key.
func (b *Backend) rewriteRequest(job *core.Job, body []byte) (request rewrittenRequest, err error) {
	var fields jsonObject
	if json.Unmarshal(bytes.TrimPrefix(body, []byte("\uFEFF")), &fields) != nil || fields == nil {
		return request, errors.New("the request body must be a JSON object")
	}
	request.user = gjson.ParseBytes(fields["user"]).Str
	options := fields["stream_options"]
	fields.deleteFields("priority", "service_tier", "stream", "stream_options")
	// These name a request (vLLM, SGLang) or a slot (llama.cpp) for the whole server, so tenants would collide.
	fields.deleteFields("request_id", "rid", "id_slot")
	if job.Size.MaxTokens != 0 {
		// llama.cpp prefers these to max_tokens and n, by which the guard sized the request.
		fields.deleteFields("n_predict", "n_cmpl")
	}
	fields["priority"] = json.RawMessage("0")
	if b.config.SendPriority {
		fields["priority"] = strconv.AppendUint(nil, uint64(job.Assignment.Priority), 10)
	}
	if b.config.Model != "" {
		fields.deleteFields("model")
		fields["model"] = executionlog.AppendJSONString(nil, b.config.Model)
	}
	request.isStream = job.Endpoint != protocol.EndpointEmbeddings &&
		(job.Stream || b.config.StreamUnary && fields.isPlain())
	if request.isStream {
		var streamOptions jsonObject
		if job.Stream && options != nil && json.Unmarshal(options, &streamOptions) != nil {
			return request, errors.New("stream_options must be a JSON object")
		}
		if streamOptions == nil {
			streamOptions = jsonObject{}
		}
		request.includeUsage = !job.Stream || string(streamOptions["include_usage"]) == "true"
		streamOptions.deleteFields("include_usage")
		fields["stream"], streamOptions["include_usage"] = json.RawMessage("true"), json.RawMessage("true")
		if fields["stream_options"], err = encodeJSON(streamOptions); err != nil {
			return request, err
		}
	}
	request.body, err = encodeJSON(fields)
	return request, err
}
