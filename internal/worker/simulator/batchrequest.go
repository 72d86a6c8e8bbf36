package simulator

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/simulator/batching"
)

// tokenizePrompts returns a chat's one prompt, or each prompt or input of the other endpoints. There is at least one.
func tokenizePrompts(job *core.Job, fields *bodyFields, blockTokens int) (prompts []batching.Prompt) {
	empty := batching.NewTokenizer(blockTokens, uint64(job.Tenant))
	empty.AddLabel(fields.cacheSalt)
	if job.Endpoint == protocol.EndpointChatCompletions {
		empty.AddText(fields.tools)
		gjson.Parse(fields.messages).ForEach(func(_, message gjson.Result) bool {
			addMessage(&empty, message)
			return true
		})
		return []batching.Prompt{empty.GetPrompt()}
	}
	addPrompt := func(_, prompt gjson.Result) bool {
		tokenizer := empty
		addContent(&tokenizer, prompt)
		prompts = append(prompts, tokenizer.GetPrompt())
		return true
	}
	list := gjson.Parse(fields.prompt)
	if job.Endpoint == protocol.EndpointEmbeddings {
		list = gjson.Parse(fields.input)
	}
	if isPromptList(list) {
		list.ForEach(addPrompt)
	}
	if len(prompts) == 0 {
		addPrompt(gjson.Result{}, list)
	}
	return prompts
}

// addMessage adds the role, the content and the tool calls, whatever their order in the JSON object.
func addMessage(tokenizer *batching.Tokenizer, message gjson.Result) {
	var role, content, toolCalls gjson.Result
	message.ForEach(func(key, value gjson.Result) bool {
		switch key.Str {
		case "role":
			role = value
		case "content":
			content = value
		case "tool_calls":
			toolCalls = value
		}
		return true
	})
	tokenizer.AddLabel(role.Str)
	addContent(tokenizer, content)
	if toolCalls.IsArray() {
		tokenizer.AddText(toolCalls.Raw)
	}
}

// addContent adds a string, or an array of parts or token IDs. A part without text is one token.
func addContent(tokenizer *batching.Tokenizer, content gjson.Result) {
	if !content.IsArray() {
		tokenizer.AddText(content.Str)
		return
	}
	content.ForEach(func(_, part gjson.Result) bool {
		if text := part.Get("text"); text.Type == gjson.String {
			tokenizer.AddText(text.Str)
		} else {
			tokenizer.AddToken(part.Raw)
		}
		return true
	})
}

// chooseOutputLength checks the context's limit, and replaces outputTokens by the length at which the model stops.
// A random length depends only on the seed and the body, so that two placements of a request do the same work.
func (r *request) chooseOutputLength(config *Config, fields *bodyFields, body []byte, longestPrompt, maxTokens int) {
	if !fields.hasMaxTokens {
		r.outputTokens = max(min(maxTokens-longestPrompt, maxOutputTokens/r.choices), 1)
	}
	if r.checkContext(longestPrompt+r.outputTokens, maxTokens); r.invalid != "" {
		return
	}
	length := math.MaxInt
	if requested := gjson.Get(fields.metadata, "output_tokens"); requested.Exists() {
		length = r.checkRange("metadata.output_tokens", requested.Int(), math.MaxInt32)
	} else if !fields.ignoresEOS {
		random := rand.New(rand.NewPCG(config.Seed, xxh3.Hash(body)))
		length = 1 + int(random.ExpFloat64()/-math.Log1p(-1/float64(config.Batching.MeanOutputTokens)))
	}
	r.stopsEarly, r.outputTokens = length < r.outputTokens, min(length, r.outputTokens)
}

func (r *request) checkContext(tokenCount, maxTokens int) {
	if tokenCount > maxTokens && r.invalid == "" {
		r.invalid = fmt.Sprintf("the prompt and max_tokens need a context of %d tokens, expected at most %d",
			tokenCount, maxTokens)
	}
}
