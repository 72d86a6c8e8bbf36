package backend

import (
	"context"
	"regexp"
	"strconv"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/worker/core"
)

// maxLoRAPattern matches vLLM's --max-loras, which its metrics show from the first request on.
var maxLoRAPattern = regexp.MustCompile(`(?m)^vllm:lora_requests_info\{.*\bmax_lora="([1-9][0-9]{0,8})"`)

// fetchAdapterLimit returns no limit for a server that shows none, because one that is too low would starve the
// best-effort adapters.
func (b *Backend) fetchAdapterLimit(ctx context.Context, p *profile) core.AdapterLimit {
	switch {
	case p.isSGLang():
		if settings := gjson.Parse(b.fetchSGLangSettings(ctx)); settings.Get("max_loras_per_batch").Exists() {
			return parseSGLangAdapterLimit(settings, b.getServerModel())
		}
	case p.progress == progressVLLM:
		if match := maxLoRAPattern.FindStringSubmatch(b.fetchStatus(ctx, "/metrics")); match != nil {
			maxCount, _ := strconv.Atoi(match[1]) // The pattern allows only a small number.
			return core.AdapterLimit{MaxCount: maxCount, ExemptNames: []string{"", b.getServerModel()}}
		}
	}
	return core.AdapterLimit{}
}

// parseSGLangAdapterLimit counts the base model as an adapter. A pinned adapter always has one of the server's slots.
func parseSGLangAdapterLimit(settings gjson.Result, baseModel string) (limit core.AdapterLimit) {
	if !settings.Get("enable_lora").Bool() && !settings.Get("lora_paths.0").Exists() {
		return limit
	}
	for _, name := range settings.Get("lora_paths.#(pinned==true)#.lora_name").Array() {
		limit.ExemptNames = append(limit.ExemptNames, baseModel+":"+name.Str)
	}
	limit.MaxCount = max(int(settings.Get("max_loras_per_batch").Int())-len(limit.ExemptNames), 1)
	return limit
}
