package backend

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/google/uuid"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/base/jsonencode"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// errAdapterUnavailable is the end of a request whose adapter the server lacks, or would replace with another model.
var errAdapterUnavailable = errors.New("the server does not serve the adapter")

// setModel names the job's model in the request, and sets the name for its response.
func (b *Backend) setModel(request *rewrittenRequest, fields *jsonObject, names protocol.ModelNames) {
	request.responseModelJSON = b.publicModelJSON
	if names.Requested == "" {
		if b.config.Model != "" {
			fields.setField("model", b.serverModelJSON)
		}
		return
	}
	request.model = names
	if names.Adapter == b.getServerModel() {
		request.model.Adapter = ""
	}
	request.responseModelJSON = string(jsonencode.AppendString(nil, names.Requested))
	fields.setField("model", string(jsonencode.AppendString(nil, cmp.Or(names.Adapter, b.getServerModel()))))
}

// needsAdapterCheck reports whether checkAdapter has yet to pass for the request's adapter on the present server.
func (b *Backend) needsAdapterCheck(request *rewrittenRequest) bool {
	if request.model.Adapter == "" {
		return false
	}
	checked, _ := b.checkedAdapters.Load(request.model.Adapter)
	return checked != request.profile
}

// checkAdapter blocks, and uses the call's slot. It fails unless the server refuses an absent name of the adapter's
// form. llama.cpp with one model, and SGLang without "base:", answer any name with their base model.
func (b *Backend) checkAdapter(c *call) error {
	adapter, suffix := c.request.model.Adapter, uuid.NewString()[:8]
	probe := b.buildProbe(c.request.profile, 1, probeFields{"model": adapter + "-" + suffix})
	result, err := b.fetchReplyForCall(c, probe.path, probe.body)
	switch {
	case err != nil:
		return err
	case result.status == http.StatusOK:
		return fmt.Errorf("%w %q: it answers such a name with any model", errAdapterUnavailable, adapter)
	case isOverloadStatus(result.status):
		return &serverError{status: result.status}
	case !bytes.Contains(result.body, []byte(suffix)):
		return fmt.Errorf("%w %q: it refuses such a name with status %d", errAdapterUnavailable, adapter, result.status)
	}
	b.checkedAdapters.Store(adapter, c.request.profile)
	return nil
}

// checkResponseModel fails if a response or an event names another model than the request's.
func (r *rewrittenRequest) checkResponseModel(d *document) error {
	if r.model.Adapter == "" {
		return r.profile.checkResponseModel(d)
	}
	if r.endpoint == protocol.EndpointEmbeddings && r.profile.getServer()&(serverVLLM|serverSGLang) != 0 {
		return nil // They name the base model there. checkAdapter has shown that they select the adapter by its name.
	}
	for _, member := range d.members {
		if member.name != "model" {
			continue
		}
		name := gjson.Parse(member.value).Str
		if strings.TrimSuffix(name, ":latest") != strings.TrimSuffix(r.model.Adapter, ":latest") {
			return fmt.Errorf("%w %q: a response names %q", errAdapterUnavailable, r.model.Adapter, name)
		}
	}
	return nil
}

// isAdapterError reports whether err is about the request's adapter. A server's text of it may list other tenants'.
func (r *rewrittenRequest) isAdapterError(err error) bool {
	if reported, _ := errors.AsType[*serverError](err); reported != nil && r.model.Adapter != "" {
		name := strings.ToLower(r.model.Adapter[strings.LastIndex(r.model.Adapter, ":")+1:])
		message := strings.ToLower(reported.getMessage())
		return reported.status == http.StatusNotFound ||
			strings.Contains(message, name) && adapterErrorPattern.MatchString(message)
	}
	return errors.Is(err, errAdapterUnavailable)
}

// encodeAdapterError has a 4xx status, so that one adapter's absence does not count against the worker.
func (b *Backend) encodeAdapterError(request *rewrittenRequest, err error) (status uint16, body []byte) {
	b.logger.Warn("adapter unavailable", "model", request.model.Requested, "backend_name", request.model.Adapter,
		"error", err)
	body, _ = encodeJSON(map[string]any{"error": map[string]string{ // Strings always encode.
		"message": fmt.Sprintf("the model %q is not loaded on its model server", request.model.Requested),
		"type":    "invalid_request_error", "param": "model", "code": "model_not_found",
	}})
	return http.StatusNotFound, body
}
