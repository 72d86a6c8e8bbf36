package ops

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

// Client serves Call. It ignores proxy variables. It keeps no connections, because a call to thousands of nodes
// overflows a pool of idle ones. Compression would cost a node more than a scrape of its metrics.
var Client = &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true}}

// Request is one HTTP request to a node.
type Request struct {
	// Method is GET if empty. APIKey and Body are optional.
	Method, URL, APIKey, Body string
	// Client replaces the package's Client, unless it is nil.
	Client *http.Client
}

// Call returns the body of the response. A status other than 2xx is an error.
func Call(ctx context.Context, timeout time.Duration, r Request) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, r.Method, r.URL, strings.NewReader(r.Body))
	if err != nil {
		return nil, err
	}
	if r.APIKey != "" {
		request.Header.Set("Authorization", "Bearer "+r.APIKey)
	}
	response, err := cmp.Or(r.Client, Client).Do(request)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(response.Body)
	if response.StatusCode/100 != 2 {
		err = fmt.Errorf(
			"%s %s: status %d: %.1000s",
			request.Method,
			r.URL,
			response.StatusCode,
			strings.TrimSpace(string(body)),
		)
	}
	return body, errors.Join(err, response.Body.Close())
}
