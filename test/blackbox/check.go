package blackbox

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Rule is the result of one check.
type Rule struct {
	Checked, Violations int
	Examples            []string
}

// Result holds each rule by name, and counts that describe the run.
type Result struct {
	Rules  map[string]*Rule
	Counts map[string]int
	// LateRequests has one line for each covered request that missed its deadline, with the time of each phase.
	LateRequests []string
}

// ticket joins the audit records of one admission.
type ticket struct {
	admit, outcome                      *AuditRecord
	assignments, unassignments, credits []*AuditRecord
}

// history joins everything known about one tenant's request ID.
type history struct {
	attempts   []*Attempt
	tickets    []*ticket
	executions []*Execution
}

type tenantWindow struct {
	tenant string
	window int64
}

type checker struct {
	*Record
	Result
	faults        faultList
	clock         clusterClock
	tenants       map[string]Tenant
	tickets       map[string]*ticket
	refusals      map[string]*AuditRecord
	histories     map[string]*history
	assuredCounts map[tenantWindow]int
	wastedCounts  map[tenantWindow]int        // of assuredCounts; see isWasted
	offers        map[tenantWindow][]*Attempt // attempts that can have counted as new requests
}

// Check verifies a record against every promise.
func Check(original *Record) (*Result, error) {
	record := new(*original)
	record.Audit = slices.Clone(record.Audit) // for convertAuditTimes
	faults, err := parseFaults(record.FaultEvents)
	if err != nil {
		return nil, err
	}
	c := &checker{
		Record:        record,
		Result:        Result{Rules: map[string]*Rule{}, Counts: map[string]int{}},
		faults:        faults,
		tenants:       map[string]Tenant{},
		tickets:       map[string]*ticket{},
		refusals:      map[string]*AuditRecord{},
		histories:     map[string]*history{},
		assuredCounts: map[tenantWindow]int{},
		wastedCounts:  map[tenantWindow]int{},
		offers:        map[tenantWindow][]*Attempt{},
	}
	c.checkResumedExport()
	c.convertAuditTimes()
	c.indexRecord()
	for _, t := range c.tickets {
		if t.admit.Class == "assured" && c.isWasted(t) {
			c.wastedCounts[tenantWindow{t.admit.Tenant, t.admit.Window}]++
		}
	}
	for i := range c.Attempts {
		a := &c.Attempts[i]
		c.checkFloor(a)
		c.checkAnswer(a)
		c.checkAcknowledgement(a)
		c.checkShutdown(a)
	}
	for key, h := range c.histories {
		c.checkAtMostOnce(key, h)
		for _, t := range h.tickets {
			c.checkOutcome(t, h)
			c.checkRetries(t, h)
		}
	}
	c.checkShortfallReports()
	c.checkWindows()
	c.checkSlots()
	c.checkWithdrawals()
	c.checkMoves()
	c.checkSummary()
	c.checkDeadlines()
	c.checkLearnerBudget()
	return &c.Result, nil
}

// expect counts one application of a rule, and keeps the evidence of its first violations.
func (c *checker) expect(name string, holds bool, evidence ...any) {
	rule := c.Rules[name]
	if rule == nil {
		rule = &Rule{}
		c.Rules[name] = rule
	}
	rule.Checked++
	if holds {
		return
	}
	rule.Violations++
	if len(rule.Examples) < 3 {
		rule.Examples = append(rule.Examples, formatEvidence(evidence))
	}
	for _, item := range evidence {
		if a, isAttempt := item.(*Attempt); isAttempt {
			c.Counts[fmt.Sprintf("violations of %q at %s", name, c.describeTime(a.Finished))]++
		}
	}
}

// formatEvidence returns evidence as JSON without zero fields.
func formatEvidence(evidence []any) string {
	data, err := json.Marshal(evidence)
	if err != nil {
		return err.Error()
	}
	return zeroField.ReplaceAllString(string(data), "")
}

var zeroField = regexp.MustCompile(`,"\w+":(false|""|"0001-01-01T00:00:00Z")`)

// describeTime names the latest fault that began before instant.
func (c *checker) describeTime(instant time.Time) string {
	for _, f := range slices.Backward(c.faults) {
		if f.begin.Before(instant) {
			return fmt.Sprintf("%s %s %s", f.begin.UTC().Format("15:04:05.000"), f.kind, strings.Join(f.nodes, ","))
		}
	}
	return "the start"
}

func (c *checker) getHistory(key string) *history {
	if c.histories[key] == nil {
		c.histories[key] = &history{}
	}
	return c.histories[key]
}

func (c *checker) indexRecord() {
	for _, tenant := range c.Plan.Tenants {
		c.tenants[tenant.Name] = tenant
	}
	for _, f := range c.faults {
		c.Counts["faults"]++
		c.Counts["faults: "+f.kind]++
	}
	for _, change := range c.ContractChanges {
		c.Counts[fmt.Sprintf("contract changes (acknowledged: %t)", change.Error == "")]++
	}
	for i := range c.Attempts {
		a := &c.Attempts[i]
		h := c.getHistory(formatKey(a.Tenant, a.RequestID))
		h.attempts = append(h.attempts, a)
		if isOffer(a) {
			c.offers[c.getArrivalWindow(a)] = append(c.offers[c.getArrivalWindow(a)], a)
		}
		c.Counts["attempts"]++
		c.Counts["attempts: "+a.Kind]++
		if a.HTTP2 && a.Status != 0 {
			c.Counts["responses over HTTP/2"]++
		}
		if a.Code != "" {
			c.Counts["code: "+a.Code]++
		}
		if a.OutputBytes >= 1<<20 {
			c.Counts["responses of 1 MiB or more"]++
		}
		if a.TransportError != "" {
			c.Counts["transport errors"]++
		}
	}
	for i := range c.Executions {
		if e := &c.Executions[i]; e.Key != "" {
			h := c.getHistory(e.Key)
			h.executions = append(h.executions, e)
			if e.Failure != "" {
				c.Counts["executions that fail with "+e.Failure]++
			}
			if e.ChoiceCount > 1 {
				c.Counts["executions with several choices"]++
			}
		}
	}
	for i := range c.Audit {
		r := &c.Audit[i]
		t := c.tickets[r.ID]
		switch r.Type {
		case "admit", "refuse":
			h := c.getHistory(formatKey(r.Tenant, r.RequestID))
			c.expect(
				"P6 each logged decision is unique and was requested",
				t == nil && c.refusals[r.ID] == nil && len(h.attempts) > 0,
				r,
			)
			if r.Type == "refuse" {
				c.refusals[r.ID] = r
				continue
			}
			c.tickets[r.ID] = &ticket{admit: r}
			h.tickets = append(h.tickets, c.tickets[r.ID])
			if r.Class == "assured" {
				c.assuredCounts[tenantWindow{r.Tenant, r.Window}]++
			}
			c.Counts["tickets: "+r.Class]++
		case "assign":
			if t != nil {
				t.assignments = append(t.assignments, r)
			}
		case "unassign":
			if t != nil {
				t.unassignments = append(t.unassignments, r)
			}
		case "credit":
			if t != nil {
				t.credits = append(t.credits, r)
			}
			c.Counts["credits: "+r.Code]++
		case "outcome":
			c.expect("P4 no second outcome", t != nil && t.outcome == nil, r)
			if t != nil {
				t.outcome = r
			}
			c.Counts[fmt.Sprint("outcomes: ", r.State, " ", r.Code)]++
		}
	}
}

// isSubmission reports whether the attempt sent the request with its original body.
func isSubmission(a *Attempt) bool {
	return a.Kind == kindNew || a.Kind == kindRetry || a.Kind == kindDuplicate
}

// isOffer reports whether the attempt can have counted as a new request.
func isOffer(a *Attempt) bool {
	return isSubmission(a) && !a.Replayed
}

// isExempt reports whether the attempt's gateway, or the majority of guards, may have been faulty during it.
func (c *checker) isExempt(a *Attempt) bool {
	return c.faults.mayAffect(a.Gateway, a.Sent, a.Finished) || c.faults.mayAffect(NodeMajority, a.Sent, a.Finished)
}

// GetViolatedRules returns the sorted names of the rules that have violations.
func (r *Result) GetViolatedRules() []string {
	return slices.DeleteFunc(
		slices.Sorted(maps.Keys(r.Rules)),
		func(name string) bool { return r.Rules[name].Violations == 0 },
	)
}

// WriteReport prints the counts, each rule's result, evidence for the violated rules, and the late requests.
func (r *Result) WriteReport(w io.Writer) {
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(w, "%8d %s\n", r.Counts[name], name)
	}
	fmt.Fprintln(w, " CHECKED VIOLATED RULE")
	for _, name := range slices.Sorted(maps.Keys(r.Rules)) {
		fmt.Fprintf(w, "%8d %8d %s\n", r.Rules[name].Checked, r.Rules[name].Violations, name)
	}
	for _, name := range r.GetViolatedRules() {
		fmt.Fprintf(w, "VIOLATED %s\n  %s\n", name, strings.Join(r.Rules[name].Examples, "\n  "))
	}
	for _, line := range slices.Sorted(slices.Values(r.LateRequests)) {
		fmt.Fprintln(w, "LATE", line)
	}
}
