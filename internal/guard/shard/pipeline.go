package shard

import "time"

const (
	// MinStepInterval is the least time from a step with requests to the next step, while cores are scarce.
	MinStepInterval = 1500 * time.Microsecond
	// ReportInterval is the time between two reports to the control leader.
	ReportInterval = 50 * time.Millisecond
	// maxStepsInFlight pauses steps, so that batches grow with the commit latency.
	maxStepsInFlight = 3
	// maxPartialStepsInFlight is the separate limit of the steps with Output.IsPartial, which could not grow by waiting.
	maxPartialStepsInFlight = 12
)

// Pipeline delays each step's messages until its own and all earlier entries are committed.
type Pipeline struct {
	// SendOutput sends the messages of one step.
	SendOutput func(Output)
	inFlight   []proposedStep
}

// proposedStep is a step whose entries are not all committed.
type proposedStep struct {
	entryCount int
	isPartial  bool
	outputs    []Output // its own, then those of later steps without entries
}

// IsFull reports whether the next step must wait for a commit.
func (p *Pipeline) IsFull() bool {
	partialCount := 0
	for _, step := range p.inFlight {
		if step.isPartial {
			partialCount++
		}
	}
	return len(p.inFlight)-partialCount >= maxStepsInFlight || partialCount >= maxPartialStepsInFlight
}

// AddOutput takes a step's output, before its entries are proposed.
func (p *Pipeline) AddOutput(output Output) {
	if len(output.Entries) > 0 {
		p.inFlight = append(p.inFlight, proposedStep{entryCount: len(output.Entries), isPartial: output.IsPartial})
	}
	if last := len(p.inFlight) - 1; last < 0 {
		p.SendOutput(output)
	} else if len(output.Replies)+len(output.Stops) > 0 {
		p.inFlight[last].outputs = append(p.inFlight[last].outputs, output)
	}
}

// ConfirmEntry takes the commit of the oldest entry, and reports whether that completes a step.
func (p *Pipeline) ConfirmEntry() bool {
	p.inFlight[0].entryCount--
	if p.inFlight[0].entryCount > 0 {
		return false
	}
	for _, output := range p.inFlight[0].outputs {
		p.SendOutput(output)
	}
	p.inFlight[0], p.inFlight = proposedStep{}, p.inFlight[1:]
	return true
}
