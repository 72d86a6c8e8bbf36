package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

const maxExamples = 3

// example describes one violation.
type example struct {
	Time int64  `json:"time_us"`
	Text string `json:"text"`
}

// counter is a per-phase count.
type counter int

const (
	countOffered counter = iota
	countAttempts
	countAdmitted
	countAssured
	countCompleted
	countUsefulMicroseconds
	countWastedMicroseconds
	countLagged
	countNotSent
	countClientErrors
	countTickets
	countDecisions
	countCrossTenantAttempts
	// countLostOnFailingGateway counts the attempts of contracts that P1 leaves out.
	countLostOnFailingGateway
	countPromptTokens
	countCachedTokens
	// countStreamMicroseconds sums the time from each stream's first token to its last.
	countStreamMicroseconds
	counterCount
)

type phaseAggregate struct {
	counts     [counterCount]int64
	violations [ruleCount]int64
	// latencies holds the client's latency of every completed request; lags holds every send lag.
	latencies, lags                   []uint32
	assuredStreams, bestEffortStreams streamAggregate
}

// hasLagged reports whether over 1% of the phase's requests were sent too late.
func (p phaseAggregate) hasLagged() bool { return 100*p.counts[countLagged] > p.counts[countOffered] }

type windowKey struct {
	tenant uint16
	window uint32
}

// windowAggregate counts one tenant's new requests in one window.
type windowAggregate struct {
	// assured counts assured tickets; superseded, those among them that no client saw before a retry got another.
	assured, superseded int
	bestEffort          int
	// refused counts attempts that got no ticket; the next two count those with the given code.
	refused, overloaded, shortfall int
	// unknown counts requests that got no answer and that no audit export accounts for.
	unknown int
	// firstRefusal is the earliest of the refused attempts that a client saw, or zero.
	firstRefusal refusal
}

// refusal identifies an attempt that got no ticket.
type refusal struct {
	sentAt  int64
	gateway uint16
	answer  answer
}

// addRefusal keeps the same firstRefusal in whichever order the refusals arrive.
func (w *windowAggregate) addRefusal(added refusal) {
	first := &w.firstRefusal
	if added.sentAt != 0 && (first.sentAt == 0 || cmp.Or(
		cmp.Compare(added.sentAt, first.sentAt), cmp.Compare(added.gateway, first.gateway),
		cmp.Compare(added.answer.code, first.answer.code), cmp.Compare(added.answer.failure, first.answer.failure),
	) < 0) {
		*first = added
	}
}

type tenantAggregate struct {
	offered, completed int64
	bill               history.TenantUsage
	samples            []deadlineSample
	charges            []chargeSample
	denials            []denialSample
}

// answer is how an attempt ended.
type answer struct {
	status  uint16
	code    history.Code
	failure history.Failure
}

func (a answer) String() string {
	return strings.Join(strings.Fields(fmt.Sprintf("%03d %s %s", a.status, a.code, a.failure)), " ")
}

// aggregate accumulates findings. Only merge is safe for concurrent use.
type aggregate struct {
	*runData
	mutex    sync.Mutex
	phases   []phaseAggregate
	tenants  []tenantAggregate
	windows  map[windowKey]*windowAggregate
	answers  map[answer]int64
	examples [ruleCount][]example
	// checked counts, by promise, the units that the whole-run checks covered.
	checked map[string]int64
	// addedLatencies holds the sorted added latencies of assured requests, by second since the start.
	addedLatencies [][]uint32
	// maxLags holds the highest send lag of the attempts that were scheduled in each second since the start.
	maxLags       []uint32
	slowDecisions []slowDecision
}

func newAggregate(e *runData) *aggregate {
	return &aggregate{
		runData: e,
		phases:  make([]phaseAggregate, len(e.run.Phases)),
		tenants: make([]tenantAggregate, len(e.run.Tenants)),
		windows: make(map[windowKey]*windowAggregate),
		answers: make(map[answer]int64),
		checked: make(map[string]int64),
		maxLags: make([]uint32, (e.run.GetEnd()-e.run.Start)/history.Second+1),
	}
}

func (t *aggregate) getPhase(at int64) *phaseAggregate { return &t.phases[t.run.FindPhase(at)] }

func (t *aggregate) getWindow(tenant uint16, window uint32) *windowAggregate {
	key := windowKey{tenant, window}
	counts := t.windows[key]
	if counts == nil {
		counts = new(windowAggregate)
		t.windows[key] = counts
	}
	return counts
}

func (t *aggregate) sumCounter(counter counter) (sum int64) {
	for index := range t.phases {
		sum += t.phases[index].counts[counter]
	}
	return sum
}

// reportViolation counts violations of a rule in the phase of a time, logs their description, and keeps
// the earliest descriptions.
func (t *aggregate) reportViolation(rule rule, at int64, count int, format string, arguments ...any) {
	t.getPhase(at).violations[rule] += int64(count)
	text := fmt.Sprintf("at %.3f s: ", float64(at-t.run.Start)/float64(history.Second)) + fmt.Sprintf(format, arguments...)
	t.violationLog.writeLine(rule, text)
	if examples := t.examples[rule]; len(examples) < maxExamples || at <= examples[maxExamples-1].Time {
		t.addExamples(rule, example{at, text})
	}
}

// addExamples keeps the same examples in whichever order they arrive.
func (t *aggregate) addExamples(rule rule, examples ...example) {
	merged := slices.Concat(t.examples[rule], examples)
	slices.SortFunc(merged, func(a, b example) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Text, b.Text))
	})
	t.examples[rule] = merged[:min(len(merged), maxExamples)]
}

func (t *aggregate) listExamples(rule rule) (texts []string) {
	for _, example := range t.examples[rule] {
		texts = append(texts, example.Text)
	}
	return texts
}

func (t *aggregate) merge(part *aggregate) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range part.phases {
		target, source := &t.phases[index], &part.phases[index]
		addCounts(target.counts[:], source.counts[:])
		addCounts(target.violations[:], source.violations[:])
		target.latencies = append(target.latencies, source.latencies...)
		target.lags = append(target.lags, source.lags...)
		target.assuredStreams.merge(&source.assuredStreams)
		target.bestEffortStreams.merge(&source.bestEffortStreams)
	}
	for index := range part.tenants {
		target, source := &t.tenants[index], &part.tenants[index]
		target.offered += source.offered
		target.completed += source.completed
		target.bill.Add(source.bill)
		target.samples = append(target.samples, source.samples...)
		target.charges = append(target.charges, source.charges...)
		target.denials = append(target.denials, source.denials...)
	}
	for key, source := range part.windows {
		target := t.getWindow(key.tenant, key.window)
		target.assured += source.assured
		target.superseded += source.superseded
		target.bestEffort += source.bestEffort
		target.refused += source.refused
		target.overloaded += source.overloaded
		target.shortfall += source.shortfall
		target.unknown += source.unknown
		target.addRefusal(source.firstRefusal)
	}
	for index, lag := range part.maxLags {
		t.maxLags[index] = max(t.maxLags[index], lag)
	}
	t.slowDecisions = append(t.slowDecisions, part.slowDecisions...)
	for answer, count := range part.answers {
		t.answers[answer] += count
	}
	for index, examples := range part.examples {
		t.addExamples(rule(index), examples...)
	}
}

func addCounts(target, source []int64) {
	for index, count := range source {
		target[index] += count
	}
}
