package backend

import (
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/backend/httpclient"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// sequenceBatch sends a request with more sequences than the job has slots as consecutive streams, which one relay
// joins. A server would run it on all of its slots, including those of other workers, and queue the rest.
// Each part of a unary request is one sequence (runUnaryParts).
type sequenceBatch struct {
	fields jsonObject
	// prompts is nil for a chat.
	prompts                                    []string
	choicesPerPrompt, slotCount, sequenceCount int
	// firstIndex and endIndex delimit the choices of the current part.
	firstIndex, endIndex int
	// seed is the request's, or -1 for a random one.
	seed int64
	// id is the JSON value of the first part's "id".
	id string
	// hasMedia runs each prompt's first choice alone. checkPromptLengths cannot count the tokens of media, and the
	// server survives a prompt above its context only with one choice.
	hasMedia bool
}

// newSequenceBatch returns nil if the request needs only one part.
func newSequenceBatch(request *rewrittenRequest, job *core.Job) *sequenceBatch {
	sequenceCount := int(job.Size.GetSequences())
	// Ollama refuses a list of prompts, and adaptFields its n.
	if p := request.profile; sequenceCount == 1 || p.isOllama() || !p.isLlamaCpp && sequenceCount <= job.SlotCount {
		return nil
	}
	slotCount := job.SlotCount
	if !request.isStream {
		slotCount = 1
	}
	hasMedia := request.profile.isLlamaCpp && hasMediaPrompt(request.body, job.Endpoint)
	if sequenceCount <= slotCount && !hasMedia {
		return nil
	}
	batch := &sequenceBatch{
		choicesPerPrompt: int(request.choicesPerPrompt), slotCount: slotCount, seed: -1, hasMedia: hasMedia,
	}
	batch.fields = parseObject(request.body)
	if job.Endpoint == protocol.EndpointCompletions {
		batch.prompts = listPrompts(gjson.Parse(batch.fields.getField("prompt")))
	}
	// The job's count is higher with best_of, which llama.cpp ignores, and lower with an invalid n, which it refuses.
	batch.sequenceCount = max(len(batch.prompts), 1) * min(batch.choicesPerPrompt, sequenceCount+1)
	if batch.sequenceCount <= slotCount && !hasMedia || batch.sequenceCount > sequenceCount {
		return nil
	}
	if seed := gjson.Parse(
		batch.fields.getField("seed"),
	); seed.Type == gjson.Number &&
		uint32(seed.Int()) != math.MaxUint32 {
		batch.seed = int64(uint32(seed.Int()))
	}
	return batch
}

// checkJointSequences refuses a request whose sequences depend on each other, if they exceed the job's slots.
func (o *jsonObject) checkJointSequences(p *profile, job *core.Job) error {
	isJoint := o.getField("use_beam_search") == "true" ||
		gjson.Parse(o.getField("best_of")).Int() > max(gjson.Parse(o.getField("n")).Int(), 1)
	if count := int(job.Size.GetSequences()); isJoint && count > job.SlotCount && !p.isLlamaCpp && !p.isOllama() {
		return fmt.Errorf("best_of or use_beam_search needs %d sequences at once, and the worker has %d slots",
			count, job.SlotCount)
	}
	return nil
}

// hasMediaPrompt reports whether a request for llama.cpp has media. In a text completion only an object can.
func hasMediaPrompt(body []byte, endpoint protocol.Endpoint) bool {
	prompt := gjson.Get(aliasString(body), endpoint.GetAPI().PromptField)
	if endpoint == protocol.EndpointChatCompletions {
		return hasMediaPart(prompt)
	}
	return slices.ContainsFunc(listPrompts(prompt), func(element string) bool {
		return element[0] == '{' && getLastMember(gjson.Parse(element), "multimodal_data").Exists()
	})
}

// hasMediaPart reports whether one of a chat's messages has a content part other than text.
func hasMediaPart(messages gjson.Result) bool {
	for _, message := range messages.ForEach {
		for _, part := range getLastMember(message, "content").ForEach {
			if part.IsObject() && getLastMember(part, "type").Str != "text" {
				return true
			}
		}
	}
	return false
}

// hasNextPart accepts a nil batch.
func (s *sequenceBatch) hasNextPart() bool { return s != nil && s.endIndex < s.sequenceCount }

// encodeNextPart returns a request for whole prompts, or for some choices of one prompt, within slotCount.
func (s *sequenceBatch) encodeNextPart() []byte {
	s.firstIndex = s.endIndex
	promptIndex, choiceIndex := s.firstIndex/s.choicesPerPrompt, s.firstIndex%s.choicesPerPrompt
	choiceCount := min(s.choicesPerPrompt-choiceIndex, s.slotCount)
	promptCount := max(min(s.slotCount/s.choicesPerPrompt, len(s.prompts)-promptIndex), 1)
	if s.hasMedia {
		if promptCount = 1; choiceIndex == 0 {
			choiceCount = 1
		}
	}
	s.endIndex += promptCount * choiceCount
	if len(s.prompts) > 1 {
		s.fields.setField("prompt", "["+strings.Join(s.prompts[promptIndex:promptIndex+promptCount], ",")+"]")
	}
	if choiceCount < s.choicesPerPrompt {
		s.fields.setField("n", strconv.Itoa(choiceCount))
		if s.fields.getField("best_of") != "" { // The server would run that many sequences for each part.
			s.fields.setField("best_of", strconv.Itoa(choiceCount))
		}
		if s.seed >= 0 {
			// The server adds the index of a choice to the seed.
			s.fields.setField("seed", strconv.FormatInt(s.seed+int64(choiceIndex), 10))
		}
	}
	return s.fields.encodeObject()
}

// renumberEvent returns an event of the current part with the ID and the choice's index in the whole response.
func (s *sequenceBatch) renumberEvent(event []byte) []byte {
	if s.firstIndex == 0 {
		if s.id == "" {
			s.id = strings.Clone(gjson.Get(aliasString(event), "id").Raw)
		}
		return event
	}
	if id := gjson.Get(aliasString(event), "id"); id.Exists() && s.id != "" {
		event = replaceValue(aliasString(event), id, s.id)
	}
	if index := gjson.Get(aliasString(event), "choices.0.index"); index.Exists() {
		event = replaceValue(aliasString(event), index, strconv.Itoa(s.firstIndex+int(index.Int())))
	}
	return event
}

// sendNextSequences reuses the call's exchange, so after that has been closed the part fails unsent.
func (r *relay) sendNextSequences() {
	part := r.request.message
	part.body = r.sequences.encodeNextPart()
	r.counter.expectedChoiceCount = int64(r.sequences.endIndex)
	r.backend.client.sendMessage(&r.call.exchange, &part, r)
}

// continueSequences sends the next part, unless the job has been cancelled.
func (r *relay) continueSequences() {
	isCancelled := false
	r.backend.driver.Update(func(protocol.Time, *core.Host) { isCancelled = r.call.isCancelled })
	r.head, r.scanner = httpclient.Head{}, eventScanner{}
	r.counter.beginPart(r.sequences.endIndex%r.sequences.choicesPerPrompt != 0)
	if isCancelled {
		r.HandleEnd(net.ErrClosed)
	} else {
		r.sendNextSequences()
	}
}
