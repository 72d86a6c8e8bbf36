package history

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math"
	"path/filepath"
)

const maxLineBytes = 1 << 20

// Execution is one run of a request, from a worker's execution log.
type Execution struct {
	Key
	// End is 0 if the log has no end record.
	Start, End int64
	// Ticket is the HashID of the ticket.
	Ticket uint64
	// FirstToken is the time from Start to the first token. HealthyService is what the whole
	// request needs on a healthy worker.
	FirstToken, HealthyService uint32
	// HealthyFirstToken is the part of HealthyService before the first token, or 0 if the worker does not say.
	HealthyFirstToken              uint32
	PromptTokens, CompletionTokens uint32
	// Node indexes Run.Workers. ReadExecutions leaves it to the caller.
	Node  uint16
	State State
}

// HostedExecution is an Execution with the hosted worker that ran it.
type HostedExecution struct {
	Execution
	Worker string
	Slots  int
	// IsOfAnotherRun marks a request that is not this run's. It has no Key but occupies a slot.
	IsOfAnotherRun bool
}

// ReadExecutions pairs the start and end records of an execution log and calls visit for each
// execution, the unfinished ones last. It returns the number of torn records, which a crash leaves.
func ReadExecutions(source io.Reader, run RunID, visit func(*HostedExecution)) (int, error) {
	open := make(map[[2]string]*HostedExecution)
	tornCount := 0
	scanner := bufio.NewScanner(source)
	scanner.Buffer(make([]byte, fileBufferBytes), maxLineBytes)
	for scanner.Scan() {
		line := bytes.TrimSpace(scanner.Bytes())
		// A restarted worker appends its first record to the torn line of its predecessor.
		if index := findLastRecord(line); index > 0 {
			line = line[index:]
			tornCount++
		}
		if !bytes.HasSuffix(line, []byte("}")) {
			tornCount += min(len(line), 1)
			continue
		}
		record := parseExecutionRecord(line)
		key := [2]string{record.worker, record.execution}
		execution := open[key]
		switch {
		case record.event == "start":
			if execution != nil {
				visit(execution)
			}
			execution = &HostedExecution{Worker: record.worker, Slots: record.slots, Execution: Execution{Start: record.time}}
			execution.Ticket = HashID(record.ticket)
			var own bool
			execution.Key, own = run.ParseUser(record.user)
			execution.IsOfAnotherRun = !own
			open[key] = execution
		case record.event == "end" && execution != nil:
			delete(open, key)
			execution.End, execution.State = max(record.time, execution.Start), ParseState(record.state)
			execution.PromptTokens = record.promptTokens
			execution.CompletionTokens = record.completionTokens
			execution.FirstToken = ClampDuration(record.firstToken)
			execution.HealthyService = ClampDuration(record.healthyService)
			execution.HealthyFirstToken = ClampDuration(record.healthyFirstToken)
			visit(execution)
		case record.event == "end":
			return tornCount, fmt.Errorf(
				"execution %q of worker %q has an end record but no start record",
				record.execution,
				record.worker,
			)
		}
	}
	for _, execution := range open {
		visit(execution)
	}
	return tornCount, scanner.Err()
}

// findLastRecord returns the offset in line at which its last record starts.
func findLastRecord(line []byte) int {
	// Count is vectorized, and LastIndex is not.
	if len(line) == 0 || bytes.Count(line[1:], []byte("{")) == 0 {
		return 0
	}
	return bytes.LastIndex(line, []byte(`{"event"`))
}

// ClampDuration converts microseconds to the 32 bits that records have for a duration.
func ClampDuration(microseconds int64) uint32 {
	return uint32(min(max(microseconds, 0), math.MaxUint32))
}

type executionRecord struct {
	event, worker, execution, user, ticket, state string
	time, firstToken, healthyService              int64
	promptTokens, completionTokens                uint32
	slots                                         int
	healthyFirstToken                             int64
}

func parseExecutionRecord(line []byte) (record executionRecord) {
	visitFields(string(line), func(name, value string) {
		switch name {
		case "event":
			record.event = value
		case "worker":
			record.worker = value
		case "execution":
			record.execution = value
		case "user":
			record.user = value
		case "ticket":
			record.ticket = value
		case "state":
			record.state = value
		case "slots":
			record.slots = int(parseInteger(value))
		case "time_us":
			record.time = parseInteger(value)
		case "first_token_us":
			record.firstToken = parseInteger(value)
		case "healthy_service_us":
			record.healthyService = parseInteger(value)
		case "healthy_first_token_us":
			record.healthyFirstToken = parseInteger(value)
		case "prompt_tokens":
			record.promptTokens = uint32(parseInteger(value))
		case "completion_tokens":
			record.completionTokens = uint32(parseInteger(value))
		}
	})
	return record
}

// GetExecutionsPath returns the path of a worker process's execution log in a run's directory.
func GetExecutionsPath(directory, node string) string {
	return filepath.Join(directory, ExecutionDirectory, node+".jsonl")
}
