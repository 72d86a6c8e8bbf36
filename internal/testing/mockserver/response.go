package mockserver

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"
)

const keepAliveInterval = 250 * time.Millisecond

// generateTokens runs the request's sequences in step, and calls emit with the tokens that each has
// gained and produced in all. It returns false if ctx ends first.
func (s *Server) generateTokens(ctx context.Context, request *inference, emit func(added, total int)) bool {
	if s.config.IgnoreCloses {
		ctx = context.WithoutCancel(ctx)
	}
	sequenceCount := request.countSequences()
	s.engine.runSequences(ctx, sequenceCount, func() {
		total := 0
		if request.user == UserLongPrefill {
			sleep(ctx, LongPrefillDuration)
		}
		for total < request.maxTokens {
			added := min(s.config.TokensPerEvent, request.maxTokens-total)
			if !s.engine.runPasses(ctx, added) {
				return
			}
			if total == 0 {
				s.engine.promptTokens.Add(int64(request.sumPromptTokens()))
			}
			total += added
			s.engine.generatedTokens.Add(int64(added * sequenceCount))
			emit(added, total)
		}
		s.engine.finishedTokens.Add(int64(total * sequenceCount))
	})
	return ctx.Err() == nil
}

func (i *inference) getFinishReason() string {
	if i.user == UserAborted {
		return "abort"
	}
	return "length"
}

func buildUsage(promptTokens, completionTokens int) object {
	return object{
		"prompt_tokens":     promptTokens,
		"completion_tokens": completionTokens,
		"total_tokens":      promptTokens + completionTokens,
	}
}

func (i *inference) buildTotalUsage() object {
	return buildUsage(i.sumPromptTokens(), i.maxTokens*i.countSequences())
}

// buildChoice returns a choice of tokenCount tokens. A chat choice has them under messageField.
func (i *inference) buildChoice(index, tokenCount int, messageField string, finishReason any) object {
	choice := object{"index": index, "logprobs": nil, "finish_reason": finishReason}
	if text := strings.Repeat("a", tokenCount); i.isChat {
		choice[messageField] = object{"role": "assistant", "content": text}
	} else {
		choice["text"] = text
	}
	return choice
}

func (s *Server) buildResponse(request *inference, chatKind string, choices ...object) object {
	kind := "text_completion"
	if request.isChat {
		kind = chatKind
	}
	return object{
		"id":      "cmpl-0",
		"object":  kind,
		"created": time.Now().Unix(),
		"model":   s.config.Model,
		"choices": append([]object{}, choices...),
	}
}

func (s *Server) serveUnary(ctx context.Context, writer http.ResponseWriter, request *inference) {
	if !s.generateTokens(ctx, request, func(int, int) {}) {
		return
	}
	choices := make([]object, request.countSequences())
	for index := range choices {
		choices[index] = request.buildChoice(index, request.maxTokens, "message", request.getFinishReason())
	}
	response := s.buildResponse(request, "chat.completion", choices...)
	response["usage"] = request.buildTotalUsage()
	s.addUnaryFields(response, choices)
	writeJSON(writer, http.StatusOK, response)
}

// addUnaryFields adds fields that no stream has: vLLM writes its unset ones, and SGLang the version of the weights.
func (s *Server) addUnaryFields(response object, choices []object) {
	if s.config.Dialect == SGLang {
		response["metadata"] = object{"weight_version": "default"}
		return
	}
	response["kv_transfer_params"] = nil
	response["usage"].(object)["prompt_tokens_details"] = nil
	for _, choice := range choices {
		choice["stop_reason"] = nil
		if message, isChat := choice["message"].(object); isChat {
			message["refusal"] = nil
			message["tool_calls"] = []object{}
		}
	}
}

// serveStream puts continuous usage in each event. It counts that event's choice alone.
func (s *Server) serveStream(ctx context.Context, writer http.ResponseWriter, request *inference) {
	const chunkKind = "chat.completion.chunk"
	writer.Header().Set("Content-Type", "text/event-stream; charset=utf-8")
	writeEvent := func(format string, arguments ...any) {
		fmt.Fprintf(writer, format+"\n\n", arguments...)
		_ = http.NewResponseController(writer).Flush() // The client may have left.
	}
	writeData := func(value object) {
		data, _ := json.Marshal(value) // The values of this package always encode.
		writeEvent("data: %s", data)
	}
	includesUsage := request.body.Get("stream_options.include_usage").Bool()
	isContinuous := request.body.Get("stream_options.continuous_usage_stats").Bool()
	writeChoice := func(index, added, total int, finishReason any) {
		chunk := s.buildResponse(request, chunkKind, request.buildChoice(index, added, "delta", finishReason))
		if includesUsage && isContinuous {
			chunk["usage"] = buildUsage(request.promptTokens[index/request.choiceCount], total)
		}
		writeData(chunk)
	}

	_ = http.NewResponseController(writer).Flush() // Status 200 precedes the engine's validation.
	defer writeEvent("data: [DONE]")
	if request.user == UserInvalid {
		writeData(s.buildError(http.StatusBadRequest, InvalidMessage, true))
		return
	}
	sendsKeepAlives := request.user == UserKeepAlive
	for waited := time.Duration(0); sendsKeepAlives && waited < KeepAliveDuration; waited += keepAliveInterval {
		writeEvent(": keep-alive")
		sleep(ctx, keepAliveInterval)
	}
	isComplete := s.generateTokens(ctx, request, func(added, total int) {
		var finishReason any
		if total == request.maxTokens {
			finishReason = request.getFinishReason()
		}
		for index := range request.countSequences() {
			if request.isChat && added == total {
				writeChoice(index, 0, 0, nil) // The role comes alone.
			}
			writeChoice(index, added, total, finishReason)
		}
	})
	if isComplete && includesUsage {
		chunk := s.buildResponse(request, chunkKind)
		chunk["usage"] = request.buildTotalUsage()
		writeData(chunk)
	}
}

func (s *Server) serveEmbeddings(ctx context.Context, writer http.ResponseWriter, request *inference) {
	s.engine.runSequences(ctx, 1, func() { s.engine.runPasses(ctx, 1) })
	s.engine.promptTokens.Add(int64(request.sumPromptTokens()))
	const component = "-0.012345678918063641"
	vector := json.RawMessage("[" + strings.Repeat(component+",", s.config.EmbeddingSize-1) + component + "]")
	rows := make([]object, len(request.promptTokens))
	for index := range rows {
		rows[index] = object{"index": index, "object": "embedding", "embedding": vector}
	}
	usage := buildUsage(request.sumPromptTokens(), 0)
	writeJSON(writer, http.StatusOK, object{"object": "list", "model": s.config.Model, "data": rows, "usage": usage})
}
