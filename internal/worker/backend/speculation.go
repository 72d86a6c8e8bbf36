package backend

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// sharedSpeculationTypes are llama.cpp's values of --spec-type that draft tokens from the texts of earlier requests.
var sharedSpeculationTypes = buildSet("ngram-mod ngram-cache")

// checkSpeculation fails if llama.cpp uses one of sharedSpeculationTypes. No request field turns that off, and a
// response's timings, logprobs and latency would show another tenant's text. /props always reports the type "none".
func (b *Backend) checkSpeculation(ctx context.Context) error {
	probe := b.buildProbe(&profile{endpoint: protocol.EndpointCompletions}, 1, nil)
	probe.path = "/completion"
	body, err := b.sendProbe(ctx, probe)
	if status := getProbeStatus(err); status == http.StatusNotFound || status == http.StatusForbidden {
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
