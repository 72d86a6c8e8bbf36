package generator

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

const (
	ticketHeaders = "floorguard-TICKET: 0-1\r\nFloorguard-Class:assured\r\nFloorguard-Window: 17\r\n"
	tokenFrame    = `data: {"id":"c1","choices":[{"delta":{"content":"a"}}]}` + "\n\n"
	plainFrame    = `data: {"id":"c1","choices":[{"delta":{"content":"a"},"finish_reason":null}]}` + "\n\n"
	usageFrame    = `data: {"id":"c1","choices":[],"usage":{"prompt_tokens":3,"completion_tokens":4}}` + "\n\n"
)

func formatResponse(status int, headers, body string) string {
	return fmt.Sprintf("HTTP/1.1 %d X\r\n%sContent-Length: %d\r\n\r\n%s", status, headers, len(body), body)
}

func formatStream(frames ...string) string {
	text := "HTTP/1.1 200 OK\r\n" + ticketHeaders + "Content-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n\r\n"
	for _, frame := range frames {
		text += fmt.Sprintf("%x;x=y\r\n%s\r\n", len(frame), frame)
	}
	return text + "0\r\n\r\n"
}

func formatError(code string) string { return `{"error":{"message":"m","code":"` + code + `"}}` }

// parseInPieces feeds the text in pieces of a size and interprets the result.
func parseInPieces(text string, size int, kind history.Kind) (history.Attempt, parserState, error) {
	var r response
	for piece := range slices.Chunk([]byte(text), size) {
		if err := r.feed(piece); err != nil {
			return history.Attempt{}, stateHead, err
		}
		if r.isEvents {
			r.consumeFrames()
		}
	}
	attempt := history.Attempt{Kind: kind}
	interpretResponse(&r, &attempt)
	return attempt, r.state, nil
}

var responseTests = map[string]struct {
	text  string
	kind  history.Kind
	state history.State
	code  history.Code
}{
	"completion": {text: formatResponse(200, ticketHeaders, usageFrame[6:]), state: history.StateCompleted},
	"expired result": {
		text:  formatResponse(410, ticketHeaders, formatError("result_expired")),
		state: history.StateCompleted,
		code:  history.CodeResultExpired,
	},
	"failure": {
		text:  formatResponse(502, ticketHeaders, formatError("worker_lost")),
		state: history.StateFailed,
		code:  history.CodeWorkerLost,
	},
	"unknown code": {
		text:  formatResponse(400, ticketHeaders, `{"error":{"code":null}}`),
		state: history.StateFailed,
		code:  history.CodeOther,
	},
	"undecided": {
		text: formatResponse(503, ticketHeaders, formatError("guard_unavailable")),
		code: history.CodeGuardUnavailable,
	},
	"accepted": {
		text: formatResponse(202, ticketHeaders, `{"ticket":"0-1","state":"queued","error":null,"usage":null}`),
	},
	"failed status": {
		text: formatResponse(
			200,
			"",
			`{"ticket":"0-1","class":"assured","window":17,"state":"failed",`+formatError("preempted")[1:],
		),
		kind:  history.KindLookup,
		state: history.StateFailed,
		code:  history.CodePreempted,
	},
	"complete stream": {
		text:  formatStream(tokenFrame, usageFrame, "data: [DONE]\n\n", ": comment\n\n"),
		state: history.StateCompleted,
	},
	"long stream": {
		text:  formatStream(strings.Repeat(tokenFrame, 100), usageFrame, ": comment\n\n", "data: [DONE]\n\n"),
		state: history.StateCompleted,
	},
	"stream's failure": {
		text:  formatStream(tokenFrame, "data: "+formatError("timeout")+"\n\n"),
		state: history.StateFailed,
		code:  history.CodeTimeout,
	},
	"expired stream": {
		text:  formatStream(tokenFrame, "data: "+formatError("result_expired")+"\n\n"),
		state: history.StateCompleted,
		code:  history.CodeResultExpired,
	},
	"plain stream": {
		text:  formatStream(plainFrame, plainFrame, plainFrame+plainFrame+usageFrame, "data: [DONE]\n\n"),
		state: history.StateCompleted,
	},
	"token after the end": {text: formatStream(plainFrame, plainFrame, "data: [DONE]\n\n", plainFrame)},
	"quiet stream":        {text: formatStream(tokenFrame)},
}

func TestResponsesReadTheSameInAnyPieces(t *testing.T) {
	for name, test := range responseTests {
		for _, size := range []int{1, 7, len(test.text)} {
			attempt, state, err := parseInPieces(test.text, size, test.kind)
			require.NoError(t, err, name)
			assert.Equal(
				t,
				[]any{
					stateDone,
					test.state,
					test.code,
					history.HashID("0-1"),
					uint32(17),
					history.FlagTicket | history.FlagAssured,
				},
				[]any{state, attempt.State, attempt.Code, attempt.Decision, attempt.Window, attempt.Flags},
				name,
			)
			if test.state == history.StateCompleted && test.code == history.CodeNone {
				assert.Equal(
					t,
					[]any{history.HashID("c1"), uint32(3), uint32(4)},
					[]any{attempt.Completion, attempt.PromptTokens, attempt.CompletionTokens},
					name,
				)
			}
		}
	}
}

func TestMalformedResponsesAreRejected(t *testing.T) {
	for _, text := range []string{
		"HTTP/1.0 200 OK\r\nContent-Length: 0\r\n\r\n",
		"HTTP/1.1 200 OK\r\n\r\n",
		"HTTP/1.1 200 OK\r\nContent-Length: -1\r\n\r\n",
		"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nab\r\n",
		formatResponse(200, "", "") + "extra",
	} {
		_, _, err := parseInPieces(text, len(text), history.KindSubmit)
		assert.ErrorIs(t, err, errMalformedResponse, text)
	}
}

func TestOnlyGeneratedTextIsAToken(t *testing.T) {
	roleFrame := `data: {"choices":[{"delta":{"role":"assistant","content":""}}]}` + "\n\n"
	assert.False(t, containsToken([]byte(roleFrame)))
	assert.True(t, containsToken([]byte(roleFrame+tokenFrame)))
}

func TestStreamIsTimedAndNotBuffered(t *testing.T) {
	emptyFrame := strings.Replace(plainFrame, `"a"`, `""`, 1)
	for frame, expectedGapCount := range map[string]int64{tokenFrame: 5000, plainFrame: 5000, emptyFrame: 0} {
		g, e, r := &generator{created: time.Now(), tickTime: 1}, new(exchange), &response{isEvents: true}
		r.appendBody([]byte(tokenFrame))
		g.recordTokens(e, r)
		for index := range 10_000 {
			g.tickTime = int64(2 + index/2)
			r.appendBody([]byte(frame))
			g.recordTokens(e, r)
		}
		assert.LessOrEqual(t, cap(r.body), 2*maxRetainedBytes)
		assert.Equal(t, expectedGapCount, g.progress.TokenGaps.GetCount())
	}
}

func TestFindCountReadsOnlyTheNamedField(t *testing.T) {
	const usage = `{"prompt_tokens_details":{"cached_tokens":null},"completion_tokens" : 41,` + "\n" + `"prompt_tokens":3}`
	for name, expected := range map[string]uint32{"prompt_tokens": 3, "completion_tokens": 41, "cached_tokens": 0, "x": 0} {
		assert.Equal(t, expected, findCount(usage, `"`+name+`"`), name)
	}
}

func FuzzResponse(f *testing.F) {
	for _, test := range responseTests {
		f.Add(test.text, uint8(3))
	}
	f.Fuzz(func(t *testing.T, text string, size uint8) {
		whole, wholeState, wholeErr := parseInPieces(text, len(text)+1, history.KindSubmit)
		pieces, piecesState, piecesErr := parseInPieces(text, int(size)+1, history.KindSubmit)
		require.Equal(t, []any{whole, wholeState, wholeErr}, []any{pieces, piecesState, piecesErr})
	})
}
