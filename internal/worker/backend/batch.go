package backend

import (
	"errors"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/base/jsonscan"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

const (
	maxRepeatedFieldBytes = 1024
	// maxPartBytes bounds the inputs of a part of several, so that it ends within about one step of the server.
	maxPartBytes = 32 << 10
	// typicalTokenBytes converts the tokens of a part to bytes.
	typicalTokenBytes = 4
	// slotPollInterval is the time between two checks for the slots of preempted jobs.
	slotPollInterval = time.Millisecond
	// inputOverheadBytes is the fixed cost of an input, as the count of bytes that take as long.
	inputOverheadBytes = 256
)

// embeddingBatch sends the inputs of an embeddings request in parts of one input for each slot, and joins the
// responses. A server runs each input as a sequence, and may run a closed batch to its end.
type embeddingBatch struct {
	// fields are the request's. inputs are the JSON values of those that have not been sent.
	fields jsonObject
	inputs []string
	// remainingCost is getInputCost of inputs.
	remainingCost int
	// sentCost is getInputCost of the other inputs, and slotTime sums the time of each part for each of its inputs.
	sentCost int
	slotTime time.Duration
	// partWidth and partBytes count the inputs of the latest part and their bytes.
	partWidth, partBytes int
	// bytesPerSecond is the rate of the latest completed part, or 0.
	bytesPerSecond float64
	// rows is the JSON of the embeddings so far, with commas.
	rows     blockBuffer
	rowCount int
	tokens   core.Tokens
}

// newEmbeddingBatch returns nil if the request needs only one part.
func newEmbeddingBatch(request *rewrittenRequest, job *core.Job) *embeddingBatch {
	if job.Endpoint != protocol.EndpointEmbeddings {
		return nil
	}
	batch := new(embeddingBatch)
	batch.fields = parseObject(request.body)
	list := gjson.Parse(batch.fields.getField("input"))
	if !list.IsArray() {
		return nil
	}
	for _, input := range list.ForEach {
		if input.Type != gjson.String && input.Type != gjson.JSON {
			return nil // A list with a token ID is one input, and one with any other value is invalid.
		}
		batch.inputs = append(batch.inputs, input.Raw)
	}
	if len(batch.inputs) <= job.SlotCount {
		return nil
	}
	batch.remainingCost = getInputCost(batch.inputs)
	// Each part repeats the other fields, and no field that affects an embedding is long.
	batch.fields = slices.DeleteFunc(batch.fields, func(member jsonMember) bool {
		return member.name != "model" && len(member.value) > maxRepeatedFieldBytes
	})
	return batch
}

func getInputCost(inputs []string) (cost int) {
	for _, input := range inputs {
		cost += len(input) + inputOverheadBytes
	}
	return cost
}

// predictSlotTime returns the time that inputs of that cost take in one slot, from the completed parts of batch.
// Without any, or with a nil batch, it extrapolates from a probe.
func (b *Backend) predictSlotTime(batch *embeddingBatch, cost int) time.Duration {
	sampleTime, sampleCost := b.profile.Load().probeTime, inputOverheadBytes
	if batch != nil && batch.sentCost != 0 {
		sampleTime, sampleCost = batch.slotTime, batch.sentCost
	}
	return time.Duration(float64(sampleTime) * float64(cost) / float64(sampleCost))
}

// getMaxPartBytes returns the bytes of inputs that the server should read within maxDelay, which is the job's
// MaxPromptDelay. A part's time includes the fixed cost of a request, so bytesPerSecond only raises the first estimate.
func (e *embeddingBatch) getMaxPartBytes(maxDelay time.Duration) int {
	if maxDelay == 0 {
		return maxPartBytes
	}
	measuredBytes := int(e.bytesPerSecond * maxDelay.Seconds())
	return min(max(core.EstimatePromptTokens(maxDelay)*typicalTokenBytes, measuredBytes), maxPartBytes)
}

// reservePartSlots blocks, and returns the count of inputs of the next part. On llama.cpp and Ollama it takes no extra
// slot, because each input delays all slots, and the leader allows for only one.
func (b *Backend) reservePartSlots(c *call) (partWidth int) {
	batch := c.batch
	inputCount, byteCount, maxBytes := 0, 0, batch.getMaxPartBytes(c.job.Assignment.MaxPromptDelay)
	for _, input := range batch.inputs {
		if byteCount += len(input); byteCount > maxBytes {
			break
		}
		inputCount++
	}
	remainder := core.BatchRemainder{
		MaxExtraSlots: inputCount - c.job.SlotCount,
		InputCount:    len(batch.inputs),
		InputTime:     b.predictSlotTime(batch, batch.remainingCost/len(batch.inputs)),
	}
	for isPending := false; ; time.Sleep(slotPollInterval) {
		b.driver.Update(func(now protocol.Time, host *core.Host) {
			var extraSlots int
			if !c.request.ignoresClose {
				extraSlots, isPending = host.ReserveExtraSlots(now, c.job, remainder)
			}
			partWidth = min(len(batch.inputs), c.job.SlotCount+extraSlots)
			c.partStart, c.expectedPartTime = now, b.predictSlotTime(batch, getInputCost(batch.inputs[:partWidth])/partWidth)
			c.job.StopsWithin = 0
			if b.hasShortPart(c) {
				c.job.StopsWithin = c.expectedPartTime
			}
		})
		if !isPending {
			return partWidth
		}
	}
}

// sendNextPart uses the driver. It reuses the call's exchange, so after that has been closed the part fails unsent.
func (b *Backend) sendNextPart(c *call) {
	batch, part := c.batch, c.request
	inputCount := b.reservePartSlots(c)
	cost := getInputCost(batch.inputs[:inputCount])
	batch.partWidth, batch.sentCost, batch.remainingCost = inputCount, batch.sentCost+cost, batch.remainingCost-cost
	batch.partBytes = cost - inputCount*inputOverheadBytes
	batch.fields.setField("input", "["+strings.Join(batch.inputs[:inputCount], ",")+"]")
	batch.inputs = batch.inputs[inputCount:]
	part.body = batch.fields.encodeObject()
	handler := &partRelay{relay{backend: b, call: c, request: &part, counter: newTokenCounter(&part)}}
	b.client.sendMessage(&c.exchange, &part.message, handler)
}

// partRelay is the relay of one part.
type partRelay struct{ relay }

func (r *partRelay) HandleEnd(err error) { go r.finishPart(err) }

func (r *partRelay) finishPart(err error) {
	b, c, batch := r.backend, r.call, r.call.batch
	completion := r.buildCompletion(err)
	if completion.Failed || completion.BackendStatus != 0 {
		completion.IsUnsent = completion.IsUnsent && batch.rowCount == 0
		b.endCall(c, completion)
		return
	}
	batch.tokens.Prompt += completion.Tokens.Prompt
	batch.tokens.Cached += completion.Tokens.Cached
	batch.tokens.IsEstimated = batch.tokens.IsEstimated || completion.Tokens.IsEstimated
	isOnlyPart := batch.rowCount == 0 && len(batch.inputs) == 0
	var data gjson.Result
	if !isOnlyPart {
		data = findMember(aliasString(completion.Body), "data")
		err = batch.addRows(completion.Body[data.Index:][:len(data.Raw)], b.maxOutputBytes)
	}
	b.driver.Update(func(now protocol.Time, host *core.Host) {
		b.recordPart(now, c)
		batch.slotTime += now.Sub(c.partStart) * time.Duration(batch.partWidth)
		batch.bytesPerSecond = float64(batch.partBytes) / max(now.Sub(c.partStart), time.Microsecond).Seconds()
		host.ReleaseExtraSlots(now, c.job)
		if c.isCancelled {
			err = net.ErrClosed
		}
	})
	switch {
	case err != nil:
		b.endCall(c, b.describeFailure(c, err, false))
	case len(batch.inputs) > 0:
		b.sendNextPart(c)
	case isOnlyPart:
		b.endCall(c, core.Completion{Body: completion.Body, Tokens: batch.tokens})
	default:
		b.endCall(c, core.Completion{Body: batch.encodeResponse(aliasString(completion.Body), data), Tokens: batch.tokens})
	}
}

// findMember is gjson.Get for the last member with that name, as in a document. It passes long values faster.
// object must be valid JSON.
func findMember(object, name string) (value gjson.Result) {
	cursor := jsonscan.Cursor{Text: object}
	if cursor.Peek() != '{' {
		return value
	}
	for cursor.Enter(); cursor.NextItem(); {
		key, _ := cursor.ReadKey()
		if raw := cursor.ReadValue(); key == name {
			value = gjson.Parse(raw)
			value.Index = cursor.Offset - len(raw)
		}
	}
	return value
}

// addRows retains the "data" of one part, which has passed checkEmbeddings, and whose indexes start at 0.
func (e *embeddingBatch) addRows(data []byte, maxBytes int) error {
	firstIndex := e.rowCount
	cursor := jsonscan.Cursor{Text: aliasString(data)}
	for cursor.Enter(); cursor.NextItem(); {
		start := cursor.Offset
		index := findMember(cursor.ReadValue(), "index")
		if index.Type != gjson.Number {
			return errors.New("an embedding has no index")
		}
		if e.rowCount > 0 {
			e.rows.addBlock([]byte{','})
		}
		row := data[start:cursor.Offset]
		e.rows.addBlock(row[:index.Index])
		e.rows.addBlock(strconv.AppendInt(nil, int64(firstIndex)+index.Int(), 10))
		e.rows.addBlock(row[index.Index+len(index.Raw):])
		e.rowCount++
	}
	if e.rows.byteCount > maxBytes {
		return errOutputTooLarge
	}
	return nil
}

// encodeResponse returns the last part's response with the rows and the usage of all parts. data is a part of response.
func (e *embeddingBatch) encodeResponse(response string, data gjson.Result) []byte {
	const emptyList = "[]"
	envelope := string(replaceValue(response, data, emptyList))
	for _, path := range []string{"usage.prompt_tokens", "usage.total_tokens"} {
		if count := gjson.Get(envelope, path); count.Exists() {
			envelope = string(replaceValue(envelope, count, strconv.Itoa(int(e.tokens.Prompt))))
		}
	}
	rowsOffset := gjson.Get(envelope, "data").Index + len("[")
	var output blockBuffer
	output.addBlock([]byte(envelope[:rowsOffset]))
	for _, block := range e.rows.blocks {
		output.addBlock(block)
	}
	output.addBlock([]byte(envelope[rowsOffset:]))
	return output.joinBlocks()
}

// replaceValue returns text with replacement in place of value, which gjson.Get has found in text.
func replaceValue(text string, value gjson.Result, replacement string) []byte {
	return []byte(text[:value.Index] + replacement + text[value.Index+len(value.Raw):])
}
