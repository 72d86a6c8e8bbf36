package backend

import (
	"cmp"
	"net"
	"strconv"
	"strings"
	"sync"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/backend/httpclient"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// unaryParts sends each sequence of a unary request as a request of its own, one at a time in each of the job's
// slots, and joins the responses. llama.cpp's usage of several sequences covers only the first.
type unaryParts struct {
	backend *Backend
	call    *call

	mutex sync.Mutex // protects the fields below
	batch *sequenceBatch
	// first is the response of sequence 0, and choices has the JSON of each sequence's choice.
	first     []byte
	choices   []string
	byteCount int
	tokens    core.Tokens
	// failure is that of the first part that failed, or nil.
	failure *core.Completion
}

// runUnaryParts blocks. It ends the call once no part runs, because the server cannot stop one.
func (b *Backend) runUnaryParts(c *call, batch *sequenceBatch) {
	parts := &unaryParts{backend: b, call: c, batch: batch, choices: make([]string, batch.sequenceCount)}
	var slots sync.WaitGroup
	for range c.job.SlotCount {
		slots.Go(func() {
			exchange := b.client.NewChild(&c.exchange)
			for hasRun := true; hasRun; {
				hasRun = parts.runNextPart(exchange)
			}
		})
	}
	slots.Wait()
	if parts.failure != nil {
		parts.failure.IsUnsent = false // Another part may have run.
		b.endCall(c, *parts.failure)
		return
	}
	d, _ := parseDocument(parts.first) // The part's relay has parsed it.
	b.endCall(c, core.Completion{Tokens: parts.tokens, Body: d.appendEdited(nil, edits{
		choices: "[" + strings.Join(parts.choices, ",") + "]",
		usage:   formatUsage(int64(parts.tokens.Prompt), int64(parts.tokens.Completion)),
	})})
}

// runNextPart blocks, and reports whether there was a part to run.
func (u *unaryParts) runNextPart(exchange *httpclient.Exchange) bool {
	b, c, part := u.backend, u.call, u.call.request
	u.mutex.Lock()
	if u.failure != nil || !u.batch.hasNextPart() {
		u.mutex.Unlock()
		return false
	}
	part.body, part.choiceCount = u.batch.encodeNextPart(), 1
	index := u.batch.firstIndex
	u.mutex.Unlock()

	handler := &blockingRelay{
		relay{backend: b, call: c, request: &part, counter: newTokenCounter(&part)},
		make(chan error, 1),
	}
	b.client.sendMessage(exchange, &part.message, handler)
	completion := handler.buildCompletion(<-handler.ended)
	b.driver.Update(func(now protocol.Time, _ *core.Host) {
		if !completion.Failed {
			b.recordPart(now, c)
		}
		if c.isCancelled {
			completion = b.describeFailure(c, net.ErrClosed, false)
		}
	})
	u.addPart(index, completion)
	return true
}

func (u *unaryParts) addPart(index int, completion core.Completion) {
	choice := gjson.GetBytes(completion.Body, "choices.0").Raw
	if position := gjson.Get(choice, "index"); position.Exists() {
		choice = string(replaceValue(choice, position, strconv.Itoa(index)))
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.byteCount += len(choice); u.byteCount > u.backend.maxOutputBytes {
		completion = u.backend.describeFailure(u.call, errOutputTooLarge, false)
	}
	if completion.Failed {
		u.failure = cmp.Or(u.failure, &completion)
		return
	}
	u.choices[index] = choice
	if index == 0 {
		u.first = completion.Body
	}
	if index%u.batch.choicesPerPrompt == 0 { // A prompt counts once for all its choices.
		u.tokens.Prompt += completion.Tokens.Prompt
		u.tokens.Cached += completion.Tokens.Cached
	}
	u.tokens.Completion += completion.Tokens.Completion
	u.tokens.IsEstimated = u.tokens.IsEstimated || completion.Tokens.IsEstimated
}

// blockingRelay is the relay of one part, whose sender waits for its end.
type blockingRelay struct {
	relay
	ended chan error
}

func (r *blockingRelay) HandleEnd(err error) { r.ended <- err }
