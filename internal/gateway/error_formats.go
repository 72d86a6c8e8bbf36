package gateway

import (
	"cmp"
	"fmt"
	"net/http"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

var anthropicErrorTypes = map[int]string{
	http.StatusUnauthorized:          "authentication_error",
	http.StatusForbidden:             "permission_error",
	http.StatusNotFound:              "not_found_error",
	http.StatusRequestEntityTooLarge: "request_too_large",
	http.StatusTooManyRequests:       "rate_limit_error",
	http.StatusInternalServerError:   "api_error",
	http.StatusBadGateway:            "api_error",
	http.StatusServiceUnavailable:    "overloaded_error",
	http.StatusGatewayTimeout:        "timeout_error",
}

// formatErrorFields returns the members message, param and code of an error body in OpenAI's format.
func formatErrorFields(body []byte) string {
	details := gjson.GetBytes(body, "error")
	return fmt.Sprintf(`"message":%s,"param":%s,"code":%s`, cmp.Or(details.Get("message").Raw, `""`),
		cmp.Or(details.Get("param").Raw, "null"), cmp.Or(details.Get("code").Raw, "null"))
}

// convertErrorBody takes a body in OpenAI's format, and returns it in that of the request's API.
func (x *exchange) convertErrorBody(body []byte, status int) []byte {
	if x.Endpoint.GetAPI().Errors != protocol.ErrorsAnthropic {
		return body
	}
	fields := formatErrorFields(body)
	if gjson.GetBytes(body, "error.param").Str == "thread" {
		// The SDKs' tool runners then send the whole conversation in each request.
		fields += `,"details":{"error_code":"thread_unsupported_request"}`
	}
	return fmt.Appendf(nil, `{"type":"error","error":{"type":%q,%s}}`,
		cmp.Or(anthropicErrorTypes[status], "invalid_request_error"), fields)
}

// formatErrorEvent takes the result of convertErrorBody.
func (x *exchange) formatErrorEvent(body []byte) []byte {
	data := gjson.GetBytes(body, "@ugly").Raw
	switch x.Endpoint.GetAPI().Errors {
	case protocol.ErrorsResponses:
		// The API's reference has the fields at the top level, but its SDKs raise an error only for a member "error".
		return fmt.Appendf(nil, "event: error\n"+`data: {"type":"error","sequence_number":%d,%s,%s`+"\n\n",
			x.eventCount, formatErrorFields(body), data[1:])
	case protocol.ErrorsAnthropic:
		return []byte("event: error\ndata: " + data + "\n\n")
	default:
		return []byte("data: " + data + "\n\n")
	}
}
