package generator

import (
	"bytes"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

var frameEnd = []byte("\n\n")

// interpretResponse copies what a complete or partial response says into the attempt.
func interpretResponse(r *response, attempt *history.Attempt) {
	attempt.Status = r.status
	attempt.Decision = r.decision
	attempt.Window = r.window
	attempt.Flags |= r.flags
	if r.isEvents {
		interpretStream(r.body, attempt)
		return
	}
	if r.state != stateDone {
		return
	}
	isStatusObject := interpretObject(gjson.Parse(viewString(r.body)), attempt)
	switch {
	case isStatusObject || !attempt.Has(history.FlagTicket):
	case attempt.Kind != history.KindSubmit && attempt.Code != history.CodeCancelled:
	case r.status == 200 || attempt.Code.IsMissingResult():
		attempt.State = history.StateCompleted
	case r.status >= 400 && !attempt.Code.IsInconclusive() && attempt.Code != history.CodeRequestIDConflict:
		attempt.State = history.StateFailed
	}
}

// interpretObject reads a completion, a stream's chunk, an error or a status object, and reports
// whether it was a status object.
func interpretObject(object gjson.Result, attempt *history.Attempt) (isStatusObject bool) {
	object.ForEach(func(name, value gjson.Result) bool {
		switch name.Str {
		case "id":
			attempt.Completion = history.HashID(value.Str)
		case "response":
			attempt.Completion = history.HashID(value.Get("id").Str)
		case "usage":
			if value.IsObject() {
				attempt.PromptTokens = findCount(value.Raw, `"prompt_tokens"`)
				attempt.CompletionTokens = findCount(value.Raw, `"completion_tokens"`)
				attempt.CachedTokens = findCount(value.Raw, `"cached_tokens"`)
			}
		case "error":
			if value.IsObject() {
				attempt.Code = max(history.ParseCode(value.Get("code").Str), history.CodeOther)
			}
		case "response_error":
			if code := history.ParseCode(value.Get("code").Str); code.IsMissingResult() {
				attempt.Code = code
			}
		case "state":
			attempt.State, isStatusObject = history.ParseState(value.Str), true
		case "ticket":
			attempt.Decision, attempt.Flags = history.HashID(value.Str), attempt.Flags|history.FlagTicket
		case "window":
			attempt.Window = uint32(value.Uint())
		case "class":
			if value.Str == "assured" {
				attempt.Flags |= history.FlagAssured
			}
		}
		return true
	})
	return isStatusObject
}

// findCount returns the value of a field of a usage object, in which each name is unique at any depth, or 0.
func findCount(usage, quotedName string) (count uint32) {
	_, value, _ := strings.Cut(usage, quotedName)
	for _, character := range []byte(value) {
		if '0' <= character && character <= '9' {
			count = 10*count + uint32(character-'0')
		} else if character != ':' && character > ' ' {
			break
		}
	}
	return count
}

// cutLastFrame returns the data of the last complete data frame of an event stream, and what precedes that frame.
func cutLastFrame(events []byte) (before []byte, data string) {
	for {
		end := bytes.LastIndex(events, frameEnd)
		if end < 0 {
			return nil, ""
		}
		start := bytes.LastIndexByte(events[:end], '\n') + 1
		if data, found := strings.CutPrefix(viewString(events[start:end]), "data:"); found {
			return events[:start], strings.TrimSpace(data)
		}
		events = events[:start]
	}
}

// interpretStream reads the outcome from the last frames. Any other ending leaves the state unknown.
func interpretStream(events []byte, attempt *history.Attempt) {
	before, data := cutLastFrame(events)
	if data == "[DONE]" {
		_, data = cutLastFrame(before)
		attempt.State = history.StateCompleted
	}
	interpretObject(gjson.Parse(data), attempt)
	if attempt.Code.IsMissingResult() {
		attempt.State = history.StateCompleted
	} else if attempt.Code != history.CodeNone && !attempt.Code.IsInconclusive() {
		attempt.State = history.StateFailed
	}
}

// The parts of a compact frame that has text and nothing after its choices.
var (
	plainTokenStart  = []byte(`data: {"id":"`)
	plainTokenMarker = []byte(`"delta":{"content":"`)
	plainTokenEnd    = []byte(`"finish_reason":null}]}` + "\n\n")
)

// appendBody adds received bytes to the body. It only notes a plain token frame that follows another token, since
// interpretStream would read the same from either. Most of a stream is then neither copied nor parsed.
func (r *response) appendBody(data []byte) {
	for r.endsWithToken && r.scannedBytes == len(r.body) {
		length := bytes.IndexByte(data, '\n') + len(frameEnd)
		if length > len(data) || !isPlainToken(data[:length]) {
			break
		}
		data, r.hasSkippedToken = data[length:], true
	}
	r.body = append(r.body, data...)
}

func isPlainToken(frame []byte) bool {
	choices, hasEnd := bytes.CutSuffix(frame, plainTokenEnd)
	if !hasEnd || !bytes.HasPrefix(frame, plainTokenStart) {
		return false
	}
	// A search from the last brace is short. Text with a brace takes the general path.
	start := bytes.LastIndexByte(choices, '{') - len(`"delta":`)
	text, hasMarker := bytes.CutPrefix(choices[max(start, 0):], plainTokenMarker)
	return hasMarker && len(text) > 0 && text[0] != '"'
}

// maxRetainedBytes is the size of an event stream's body beyond which consumeFrames shortens it.
const maxRetainedBytes = 1 << 10

// consumeFrames reports whether the body's new whole frames have a token. It drops frames that precede the last two
// data frames, which are all that interpretStream reads.
func (r *response) consumeFrames() (hasToken bool) {
	hasToken, r.hasSkippedToken = r.hasSkippedToken, false
	end, lastStart := r.scannedBytes, r.scannedBytes
	for {
		length := bytes.Index(r.body[end:], frameEnd)
		if length < 0 {
			break
		}
		lastStart, end = end, end+length+len(frameEnd)
	}
	if end == r.scannedBytes {
		return hasToken
	}
	r.endsWithToken = containsToken(r.body[lastStart:end])
	hasToken = hasToken || r.endsWithToken || containsToken(r.body[r.scannedBytes:lastStart])
	if end > maxRetainedBytes {
		dropped, _ := cutLastFrame(r.body[:end])
		dropped, _ = cutLastFrame(dropped)
		r.body, end = r.body[:copy(r.body, r.body[len(dropped):])], end-len(dropped)
	}
	r.scannedBytes = end
	return hasToken
}

// containsToken reports whether an event stream has delivered generated text.
func containsToken(events []byte) bool {
	for line := range bytes.Lines(events) {
		data, found := bytes.CutPrefix(line, []byte("data:"))
		if found &&
			gjson.Get(viewString(data), "choices.0.delta.content").Str != "" {
			return true
		}
	}
	return false
}
