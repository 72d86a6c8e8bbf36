package backend

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/base/jsonscan"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

const (
	// minOllamaContextTokens is the lower bound of a context length that Ollama did not report.
	minOllamaContextTokens = 4
	// maxOllamaRepeatCount is the most repetitions of a token that Ollama sends. It ends the stream at the next.
	maxOllamaRepeatCount = 30
	// sglangAbortText is the matched_stop with which SGLang aborts after sampling a token outside its vocabulary.
	sglangAbortText = "NaN happened"
)

// tokenCounter adds up the tokens of one response over all its choices and prompts. A count that the server
// reports replaces the estimate from the content so far.
type tokenCounter struct {
	request *rewrittenRequest
	// maxEchoTokens is the result of estimateEchoTokens.
	maxEchoTokens int64
	// prompt and completion are the totals, and cached is a part of prompt.
	prompt, completion, cached int64
	hasPromptCount             bool
	// choiceCount is the count of sequences with isStarted, and expectedChoiceCount that of the requested ones so far.
	choiceCount, expectedChoiceCount int64
	// hasCachedCount says that cached is final for the current part. vLLM reports it only after the last token.
	hasCachedCount bool
	// sequences has each choice, and prompts the token counts of each prompt.
	sequences indexedValues[sequenceCount]
	prompts   indexedValues[promptCount]
	// estimatedCount is the count of sequences with isEstimated.
	estimatedCount int
	// unfinishedCount is the count of sequences with isStarted and without isFinished.
	unfinishedCount int
	// summedCompletion adds up the completion counts that setTotals has taken.
	summedCompletion int64
	// latestIndex is the choice of the latest event that had one.
	latestIndex int64
	// contentTokens is the estimate for all the content so far.
	contentTokens int64
	// isPerChoice says that an event's usage was below contentTokens, so it covers only its own choice.
	isPerChoice bool
	// runningTotal is the latest event's usage, while that may cover all choices.
	runningTotal core.Tokens
	// earlier is the totals of the stream's earlier parts, and repeatsPrompt says that they include this part's prompt.
	earlier       core.Tokens
	repeatsPrompt bool
	// lastToken is the text of Ollama's latest event, which repeatCount earlier events in a row have had too.
	lastToken   string
	repeatCount int
}

// indexedValues maps indexes to values. Most responses use only index 0, which needs no allocation.
type indexedValues[T any] struct {
	first  T
	others map[int64]*T
}

func (v *indexedValues[T]) getValue(index int64) *T {
	if index == 0 {
		return &v.first
	}
	if v.others == nil {
		v.others = map[int64]*T{}
	}
	if v.others[index] == nil {
		v.others[index] = new(T)
	}
	return v.others[index]
}

type promptCount struct{ tokens, cached int64 }

type sequenceCount struct {
	tokens int64
	// isEstimated says that the choice has content which no reported count covers.
	isEstimated bool
	// isStarted says that the choice has appeared, and isFinished that it has had a finish_reason.
	isStarted, isFinished bool
	// echoTokens is the part of the choice's content so far that counts as its echoed prompt.
	echoTokens int64
	// hiddenTokens were counted by countHiddenTokens since the choice's last text, and the next text may repeat them.
	hiddenTokens int64
}

// documentSummary is what a relay needs to know of a document's choices.
type documentSummary struct {
	choiceCount int
	hasContent  bool
}

func newTokenCounter(request *rewrittenRequest) tokenCounter {
	return tokenCounter{
		request: request, maxEchoTokens: estimateEchoTokens(request), expectedChoiceCount: request.choiceCount,
	}
}

func (t *tokenCounter) getTokens() core.Tokens {
	tokens := core.Tokens{
		Prompt:      uint32(min(t.prompt, math.MaxUint32)),
		Completion:  uint32(min(t.completion, math.MaxUint32)),
		Cached:      uint32(min(t.cached, math.MaxUint32)),
		IsEstimated: !t.hasPromptCount || t.estimatedCount > 0 || t.earlier.IsEstimated,
	}
	if t.runningTotal.IsEstimated {
		tokens = t.runningTotal
	}
	if summed := min(t.summedCompletion, t.contentTokens); len(t.sequences.others) > 0 && summed > t.completion {
		// The last usage is below the output, so the server reports each choice apart.
		tokens.Completion = uint32(min(summed, math.MaxUint32))
		tokens.IsEstimated = true
	}
	if limit := t.request.size.MaxTokens; limit != 0 && tokens.Completion > limit {
		// The count is not that of this request, unless the server has ignored the limit.
		tokens.Completion = uint32(min(t.contentTokens, int64(limit)))
		tokens.IsEstimated = true
	}
	return tokens
}

// markUnknownCache takes the tokens of a response that has not ended. Its prompt counts as uncached until the server
// says otherwise, or a tenant could exceed its token floor by stopping each stream.
func (t *tokenCounter) markUnknownCache(tokens core.Tokens) core.Tokens {
	tokens.IsEstimated = tokens.IsEstimated || !t.hasCachedCount
	return tokens
}

// checkFinished fails if a choice has no finish_reason, which is how Ollama reports an aborted generation.
// It also fails if a generation lacks a choice.
func (t *tokenCounter) checkFinished() error {
	switch {
	case t.choiceCount == 0 && t.request.endpoint.GetAPI().Generates():
		return errors.New("the server ended its response without a choice")
	case t.unfinishedCount > 0:
		return fmt.Errorf("the server ended %d choices without a finish_reason", t.unfinishedCount)
	case t.choiceCount < t.expectedChoiceCount && t.request.endpoint.GetAPI().Generates():
		// As an unbilled failure, this would make each stream free on a server that ignores n.
		return &invalidOutputError{
			fmt.Sprintf("the model server returned %d of %d choices", t.choiceCount, t.expectedChoiceCount),
		}
	}
	return nil
}

func (t *tokenCounter) recordRepetition(choice gjson.Result) {
	token := strings.TrimSpace(cmp.Or(choice.Get("delta.content").Str, choice.Get("delta.reasoning").Str,
		choice.Get("text").Str))
	if token == t.lastToken {
		t.repeatCount++
	} else {
		t.lastToken, t.repeatCount = strings.Clone(token), 0
	}
}

// checkRepetition takes a stream that has ended early, and fails if Ollama's limit on repetitions has ended it.
func (t *tokenCounter) checkRepetition() error {
	if t.repeatCount < maxOllamaRepeatCount {
		return nil
	}
	return &invalidOutputError{fmt.Sprintf("the model repeated one token over %d times", maxOllamaRepeatCount)}
}

// formatUsage returns a usage object.
func formatUsage(prompt, completion int64) string {
	return fmt.Sprintf(`{"completion_tokens":%d,"prompt_tokens":%d,"total_tokens":%d}`,
		completion, prompt, prompt+completion)
}

// addDocument counts a unary response or an event. It fails if the server aborted a choice.
func (t *tokenCounter) addDocument(d *document) (summary documentSummary, err error) {
	if err := t.request.checkResponseModel(d); err != nil {
		return summary, err
	}
	cursor := jsonscan.Cursor{Text: "[]"}
	if d.choices.Type == gjson.JSON {
		cursor.Text = d.choices.Raw
	}
	for cursor.Enter(); cursor.NextItem(); {
		if cursor.Peek() != '{' {
			cursor.SkipValue()
			continue
		}
		start := cursor.Offset
		index, estimate, finishReason := readChoice(&cursor)
		choice := cursor.Text[start:cursor.Offset]
		if isAborted := finishReason == "abort" || finishReason == "rejected"; isAborted && t.contentTokens+estimate == 0 {
			return summary, errRefusedByFinishReason
		} else if isAborted || finishReason == "error" {
			return summary, fmt.Errorf("the server ended a choice with the finish_reason %q", finishReason)
		} else if finishReason != "" && !t.request.stopsAtAbortText && strings.Contains(choice, sglangAbortText) &&
			gjson.Get(choice, "matched_stop").Str == sglangAbortText {
			return summary, errors.New("the server aborted a choice after sampling an invalid token")
		}
		if estimate > 0 && t.request.isStream && t.request.profile.progress == progressOllama &&
			!gjson.Get(choice, "delta.tool_calls").Exists() {
			estimate = 1 // Ollama sends an event for each token, and a token such as ";\n//" has two words.
			t.recordRepetition(gjson.Parse(choice))
		}
		summary.choiceCount++
		t.latestIndex = index
		sequence := t.sequences.getValue(index)
		if !sequence.isStarted {
			sequence.isStarted = true
			t.choiceCount++
			t.unfinishedCount++
		}
		if estimate > 0 {
			summary.hasContent = true
			t.addEstimate(sequence, max(t.excludeEcho(sequence, estimate)-sequence.hiddenTokens, 0))
			sequence.hiddenTokens = 0
		} else if count := countHiddenTokens(gjson.Parse(choice)); count > 0 {
			summary.hasContent = true
			t.addEstimate(sequence, count)
			sequence.hiddenTokens += count
		}
		if finishReason != "" && !sequence.isFinished {
			sequence.isFinished = true
			t.unfinishedCount--
		}
	}
	if !summary.hasContent && t.request.isStream && d.hasHiddenTokens() {
		summary.hasContent = true
		if sequence := t.sequences.getValue(t.latestIndex); !sequence.isFinished {
			t.addEstimate(sequence, 1)
			sequence.hiddenTokens++
		}
	}

	prompt, completion := readCount(d.usage, "prompt_tokens"), readCount(d.usage, "completion_tokens")
	cached := readCount(d.usage, "prompt_tokens_details.cached_tokens")
	p := t.request.profile
	if p.isLlamaCpp && !d.usage.IsObject() {
		cached = readCount(d.timings, "cache_n")
		prompt = cached + readCount(d.timings, "prompt_n")
		completion = readCount(d.timings, "predicted_n")
	}
	switch {
	case prompt == 0 && completion == 0:
		// Ollama puts zero usage into each event of a text completion.
	case p.isLlamaCpp && t.request.readsEvents():
		t.addSequenceReport(t.latestIndex, promptCount{prompt, cached}, completion)
		t.hasCachedCount = true
	case p.hasEventUsage && t.request.isStream && summary.choiceCount == 1:
		// vLLM and SGLang count each choice apart. Adding up another server's running totals would overcharge.
		t.addSequenceReport(t.latestIndex, promptCount{prompt, cached}, completion)
		t.hasCachedCount = cached > 0 || strings.Contains(d.usage.Raw, `"cached_tokens"`)
		t.isPerChoice = t.isPerChoice || completion < t.contentTokens
		isAmbiguous := !t.isPerChoice && t.completion > completion
		t.runningTotal = core.Tokens{
			Prompt: uint32(prompt), Cached: uint32(cached), Completion: uint32(completion), IsEstimated: isAmbiguous,
		}
	default:
		t.setTotals(promptCount{prompt, cached}, completion)
	}
	return summary, nil
}

func (t *tokenCounter) addEstimate(sequence *sequenceCount, estimate int64) {
	t.contentTokens += estimate
	t.setSequence(sequence, sequence.tokens+estimate, true)
}

// excludeEcho returns the part of a choice's next estimate that is generated, and not an echo of the prompt.
func (t *tokenCounter) excludeEcho(sequence *sequenceCount, estimate int64) int64 {
	echoed := min(estimate, t.maxEchoTokens-sequence.echoTokens)
	sequence.echoTokens += echoed
	return estimate - echoed
}

func readCount(object gjson.Result, name string) int64 {
	if !object.Exists() { // Most events have no counts.
		return 0
	}
	return int64(min(max(object.Get(name).Num, 0), math.MaxUint32))
}

func (t *tokenCounter) setSequence(sequence *sequenceCount, tokens int64, isEstimated bool) {
	t.completion = max(t.completion+tokens-sequence.tokens, 0)
	if isEstimated && !sequence.isEstimated {
		t.estimatedCount++
	} else if !isEstimated && sequence.isEstimated {
		t.estimatedCount--
	}
	sequence.tokens = tokens
	sequence.isEstimated = isEstimated
}

// addSequenceReport takes the counts of one choice. The choices of a prompt have consecutive indexes,
// and their prompt counts once.
func (t *tokenCounter) addSequenceReport(index int64, prompt promptCount, completion int64) {
	t.setSequence(t.sequences.getValue(index), completion, false)
	previous := t.prompts.getValue(index / t.request.choicesPerPrompt)
	t.prompt, t.cached = max(t.prompt+prompt.tokens-previous.tokens, 0), max(t.cached+prompt.cached-previous.cached, 0)
	*previous = prompt
	t.hasPromptCount = true
}

// beginPart precedes each part of a sequenceBatch after the first.
func (t *tokenCounter) beginPart(repeatsPrompt bool) {
	t.earlier, t.repeatsPrompt, t.hasCachedCount = t.getTokens(), repeatsPrompt, false
}

// setTotals takes the counts of the server's whole response so far.
func (t *tokenCounter) setTotals(prompt promptCount, completion int64) {
	if t.repeatsPrompt {
		prompt = promptCount{}
	}
	t.prompt, t.cached = int64(t.earlier.Prompt)+prompt.tokens, int64(t.earlier.Cached)+prompt.cached
	t.completion = int64(t.earlier.Completion) + completion
	t.summedCompletion += completion
	t.hasPromptCount, t.hasCachedCount = true, true
	t.estimatedCount = 0
	t.runningTotal = core.Tokens{}
	t.sequences.first.isEstimated = false
	for _, sequence := range t.sequences.others {
		sequence.isEstimated = false
	}
}

// readChoice takes a cursor at an object. estimate is a lower bound of the tokens in its text, reasoning and calls.
func readChoice(cursor *jsonscan.Cursor) (index, estimate int64, finishReason string) {
	for cursor.Enter(); cursor.NextItem(); {
		switch key, _ := cursor.ReadKey(); key {
		case "index":
			index = gjson.Parse(cursor.ReadValue()).Int()
		case "finish_reason":
			finishReason = cursor.ReadText()
		case "text":
			estimate += estimateTextTokens(cursor.ReadText())
		case "delta", "message":
			estimate += estimateMessageTokens(cursor)
		default:
			cursor.SkipValue()
		}
	}
	return index, estimate, finishReason
}

// readFirstChoice is readChoice for the document's first choice, if it has one.
func (d *document) readFirstChoice() (estimate int64, finishReason string) {
	if choice := d.choices.Get("0"); choice.IsObject() {
		_, estimate, finishReason = readChoice(&jsonscan.Cursor{Text: choice.Raw})
	}
	return estimate, finishReason
}

// estimateMessageTokens returns a lower bound of the tokens of the message or delta at the cursor. Media count as 0.
func estimateMessageTokens(cursor *jsonscan.Cursor) (count int64) {
	if cursor.Peek() != '{' {
		return estimateTextTokens(cursor.ReadText())
	}
	var reasoningCount int64
	for cursor.Enter(); cursor.NextItem(); {
		switch key, _ := cursor.ReadKey(); {
		case key == "role":
			cursor.SkipValue()
		case key == "reasoning" || key == "reasoning_content":
			// vLLM may give the same text under both names.
			reasoningCount = max(reasoningCount, estimateTextTokens(cursor.ReadText()))
		case key == "function_call" && cursor.Peek() == '{':
			count += max(estimateTextTokens(gjson.Get(cursor.ReadValue(), "arguments").Str), 1)
		case cursor.Peek() == '[':
			count += estimatePartTokens(gjson.Parse(cursor.ReadValue()))
		default:
			count += estimateTextTokens(cursor.ReadText())
		}
	}
	return count + reasoningCount
}

// estimatePartTokens takes a list of content parts or tool calls.
func estimatePartTokens(parts gjson.Result) (count int64) {
	for _, part := range parts.ForEach {
		if function := part.Get("function"); function.IsObject() {
			count += max(estimateTextTokens(function.Get("arguments").Str), 1)
		} else {
			count += estimateTextTokens(part.Get("text").Str)
		}
	}
	return count
}

// estimateTextTokens returns a lower bound of the tokens of decoded text: tokenizers do not merge words.
// A word's length gives no bound, because one token can be a run of over 100 characters.
func estimateTextTokens(text string) (count int64) {
	followsSpace, nextVectorOffset := true, 0
	for offset := 0; offset < len(text); {
		character, width := utf8.DecodeRuneInString(text[offset:])
		isSpace := unicode.IsSpace(character)
		if followsSpace && !isSpace {
			count++
		}
		followsSpace = isSpace
		offset += width
		if offset >= nextVectorOffset && offset+jsonscan.VectorIntervalBytes < len(text) && character == ' ' {
			run := jsonscan.SkipText(text[offset:], true, false)
			offset, count = offset+run.ByteCount, count+int64(run.WordCount)
			followsSpace, nextVectorOffset = run.EndsWithSpace, offset+jsonscan.VectorIntervalBytes
		}
	}
	return max(count, int64(min(len(text), 1)))
}

// estimateEchoTokens returns the estimate for all prompts if each choice begins with its prompt, and otherwise 0.
func estimateEchoTokens(request *rewrittenRequest) int64 {
	if request.endpoint != protocol.EndpointCompletions ||
		!gjson.GetBytes(request.body, "echo").Bool() {
		return 0
	}
	return int64(estimatePromptTokens(request))
}

// estimatePromptTokens returns a lower bound of the tokens of a request's prompts.
func estimatePromptTokens(request *rewrittenRequest) uint32 {
	var count int64
	prompt := gjson.Get(aliasString(request.body), request.endpoint.GetAPI().PromptField)
	contextTokens := request.profile.contextTokens
	if request.profile.progress == progressOllama {
		contextTokens = max(contextTokens, minOllamaContextTokens)
	}
	if request.endpoint.GetAPI().HasMessages {
		for _, message := range prompt.ForEach {
			content := message.Get("content")
			if contextTokens > 0 {
				// Ollama makes a message of each content part, drops those that do not fit, and always keeps the last.
				count = 0
				content = getLastPart(content)
			}
			// A template may omit any other field, and the reasoning within an assistant's content.
			if message.Get("role").Str != "assistant" {
				count += estimateContentTokens(content, true)
			}
		}
	} else {
		count = estimateContentTokens(prompt, true)
	}
	if contextTokens > 0 {
		// Ollama truncates a longer prompt, to no less than half of its context.
		count = min(count, contextTokens/2)
	}
	return uint32(min(count, math.MaxUint32))
}

// getLastPart returns the last element of content if that is a list, and otherwise content.
func getLastPart(content gjson.Result) (last gjson.Result) {
	if !content.IsArray() {
		return content
	}
	for _, part := range content.ForEach {
		last = part
	}
	return last
}

// estimateContentTokens returns a lower bound of the tokens of a text, a token ID, a content part, or a list of those.
// mayNest allows lists within the list. Media count as 0.
func estimateContentTokens(content gjson.Result, mayNest bool) (count int64) {
	switch {
	case content.Type == gjson.Number:
		return 1
	case content.IsObject():
		return estimateTextTokens(content.Get("text").Str)
	case content.IsArray():
		// ForEach allocates nothing, while Array takes 80 bytes for each element.
		for _, element := range content.ForEach {
			if mayNest || !element.IsArray() {
				count += estimateContentTokens(element, false)
			}
		}
		return count
	default:
		return estimateTextTokens(content.Str)
	}
}
