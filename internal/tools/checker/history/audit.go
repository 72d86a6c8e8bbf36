package history

import (
	"cmp"
	"fmt"
	"strings"
	"time"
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
	// AuditCredit has no request number, because its record has no request ID.
	AuditCredit
)

// NoNode is AuditEvent.Node when the record names no known worker.
const NoNode = 0xffff

// AuditEvent is an admit, refuse, unassign, outcome or credit record.
type AuditEvent struct {
	Key
	// Decision is the HashID of the record's `id`.
	Decision uint64
	Time     int64
	// GeneratedID is the HashID of a request ID that a gateway generated, or 0. Such an event has no request number
	// until the checker joins it. Only it has an Arrival: its `arrival_time`, or else its time.
	GeneratedID                    uint64
	Arrival                        int64
	Window                         uint32
	PromptTokens, CompletionTokens uint32
	CachedTokens                   uint32
	// Node indexes Run.Workers.
	Node                        uint16
	Type                        AuditType
	State                       State
	Code                        Code
	Assured, Conforming, Billed bool
}

// Capacity is a capacity record of one of the run's models.
type Capacity struct {
	Model                              string
	Time                               int64
	LiveRPS, ReservedRPS, ShortfallRPS int
}

// AuditParser parses lines of `floorguard audit export`. It is safe for concurrent use.
type AuditParser struct {
	run     *Run
	tenants map[string]uint16
	nodes   map[string]uint16
	// models maps a name to its value of Tenant.Model.
	models map[string]string
}

// NewAuditParser returns a parser for the run's records.
func NewAuditParser(run *Run) *AuditParser {
	parser := &AuditParser{run: run, tenants: make(map[string]uint16), nodes: make(map[string]uint16)}
	parser.models = make(map[string]string)
	for index, tenant := range run.Tenants {
		parser.models[run.GetModelName(tenant.Model)] = tenant.Model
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
	var recordType, timestamp, arrival, tenant, model, requestID string
	visitFields(line, func(name, value string) {
		switch name {
		case "type":
			recordType = value
		case "time":
			timestamp = value
		case "arrival_time":
			arrival = value
		case "tenant":
			tenant = value
		case "model":
			model = value
		case "request_id":
			requestID = value
		case "id":
			event.Decision = HashID(value)
		case "window":
			event.Window = uint32(parseInteger(value))
		case "class":
			event.Assured = value == "assured"
		case "code":
			event.Code = ParseCode(value)
		case "state":
			event.State = ParseState(value)
		case "conforming":
			event.Conforming = value == "true"
		case "billed":
			event.Billed = value == "true"
		case "prompt_tokens":
			event.PromptTokens = uint32(parseInteger(value))
		case "completion_tokens":
			event.CompletionTokens = uint32(parseInteger(value))
		case "cached_tokens":
			event.CachedTokens = uint32(parseInteger(value))
		case "worker":
			if node, known := p.nodes[value]; known {
				event.Node = node
			}
		case "live_capacity_rps":
			capacity.LiveRPS = int(parseInteger(value))
		case "reserved_rps":
			capacity.ReservedRPS = int(parseInteger(value))
		case "shortfall_rps":
			capacity.ShortfallRPS = int(parseInteger(value))
		}
	})
	parsedTime, err := time.Parse(time.RFC3339Nano, timestamp)
	if err != nil || recordType == "" || !strings.HasSuffix(line, "}") {
		return AuditEvent{}, Capacity{}, fmt.Errorf(
			"audit record is not an object with a type and an RFC 3339 time: %.200q",
			line,
		)
	}
	event.Time, capacity.Time = parsedTime.UnixMicro(), parsedTime.UnixMicro()
	var ownRequest, ownTenant, ownModel bool
	capacity.Model, ownModel = p.models[model]
	event.Request, ownRequest = p.run.ID.ParseRequestID(requestID)
	event.Tenant, ownTenant = p.tenants[tenant]
	if !ownRequest && ownTenant && p.run.Tenants[event.Tenant].SendsKeyless && requestID != "" {
		event.Request, event.GeneratedID, ownRequest = 0, HashID(requestID), true
		if arrivalTime, err := time.Parse(time.RFC3339Nano, cmp.Or(arrival, timestamp)); err == nil {
			event.Arrival = arrivalTime.UnixMicro()
		}
	}
	switch {
	case recordType == "capacity" && ownModel:
		event.Type = AuditCapacity
	case recordType == "credit" && ownTenant:
		event.Type = AuditCredit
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
