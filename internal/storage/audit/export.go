package audit

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"io"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/floorguard/floorguard/internal/base/jsonencode"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Export writes the selected records as JSON Lines, in order of time.
func (l *Log) Export(ctx context.Context, query Query, output io.Writer) error {
	s, err := l.newScan(ctx, query, 0)
	if err != nil {
		return err
	}
	s.forExport, s.end = true, s.to
	if err := s.selectRequestSegments(ctx); err != nil {
		return err
	}
	for formatted, err := range mapOrdered(ctx, s.readChunks(ctx), getParallelism(), s.formatChunk) {
		if err != nil {
			return err
		}
		if len(formatted.output) > 0 {
			if _, err := output.Write(formatted.output); err != nil {
				return err
			}
		}
		formatted.release()
	}
	return nil
}

// HasLostData reports whether a restore may have lost records in the range of query, after its cursor.
// It fails if a lost range of the control log may hide such a restore.
func (l *Log) HasLostData(query Query) (bool, error) {
	selected, err := l.resolveQuery(query)
	if err != nil {
		return false, err
	}
	for _, change := range l.control.changes {
		if len(selected.after.indexes) > 0 && change.index <= selected.after.indexes[protocol.ControlGroup] {
			selected.from = max(selected.from, change.Time)
		}
	}
	if l.control.hasLossBetween(selected.from, selected.to) {
		return true, nil
	}
	shards, err := l.selectShards(selected.tenant)
	if err != nil {
		return false, err
	}
	return false, l.checkHiddenRestore(&selected, shards)
}

// lineWriter appends the records of one entry. It avoids reflection, which would
// take most of an export's time.
type lineWriter struct {
	buffer  []byte
	history *controlHistory
	entry   *entry
	// time and cursorPrefix are the same for all records of the entry.
	time, cursorPrefix []byte
}

func (s *scan) formatChunk(target *chunk) (*chunk, error) {
	writer, events := lineWriter{buffer: target.output, history: s.log.control}, target.events
	for position := range target.entries {
		source := &target.entries[position]
		target.indexes[source.group], writer.entry = source.index, nil
		for ; len(events) > 0 && int(events[0].entry) == position; events = events[1:] {
			next := &events[0]
			if next.kind == eventDropped || s.after.isInside(source.group, source.index) && next.ordinal <= s.after.ordinal {
				continue
			}
			if writer.entry == nil {
				writer.entry, writer.time = source, appendTime(writer.time[:0], source.header.Time)
				writer.cursorPrefix = appendCursorPrefix(
					writer.cursorPrefix[:0],
					s.log.control.catalog.Restore.Epoch,
					target.indexes,
					source.group,
				)
			}
			if err := writer.writeEvent(next); err != nil {
				return nil, source.wrapError(err)
			}
		}
	}
	target.output = writer.buffer
	return target, nil
}

var priorityNames = map[protocol.Priority]string{
	protocol.PriorityConforming: "conforming",
	protocol.PriorityBorrowed:   "borrowed",
	protocol.PriorityBestEffort: "best_effort",
}

func (w *lineWriter) writeEvent(e *event) error {
	switch e.kind {
	case eventAdmit:
		w.beginTicket("admit", e)
		w.writeString("class", e.class.String())
		w.writeDecision(e)
	case eventRefuse:
		w.beginTicket("refuse", e)
		w.writeString("code", e.outcome.Cause.String())
		w.writeDecision(e)
	case eventAssign:
		w.beginTicket("assign", e)
		w.writeString("worker", w.getWorkerName(e.worker))
		w.writeString("priority", priorityNames[e.priority])
	case eventUnassign:
		w.beginTicket("unassign", e)
		w.writeString("worker", w.getWorkerName(e.worker))
		w.writeBool("fenced", e.fenced)
	case eventAttach:
		w.beginTicket("attach", e)
	case eventOutcome:
		w.beginTicket("outcome", e)
		w.writeOutcome(e)
	case eventCredit:
		w.writeCredit(e)
	default:
		if err := w.writeRare(e.detail.(*rareRecord)); err != nil {
			return err
		}
	}
	w.writeName("cursor")
	w.buffer = append(append(w.buffer, '"'), w.cursorPrefix...)
	w.buffer = append(strconv.AppendUint(w.buffer, uint64(e.ordinal), 10), "\"}\n"...)
	return nil
}

func (w *lineWriter) beginRecord(recordType string, tenant protocol.TenantID, model protocol.ModelID) {
	w.buffer = append(append(append(append(w.buffer, `{"type":"`...), recordType...), `","time":`...), w.time...)
	if tenant != 0 {
		w.writeString("tenant", w.history.getTenantName(tenant))
	}
	if model != 0 {
		w.writeString("model", w.history.getModelName(model))
	}
}

func (w *lineWriter) beginWithID(recordType string, e *event) {
	w.beginRecord(recordType, e.tenant, e.model)
	w.writeName("id")
	w.buffer = append(e.id.AppendText(append(w.buffer, '"'), protocol.ShardID(w.entry.group-1)), '"')
}

func (w *lineWriter) writeCredit(e *event) {
	w.beginWithID("credit", e)
	w.writeInteger("window", int64(w.entry.header.Time.Window()))
	w.writeString("class", e.class.String())
	w.writeString("code", e.outcome.Cause.String())
	w.writeInteger("prompt_tokens", int64(e.outcome.PromptTokens))
	w.writeInteger("completion_tokens", int64(e.outcome.CompletionTokens))
	w.writeInteger("cached_tokens", int64(e.outcome.CachedTokens))
	if e.outcome.Estimated {
		w.writeBool("estimated", true)
	}
}

func (w *lineWriter) beginTicket(recordType string, e *event) {
	w.beginWithID(recordType, e)
	w.writeString("request_id", e.requestID)
	if !utf8.ValidString(e.requestID) {
		w.writeString("request_id_base64", base64.StdEncoding.EncodeToString([]byte(e.requestID)))
	}
	w.writeInteger("window", int64(e.arrival.Window()))
}

func (w *lineWriter) writeDecision(e *event) {
	detail := e.detail.(*decisionDetail)
	if detail.pool != e.model {
		w.writeString("pool", w.history.getModelName(detail.pool))
	}
	w.writeBool("conforming", e.conforming)
	if e.outsideShare {
		w.writeBool("outside_share", true)
	}
	if e.size.IsFlex {
		w.writeString("service_tier", "flex")
	}
	w.writeName("proposal")
	if detail.proposal.Present {
		w.buffer = jsonencode.AppendString(append(w.buffer, `{"class":`...), detail.proposal.Class.String())
		w.writeBool("admit", detail.proposal.Admit)
		w.buffer = append(w.buffer, `,"workers":[`...)
		separator := ""
		for _, worker := range detail.proposal.Workers {
			if worker != 0 {
				name := w.getProposedWorkerName(worker, w.entry.header.Time)
				w.buffer = jsonencode.AppendString(append(w.buffer, separator...), name)
				separator = ","
			}
		}
		w.buffer = append(w.buffer, ']')
		w.writeInteger("predicted_ms", detail.proposal.Median.Milliseconds())
		w.buffer = append(w.buffer, '}')
	} else {
		w.buffer = append(w.buffer, "null"...)
	}
	w.writeString("override", detail.override.String())
	w.writeInteger("key_id", int64(detail.key))
	w.writeName("arrival_time")
	w.buffer = appendTime(w.buffer, e.arrival)
	w.writeBool("stream", e.stream)
	w.writeInteger("body_bytes", int64(e.size.BodyBytes))
	w.writeName("gateway")
	w.buffer = append(appendIncarnation(append(w.buffer, '"'), detail.gateway), '"')
}

func (w *lineWriter) writeOutcome(e *event) {
	outcome, state := &e.outcome, "completed"
	if outcome.Cause != protocol.CodeNone {
		state = "failed"
	}
	w.writeString("state", state)
	w.writeString("code", outcome.Cause.String())
	w.writeString("worker", w.getWorkerName(e.worker))
	w.writeBool("billed", outcome.Billed)
	w.writeInteger("prompt_tokens", int64(outcome.PromptTokens))
	w.writeInteger("completion_tokens", int64(outcome.CompletionTokens))
	w.writeInteger("cached_tokens", int64(outcome.CachedTokens))
	w.writeDuration("latency_ms", w.entry.header.Time.Sub(e.arrival)-outcome.SkippedTime)
	w.writeDuration("execution_ms", outcome.Execution)
	if outcome.FirstToken > 0 {
		w.writeDuration("first_token_ms", outcome.FirstToken)
		w.writeDuration("first_token_latency_ms", outcome.GetLatency(e.arrival, w.entry.header.Time))
	}
	if outcome.Billed && outcome.Estimated {
		w.writeBool("estimated", true)
	}
	if outcome.NeverStarted {
		w.writeBool("never_started", true)
	}
	if outcome.BackendStatus != 0 {
		w.writeInteger("backend_status", int64(outcome.BackendStatus))
	}
}

func (w *lineWriter) writeRare(rare *rareRecord) error {
	w.beginRecord(rare.recordType, rare.tenant, rare.model)
	for _, next := range rare.fields {
		value, err := json.Marshal(next.value)
		if err != nil {
			return err
		}
		w.writeName(next.name)
		w.buffer = append(w.buffer, value...)
	}
	return nil
}

// getProposedWorkerName treats an ID that was registered after decisionTime as unknown, since the learner invented it.
func (w *lineWriter) getProposedWorkerName(id protocol.WorkerID, decisionTime protocol.Time) string {
	if w.history.registrationTimes[id] > decisionTime {
		return formatUnknownName(uint32(id))
	}
	return w.getWorkerName(id)
}

func (w *lineWriter) getWorkerName(id protocol.WorkerID) string {
	if name, found := w.history.workerNames[id]; found || id == 0 {
		return name
	}
	return formatUnknownName(uint32(id))
}

func (w *lineWriter) writeName(name string) {
	w.buffer = append(append(append(w.buffer, ',', '"'), name...), '"', ':')
}

// writeString writes an empty value as null.
func (w *lineWriter) writeString(name, value string) {
	w.writeName(name)
	if value == "" {
		w.buffer = append(w.buffer, "null"...)
	} else {
		w.buffer = jsonencode.AppendString(w.buffer, value)
	}
}

func (w *lineWriter) writeInteger(name string, value int64) {
	w.writeName(name)
	w.buffer = strconv.AppendInt(w.buffer, value, 10)
}

func (w *lineWriter) writeBool(name string, value bool) {
	w.writeName(name)
	w.buffer = strconv.AppendBool(w.buffer, value)
}

// writeDuration writes milliseconds with three decimals. Clock error can make value negative; it is then 0.
func (w *lineWriter) writeDuration(name string, value time.Duration) {
	w.writeName(name)
	microseconds := max(value.Microseconds(), 0)
	w.buffer = appendFraction(strconv.AppendInt(w.buffer, microseconds/1000, 10), microseconds, 1000)
}

// appendFraction appends a decimal point and value modulo unit, a power of 10, with leading zeros.
func appendFraction(buffer []byte, value, unit int64) []byte {
	point := len(buffer)
	buffer = strconv.AppendInt(buffer, unit+value%unit, 10)
	buffer[point] = '.'
	return buffer
}

// appendTime appends a quoted RFC 3339 time with six decimals, so that times sort as text.
func appendTime(buffer []byte, instant protocol.Time) []byte {
	utc := instant.UTC()
	buffer = utc.AppendFormat(append(buffer, '"'), time.RFC3339)
	return append(appendFraction(buffer[:len(buffer)-1], int64(utc.Nanosecond()/1000), 1e6), 'Z', '"')
}

func appendIncarnation(buffer []byte, incarnation protocol.Incarnation) []byte {
	return hex.AppendEncode(buffer, binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(incarnation)))
}
