package backend

import (
	"context"
	"net/http"

	"github.com/floorguard/floorguard/internal/worker/backend/httpclient"
)

var (
	// foreignOriginHeader gets status 403 from Ollama, unless OLLAMA_ORIGINS allows every origin.
	foreignOriginHeader = httpclient.AppendHeader(nil, "Origin", "http://floorguard.invalid")
	// hopByHopOriginHeader also tells a proxy to remove that header (RFC 9110, section 7.6.1).
	hopByHopOriginHeader = append(httpclient.AppendHeader(nil, "Connection", "Origin"), foreignOriginHeader...)
)

// isOllamaProxied reports whether an HTTP proxy, which does not forward ollamaStreamEnd, is known to be in front of
// Ollama. Such a proxy adds a Server or Via header, or removes hop-by-hop headers. Ollama does neither.
func (b *Backend) isOllamaProxied(ctx context.Context) bool {
	fetchHead := func(header []byte) httpclient.Head {
		ctx, cancel := context.WithTimeout(ctx, checkTimeout)
		defer cancel()
		// A failure shows no proxy, and the next probe reports it.
		head, _ := b.client.exchangeMessage(ctx, message{path: "/api/ps", header: header}, func([]byte) error { return nil })
		return head
	}
	head := fetchHead(foreignOriginHeader)
	return head.HasServerName ||
		head.Status == http.StatusForbidden && fetchHead(hopByHopOriginHeader).Status == http.StatusOK
}
