package history

import (
	"fmt"
	"strings"
	"time"

	"github.com/tidwall/gjson"
)

// AuditType is the `type` of an audit record.
type AuditType uint8

// The types of audit record that the checker reads. AuditOther stands for all the rest, and for
// records about requests that are not the run's.
const (
	AuditOther AuditType = iota
	AuditAdmit
	AuditRefuse
	AuditOutcome
	// AuditUnassign takes a ticket back from a worker that never started it.
	AuditUnassign
	AuditCapacity
)

// NoNode is AuditEvent.Node when the record names no known worker.
const NoNode = 0xffff

// AuditEvent is an admit, refuse, unassign or outcome record.
type AuditEvent struct {
	Key
	// Decision is the HashID of the record's `id`.
	Decision                       uint64
	Time                           int64
	Window                         uint32
	PromptTokens, CompletionTokens uint32
	// Node indexes Run.Workers.
	Node                        uint16
	Type                        AuditType
	State                       State
	Code                        Code
	Assured, Conforming, Billed bool
}

// Capacity is a capacity record of the run's model.
type Capacity struct {
	Time                               int64
	LiveRPS, ReservedRPS, ShortfallRPS int
}

// AuditParser parses lines of `floorguard audit export`. It is safe for concurrent use.
type AuditParser struct {
	run     *Run
	tenants map[string]uint16
	nodes   map[string]uint16
}

// NewAuditParser returns a parser for the run's records.
func NewAuditParser(run *Run) *AuditParser {
	parser := &AuditParser{run: run, tenants: make(map[string]uint16), nodes: make(map[string]uint16)}
	for index, tenant := range run.Tenants {
		parser.tenants[tenant.Name] = uint16(index)
	}
	for index, node := range run.Workers {
		parser.nodes[node.Name] = uint16(index)
		for hosted := 1; hosted <= node.Workers; hosted++ {
			parser.nodes[fmt.Sprintf("%s-%d", node.Name, hosted)] = uint16(index)
		}
	}
	return parser
}

// Parse parses one line. The Capacity is meaningful only if the event's type is AuditCapacity.
func (p *AuditParser) Parse(line string) (AuditEvent, Capacity, error) {
	event := AuditEvent{Node: NoNode}
	var capacity Capacity
	var recordType, timestamp, tenant, model, requestID string
	gjson.Parse(line).ForEach(func(name, value gjson.Result) bool {
		switch name.Str {
		case "type":
			recordType = value.Str
		case "time":
			timestamp = value.Str
		case "tenant":
			tenant = value.Str
		case "model":
			model = value.Str
		case "request_id":
			requestID = value.Str
		case "id":
			event.Decision = HashID(value.Str)
		case "window":
			event.Window = uint32(value.Uint())
		case "class":
			event.Assured = value.Str == "assured"
		case "code":
			event.Code = ParseCode(value.Str)
		case "state":
			event.State = ParseState(value.Str)
		case "conforming":
			event.Conforming = value.Bool()
		case "billed":
			event.Billed = value.Bool()
		case "prompt_tokens":
			event.PromptTokens = uint32(value.Uint())
		case "completion_tokens":
			event.CompletionTokens = uint32(value.Uint())
		case "worker":
			if node, known := p.nodes[value.Str]; known {
				event.Node = node
			}
		case "live_capacity_rps":
			capacity.LiveRPS = int(value.Int())
		case "reserved_rps":
			capacity.ReservedRPS = int(value.Int())
		case "shortfall_rps":
			capacity.ShortfallRPS = int(value.Int())
		}
		return true
	})
	parsedTime, err := time.Parse(time.RFC3339Nano, timestamp)
	if err != nil || recordType == "" || !strings.HasSuffix(line, "}") {
		return AuditEvent{}, Capacity{}, fmt.Errorf(
			"audit record is not an object with a type and an RFC 3339 time: %.200q",
			line,
		)
	}
	event.Time, capacity.Time = parsedTime.UnixMicro(), parsedTime.UnixMicro()
	var ownRequest, ownTenant bool
	event.Request, ownRequest = p.run.ID.ParseRequestID(requestID)
	event.Tenant, ownTenant = p.tenants[tenant]
	switch {
	case recordType == "capacity" && model == p.run.Model:
		event.Type = AuditCapacity
	case !ownRequest || !ownTenant:
	case recordType == "admit":
		event.Type = AuditAdmit
	case recordType == "refuse":
		event.Type = AuditRefuse
	case recordType == "unassign":
		event.Type = AuditUnassign
	case recordType == "outcome":
		event.Type = AuditOutcome
	}
	return event, capacity, nil
}
