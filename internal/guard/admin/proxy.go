package admin

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/floorguard/floorguard/internal/guard/admin/dashboard"
)

// proxyTimeout bounds one request of the dashboard, which polls again a second later.
const proxyTimeout = 2 * time.Second

// NewDashboardProxy returns a handler that serves the dashboard and relays its queries to whichever
// guard answers. It presents only the browser's token, never the client's own, and the operator
// certificate only for a browser that has the client's token.
func (c *Client) NewDashboardProxy() http.Handler {
	mux := http.NewServeMux()
	dashboard.Register(mux)
	addQuery := func(path string, query func(context.Context, *Client, *http.Request) (any, error)) {
		mux.HandleFunc("GET "+path, func(writer http.ResponseWriter, r *http.Request) {
			if err := checkQuery(r); err != nil {
				writeResponse(writer, nil, err)
				return
			}
			client := &Client{
				caller: c.anonymous,
				urls:   c.urls,
				token:  strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "),
			}
			// Without the certificate, a guard waits operationTimeout for a majority before it gives the reason.
			timeout := forwardTimeout
			if subtle.ConstantTimeCompare([]byte(client.token), []byte(c.token)) == 1 {
				client.caller, timeout = c.caller, proxyTimeout
			}
			ctx, cancel := context.WithTimeout(r.Context(), timeout)
			defer cancel()
			preferred := c.preferred.Load()
			client.preferred.Store(preferred)
			result, err := query(ctx, client, r)
			c.preferred.CompareAndSwap(preferred, client.preferred.Load())
			if answer, isAnswer := errors.AsType[*Error](err); isAnswer {
				err = answer
			} else if err != nil && !isPermanent(err) {
				err = newRetryError("%v", err)
			}
			writeResponse(writer, result, err)
		})
	}
	addQuery("/v1/status", func(ctx context.Context, client *Client, r *http.Request) (any, error) {
		return client.getStatus(ctx, "?"+r.URL.RawQuery)
	})
	for _, path := range []string{"/v1/activity", historyPath} {
		addQuery(path, func(ctx context.Context, client *Client, r *http.Request) (any, error) {
			result := new(json.RawMessage)
			call := apiCall{method: http.MethodGet, path: path + "?" + r.URL.RawQuery, result: result}
			return result, client.sendWithRetries(ctx, call)
		})
	}
	return mux
}
