package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/tidwall/gjson"
)

// engineCount engines spread their steps over tokenInterval.
const engineCount = 20

// sequence is one stream of the backend.
type sequence struct {
	writer                  http.ResponseWriter
	tokenCount, targetCount int
	hasEventUsage           bool
	ended                   chan struct{}
}

// engine writes a token to each of its sequences in every step, as continuous batching does.
type engine struct{ added chan *sequence }

func startEngine(ctx context.Context, firstStep time.Time) engine {
	e := engine{added: make(chan *sequence)}
	go func() {
		var sequences []*sequence
		var event []byte
		// The sequences of a stopped engine fail at their next write.
		for next, timer := firstStep, time.NewTimer(time.Until(firstStep)); ctx.Err() == nil || len(sequences) > 0; {
			select {
			case added := <-e.added:
				sequences = append(sequences, added)
			case now := <-timer.C:
				token := formatToken(now)
				sequences = slices.DeleteFunc(sequences, func(s *sequence) bool { return s.writeToken(token, &event) })
				next = next.Add(tokenInterval)
				timer.Reset(time.Until(next))
			}
		}
	}()
	return e
}

// formatToken returns the start of an event, up to its finish_reason.
func formatToken(now time.Time) []byte {
	return fmt.Appendf(nil, eventHead+`{"index":0,"delta":{`+tokenPrefix+`%d"},"logprobs":null,"finish_reason":`,
		now.UnixMicro())
}

// writeToken builds the event in *buffer.
func (s *sequence) writeToken(token []byte, buffer *[]byte) (hasEnded bool) {
	s.tokenCount++
	event := append((*buffer)[:0], token...)
	if s.tokenCount < s.targetCount {
		event = append(event, "null}]"...)
	} else {
		event = append(event, `"length"}]`...)
	}
	if s.hasEventUsage {
		event = fmt.Appendf(event, ","+usage, 50+s.tokenCount, s.tokenCount)
	}
	*buffer = append(event, "}\n\n"...)
	_, _ = s.writer.Write(*buffer) // The flush reports a failure.
	hasEnded = http.NewResponseController(s.writer).Flush() != nil || s.tokenCount >= s.targetCount
	if hasEnded {
		close(s.ended)
	}
	return hasEnded
}

// writeStream writes the first token at once, so that all its latency is the hops'.
func (e engine) writeStream(ctx context.Context, writer http.ResponseWriter, tokenCount int, options gjson.Result) {
	writer.Header().Set("Content-Type", "text/event-stream")
	s := &sequence{writer: writer, targetCount: tokenCount, ended: make(chan struct{}),
		hasEventUsage: options.Get("continuous_usage_stats").Bool()}
	if !s.writeToken(formatToken(time.Now()), new([]byte)) {
		select {
		case e.added <- s:
			<-s.ended
		case <-ctx.Done():
		}
	}
	if options.Get("include_usage").Bool() {
		_, _ = fmt.Fprintf(writer, eventHead+"],"+usage+"}\n\n", 50+tokenCount, tokenCount)
	}
	_, _ = io.WriteString(writer, "data: [DONE]\n\n")
}
