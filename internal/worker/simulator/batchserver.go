package simulator

import (
	"math"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/simulator/batching"
	"github.com/floorguard/floorguard/internal/worker/timerheap"
)

// batchServer is a device whose jobs share the steps of a batching.Engine. It implements core.Executor.
type batchServer struct {
	*device
	config batching.Config
	engine *batching.Engine
	timer  timerheap.Timer[batchServer]
	// isActive says that the timer is scheduled, is being handled, or expired during a hang.
	isActive, isInStep bool
	// nextStart is the earliest start of the next step: the end of this one, or a later arrival.
	// It is not the time of Advance, so a late timer does not slow the server.
	nextStart protocol.Time
	// stopping has the cancelled and the invalid executions. Each ends at the first step boundary after its end.
	stopping []*execution
	// advanced has the executions that got a token in the step that is being finished.
	advanced []*execution
}

// batchState is the part of an execution that only a batchServer uses.
type batchState struct {
	// sequences has the choices of the first prompt, then those of the second, and so on.
	sequences         []batching.Sequence
	isAdvanced        bool
	choicesPerPrompt  int
	nextEmit          protocol.Time
	firstToken        time.Duration
	healthyFirstToken time.Duration
}

func newBatchServer(owner *device, slots int) *batchServer {
	config, _ := owner.simulator.config.Batching.buildEngineConfig(slots) // Config.Validate has checked it.
	config.Costs = config.Costs.Scale(owner.speed.prefillFactor, owner.speed.decodeFactor)
	server := &batchServer{device: owner, config: config, engine: batching.NewEngine(config)}
	server.timer.Owner = server
	return server
}

// Start implements core.Executor.
func (b *batchServer) Start(now protocol.Time, job *core.Job, body []byte) {
	e, fields := b.beginExecution(now, job, body)
	e.batch = new(batchState)
	if e.invalid == "" {
		b.addSequences(e, &fields, body)
	}
	if e.invalid != "" {
		b.stopping = append(b.stopping, e)
	}
	b.nextStart = max(b.nextStart, now)
	if !b.isActive {
		b.isActive = true
		b.simulator.steps.Schedule(&b.timer, now)
	}
}

// addSequences gives the engine the execution's sequences, or sets e.invalid.
func (b *batchServer) addSequences(e *execution, fields *bodyFields, body []byte) {
	prompts := tokenizePrompts(e.job, fields, b.config.BlockTokens)
	longestPrompt := 0
	e.promptTokens = 0
	for _, prompt := range prompts {
		e.promptTokens += uint32(prompt.Tokens)
		longestPrompt = max(longestPrompt, prompt.Tokens)
	}
	if e.choices%len(prompts) != 0 { // parseRequest counts differently only in malformed JSON.
		e.invalid = "the list of prompts or inputs is not valid JSON"
	} else if e.job.Endpoint == protocol.EndpointEmbeddings {
		e.checkContext(longestPrompt+1, b.config.GetMaxTokens())
	} else {
		e.chooseOutputLength(&b.simulator.config, fields, body, longestPrompt, b.config.GetMaxTokens())
	}
	if e.invalid != "" {
		return
	}
	// An embedding is ready when a first token would be.
	choiceCount, outputTokens := e.choices/len(prompts), max(e.outputTokens, 1)
	e.batch.healthyFirstToken, e.healthyService = b.config.PredictAlone(prompts, choiceCount, outputTokens)
	e.batch.sequences = make([]batching.Sequence, e.choices)
	for index := range e.batch.sequences {
		e.batch.sequences[index] = batching.Sequence{Owner: e, Prompt: prompts[index/choiceCount],
			OutputTokens: outputTokens, Priority: uint8(e.job.Assignment.Priority)}
		b.engine.AddSequence(&e.batch.sequences[index])
	}
	e.batch.choicesPerPrompt = choiceCount
}

// Cancel implements core.Executor. Output stops at once. The sequences run until the first step boundary
// after the worker's CancelDelay or, if that is negative, to their end.
func (b *batchServer) Cancel(now protocol.Time, job *core.Job) {
	e := job.Execution.(*execution)
	if e.markCancelled() && e.invalid == "" {
		e.end = now.Add(b.worker.CancelDelay)
		b.stopping = append(b.stopping, e)
	}
}

// CountTokens implements core.Executor.
func (b *batchServer) CountTokens(_ protocol.Time, job *core.Job) (count uint32, isVisible bool) {
	e := job.Execution.(*execution)
	return uint32(min(e.batch.countGeneratedTokens(), e.outputTokens) * e.choices), e.hasVisibleTokens()
}

// countGeneratedTokens returns the output of the slowest sequence. All choices of a response advance together.
func (s *batchState) countGeneratedTokens() int {
	count := math.MaxInt
	for index := range s.sequences {
		count = min(count, s.sequences[index].GetGeneratedTokens())
	}
	return count
}

// countCachedTokens counts each prompt once, as the usage does.
func (s *batchState) countCachedTokens() (count int) {
	for index := 0; index < len(s.sequences); index += s.choicesPerPrompt {
		count += s.sequences[index].GetCachedTokens()
	}
	return count
}

// resumeSteps continues after a hang. The steps that the hang prevented are lost.
func (b *batchServer) resumeSteps(now protocol.Time) {
	if b.isActive && !b.timer.IsScheduled() {
		b.nextStart = now
		b.simulator.steps.Schedule(&b.timer, now)
	}
}

// handleStepBoundary finishes the current step, if any, and starts the next. The host may call Start and Cancel.
func (b *batchServer) handleStepBoundary(now protocol.Time) {
	if b.fault.Hang {
		return
	}
	b.lastProgress = now
	if b.isInStep {
		b.finishStep(now)
	}
	for {
		index := slices.IndexFunc(b.stopping, func(e *execution) bool { return e.end <= now })
		if index < 0 {
			break
		}
		b.endExecution(now, b.stopping[index])
	}
	b.isInStep = !b.engine.IsIdle()
	if b.isActive = b.isInStep; b.isActive {
		factor := b.speed.drawFactor(b.nextStart, 0) * max(b.fault.Slowdown, 1)
		b.nextStart = b.nextStart.Add(toDuration(float64(b.engine.StartStep()) * factor))
		b.simulator.steps.Schedule(&b.timer, b.nextStart)
	}
}

func (b *batchServer) finishStep(now protocol.Time) {
	stepEnd := b.nextStart
	b.advanced = b.advanced[:0]
	sequences := b.engine.FinishStep()
	prefetchSequences(sequences)
	for _, sequence := range sequences {
		if e := sequence.Owner.(*execution); !e.batch.isAdvanced {
			e.batch.isAdvanced = true
			b.advanced = append(b.advanced, e)
		}
	}
	for _, e := range b.advanced {
		state := e.batch
		state.isAdvanced = false
		generated := state.countGeneratedTokens()
		isFirstToken := generated > 0 && state.firstToken == 0
		if isFirstToken {
			state.firstToken = now.Sub(e.start)
		}
		isFinished := generated >= max(e.outputTokens, 1)
		if e.isStreaming() && generated > e.generated && (isFinished || stepEnd >= state.nextEmit) {
			state.nextEmit = stepEnd.Add(b.simulator.getChunkInterval(e))
			b.simulator.emitTokens(now, e, generated)
		}
		if isFirstToken && e.job.Stream {
			b.simulator.host.HandleFirstToken(now, e.job)
		}
		if isFinished {
			b.endExecution(now, e)
		}
	}
}

// prefetchSequences loads what finishStep reads, one pointer further in each pass.
func prefetchSequences(sequences []*batching.Sequence) {
	const eventBytes = 192 // about one token's event
	for _, sequence := range sequences {
		prefetch.Value(sequence.Owner.(*execution))
	}
	for _, sequence := range sequences {
		e := sequence.Owner.(*execution)
		prefetch.Value(e.batch)
		prefetch.Value(e.job)
		prefetch.Slice(e.id)
	}
	for _, sequence := range sequences {
		sequence.Owner.(*execution).job.PrefetchStream()
	}
	for _, sequence := range sequences {
		sequence.Owner.(*execution).job.PrefetchStreamEnd(eventBytes)
	}
}

func (b *batchServer) endExecution(now protocol.Time, e *execution) {
	b.stopping = slices.DeleteFunc(b.stopping, func(other *execution) bool { return other == e })
	for index := range e.batch.sequences {
		b.engine.RemoveSequence(&e.batch.sequences[index])
	}
	b.simulator.completeExecution(now, e)
}
