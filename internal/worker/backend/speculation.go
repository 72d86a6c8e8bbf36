package backend

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// sharedSpeculationTypes are llama.cpp's values of --spec-type whose drafts depend on the texts of earlier requests.
var sharedSpeculationTypes = buildSet("ngram-mod ngram-cache ngram-map-k ngram-map-k4v")

// checkSpeculation fails if llama.cpp uses one of sharedSpeculationTypes. No request field turns that off, and a
// response's timings, logprobs and latency would show another tenant's text. /props always reports the type "none".
func (b *Backend) checkSpeculation(ctx context.Context, p *profile) error {
	probe := b.buildProbe(&profile{endpoint: protocol.EndpointCompletions}, 1, nil)
	probe.path = "/completion"
	body, err := b.sendProbe(ctx, probe)
	if status := getProbeStatus(err); status >= http.StatusInternalServerError {
		// HAProxy answers 503 for a path without a route. In an outage of the server, the usual probe fails too.
		if _, err := b.sendProbe(ctx, b.buildProbe(p, 1, nil)); err != nil {
			return err
		}
		body, err = b.sendProbe(ctx, probe)
	}
	if status := getProbeStatus(err); status != 0 && status != http.StatusTooManyRequests {
		b.logger.Warn("cannot check llama.cpp's --spec-type, because a proxy refuses /completion", "error", err)
		return nil
	}
	for name := range strings.SplitSeq(gjson.GetBytes(body, `generation_settings.speculative\.types`).Str, ",") {
		if sharedSpeculationTypes[name] {
			return fmt.Errorf("llama.cpp's %s shows other tenants' prompts: remove --spec-default or that --spec-type", name)
		}
	}
	return err
}
