package blackbox

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"strings"
)

// outputDigest is a checksum of each choice's content and logprobs, however they are divided into events.
type outputDigest map[int][2]uint32

func (d outputDigest) addOutput(choiceIndex int, content, logprobs string) {
	sums := d[choiceIndex]
	d[choiceIndex] = [2]uint32{
		crc32.Update(sums[0], crc32.IEEETable, []byte(content)),
		crc32.Update(sums[1], crc32.IEEETable, []byte(logprobs)),
	}
}

func (d outputDigest) getSum() (sum uint32) {
	for index, sums := range d {
		sum += uint32(2*index+1) * (sums[0] + 3*sums[1])
	}
	return sum
}

// formatContent returns the text of a choice, which names its tenant and request ID.
func formatContent(key string, tokenCount int) string {
	return key + strings.Repeat(".", max(tokenCount-1, 0))
}

// formatLogprobs returns about byteCount bytes that no other token of a completion has.
func formatLogprobs(choiceIndex, position, byteCount int) string {
	unit := fmt.Sprintf("%d-%05d;", choiceIndex, position)
	return strings.Repeat(unit, byteCount/len(unit))
}

type tokenUsage struct {
	PromptTokens     int `json:"prompt_tokens"`
	CompletionTokens int `json:"completion_tokens"`
	TotalTokens      int `json:"total_tokens"`
}

type message struct {
	Role    string `json:"role,omitempty"`
	Content string `json:"content"`
}

type tokenLogprob struct {
	Token string `json:"token"`
}

type choiceLogprobs struct {
	Content []tokenLogprob `json:"content"`
}

// choice is one choice of a chat completion, a legacy completion or a stream event.
type choice struct {
	Index        int            `json:"index"`
	Message      message        `json:"message,omitzero"`
	Delta        message        `json:"delta,omitzero"`
	Text         string         `json:"text,omitempty"`
	Logprobs     choiceLogprobs `json:"logprobs,omitzero"`
	FinishReason string         `json:"finish_reason,omitempty"`
}

func (c *choice) getContent() string { return c.Message.Content + c.Delta.Content + c.Text }

func (c *choice) getLogprobs() string {
	if len(c.Logprobs.Content) == 0 {
		return ""
	}
	return c.Logprobs.Content[0].Token
}

// completion is a response of the model server, or one event of its stream.
type completion struct {
	ID      string      `json:"id"`
	Choices []choice    `json:"choices"`
	Usage   *tokenUsage `json:"usage,omitempty"`
}

// writeJSON writes value in format. A failed write ends the request's context, so its error is not needed.
func writeJSON(w io.Writer, format string, value any) {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	_, _ = fmt.Fprintf(w, format, data)
}
