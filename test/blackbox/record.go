// Package blackbox checks a Floorguard cluster against its promises from the outside. It has its own
// client, model server and checker, and uses only the tenant API, the metrics and the command line.
// It imports no other package of this module.
package blackbox

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"
)

// Files in a record directory. Each holds a sequence of JSON values.
const (
	planFile         = "plan.json"
	attemptsFile     = "attempts.jsonl"
	lookupsFile      = "final-lookups.jsonl"
	samplesFile      = "samples.jsonl"
	changesFile      = "contract-changes.jsonl"
	movesFile        = "moves.jsonl"
	executionsFile   = "executions.jsonl"
	faultsFile       = "faults.jsonl"
	auditFile        = "audit.jsonl"
	resumedAuditFile = "resumed-audit.jsonl"
	cursorFile       = "cursor.json" // the last line of resumedAuditFile
	summaryFile      = "summary.json"
)

// Attempt kinds.
const (
	kindNew         = "new"       // the first use of a request ID
	kindRetry       = "retry"     // the same request after an answer that allows a retry, or no answer
	kindDuplicate   = "duplicate" // the same request, concurrently or much later
	kindChangedBody = "changed_body"
	kindLookup      = "lookup"
	kindCancel      = "cancel"
	kindCrossTenant = "cross_tenant" // a lookup or cancellation of another tenant's request ID
	kindInvalid     = "invalid"
	kindRevokedKey  = "revoked_key" // a request or lookup with a key whose revocation was acknowledged keyChangeBound earlier
	kindOversized   = "oversized"   // a request over the contract's max_request_bytes
)

// Attempt is one HTTP exchange as the client saw it.
type Attempt struct {
	Kind, Tenant, Model, RequestID, Gateway string
	Stream, Async, HTTP2                    bool
	OutputTokens                            int
	Prefill                                 time.Duration // that the model server takes before its first token
	Sent, FirstToken, Finished              time.Time

	ConnectTime    time.Duration // from Sent until the client had a connection
	IdleTime       time.Duration // for which that connection had been idle
	Status         int
	Code           string `json:",omitempty"`
	ExpectedCode   string `json:",omitempty"` // set on requests that must be refused
	Ticket         string `json:",omitempty"`
	Refusal        string `json:",omitempty"`
	Class          string `json:",omitempty"`
	Window         int64
	Replayed       bool
	ShouldRetry    bool
	AdmissionMs    float64
	State          string `json:",omitempty"` // the ticket's state, if the response states or implies it
	Billed         bool   // from a status object
	ExecutionID    string `json:",omitempty"`
	Content        string `json:",omitempty"` // of the first choice
	OutputDigest   uint32 // of all choices
	OutputBytes    int
	ResponseError  string `json:",omitempty"` // the code with which a status object omits its response
	Abandoned      bool   // the client closed the stream
	TransportError string `json:",omitempty"`
	TimedOut       bool
}

// Execution is one request as the model server saw it. Key is empty for a worker's health probe.
type Execution struct {
	ID, Key, Worker                string
	Start, FirstToken, End         time.Time
	ChoiceCount                    int
	OutputDigest                   uint32
	Completed                      bool
	Failure                        string `json:",omitempty"` // that the request asked for
	Priority                       int
	PromptTokens, CompletionTokens int
}

// FaultEvent is one step of a fault, stamped by the model server's clock.
type FaultEvent struct {
	ID, Phase, Kind string
	Nodes           []string
	Time            time.Time
}

// Sample is the shortfall of each model, read from Source between Start and End.
type Sample struct {
	Source     string
	Start, End time.Time
	Shortfall  map[string]int
}

// AuditRecord is one line of `floorguard audit export`.
type AuditRecord struct {
	Type, Tenant, Model, ID, Class, Code, State, Worker string
	Time                                                time.Time
	Window                                              int64
	Conforming, Billed                                  bool
	RequestID                                           string    `json:"request_id"`
	ArrivalTime                                         time.Time `json:"arrival_time"`
	NeverStarted                                        bool      `json:"never_started"`
	PromptTokens                                        int       `json:"prompt_tokens"`
	CompletionTokens                                    int       `json:"completion_tokens"`
	LiveCapacityRPS                                     int       `json:"live_capacity_rps"`
	ReservedRPS                                         int       `json:"reserved_rps"`
	ShortfallRPS                                        int       `json:"shortfall_rps"`
}

// Bill is a tenant's billed totals.
type Bill struct {
	Name             string
	BilledRequests   int `json:"billed_requests"`
	PromptTokens     int `json:"prompt_tokens"`
	CompletionTokens int `json:"completion_tokens"`
}

// ContractReport is one contract of `floorguard report --json`.
type ContractReport struct {
	Tenant  string
	Assured int
}

// Summary holds the cluster's own statements after the load has ended.
type Summary struct {
	OpenTickets   int               `json:"open_tickets"`
	LostData      bool              `json:"lost_data"`
	Tenants       []Bill            // from `floorguard usage`
	GatewayBills  []Bill            // from GET /v1/usage
	Contracts     []ContractReport  // from `floorguard report`
	CommandErrors map[string]string // by command; empty if it succeeded
}

// Record is everything that one run observed.
type Record struct {
	Plan            Plan
	Attempts        []Attempt
	Executions      []Execution
	FaultEvents     []FaultEvent
	Samples         []Sample
	ContractChanges []ContractChange
	Moves           []Move
	Audit           []AuditRecord
	ResumedAudit    []AuditRecord // exported in parts during the load
	Summary         Summary
}

// ReadRecord reads a record directory after Collect has completed it.
func ReadRecord(directory string) (*Record, error) {
	var r Record
	err := errors.Join(
		readValue(directory, planFile, &r.Plan), readValue(directory, summaryFile, &r.Summary),
		readLines(directory, attemptsFile, &r.Attempts), readLines(directory, lookupsFile, &r.Attempts),
		readLines(directory, executionsFile, &r.Executions), readLines(directory, faultsFile, &r.FaultEvents),
		readLines(directory, samplesFile, &r.Samples), readLines(directory, auditFile, &r.Audit),
		readLines(directory, movesFile, &r.Moves),
		readLines(directory, changesFile, &r.ContractChanges), readLines(directory, resumedAuditFile, &r.ResumedAudit))
	return &r, err
}

func readValue(directory, name string, value any) error {
	data, err := os.ReadFile(filepath.Join(directory, name))
	if err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}

func writeValue(directory, name string, value any) error {
	data, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, name), data, 0o600)
}

// readLines appends each JSON value of the file to values.
func readLines[T any](directory, name string, values *[]T) error {
	file, err := os.Open(filepath.Join(directory, name))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	decoder := json.NewDecoder(bufio.NewReader(file))
	for {
		var value T
		if err := decoder.Decode(&value); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("decode %s: %w", name, err)
		}
		*values = append(*values, value)
	}
}

// lineWriter appends JSON lines from any goroutine. It is unbuffered, so a running process's file is complete.
type lineWriter struct{ file *os.File }

func createLineWriter(directory, name string) (*lineWriter, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(directory, name))
	return &lineWriter{file: file}, err
}

// writeLine panics on an error, because a record with a missing line could hide a violation.
func (w *lineWriter) writeLine(value any) {
	// The encoder makes one Write call, and os.File serializes those.
	if err := json.NewEncoder(w.file).Encode(value); err != nil {
		panic(err)
	}
}
