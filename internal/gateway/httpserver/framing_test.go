package httpserver

import (
	"net/http"
	"testing"
	"time"
)

// A proxy may frame each of these differently, so the input after it must not be served.
func TestAmbiguousFramingClosesTheConnection(t *testing.T) {
	for name, input := range map[string]string{
		"identity encoding":    "POST / HTTP/1.1\r\nHost: h\r\ntransfer-ENCODING: identity\r\n\r\n",
		"trailer ends with LF": chunkedHead + "1\r\na\r\n0\r\n\n",
		"trailer is not ended": chunkedHead + "1\r\na\r\n0\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			c := startServer(t, time.Minute).connect(input + formatPost("/", "", "next"))
			c.requireResponse(http.StatusBadRequest, "")
			c.requireClosed()
		})
	}
}
