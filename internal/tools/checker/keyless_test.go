package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// makeKeyless gives a request's audit events an ID that a gateway generated.
func (f *fixture) makeKeyless(r *records) *records {
	f.run.Tenants[r.attempts[0].Tenant].SendsKeyless = true
	r.attempts[0].Flags |= history.FlagKeyless
	for index := range r.events {
		r.events[index].GeneratedID = r.events[index].Request
	}
	return r
}

// loseResponse ends a request's submission before any header.
func loseResponse(r *records, failure history.Failure) {
	attempt := &r.attempts[0]
	*attempt = history.Attempt{
		Key: attempt.Key, Scheduled: attempt.Scheduled, Latency: attempt.Latency, Failure: failure,
		Flags: attempt.Flags & (history.FlagKeyless | history.FlagStream),
	}
}

// killGateway kills the request's gateway before it has sent a header.
func (f *fixture) killGateway(r *records) {
	f.addFault("gateway-1", "gateway", history.EffectCrash, 5.024, 6)
	loseResponse(r, history.FailureReset)
}

// removeExecution turns a completion into a ticket that failed before it started.
func removeExecution(r *records, code history.Code) {
	r.executions = nil
	r.events[1].State, r.events[1].Code, r.events[1].Billed = history.StateFailed, code, false
}

// disconnectEarly makes the client leave 1 s before the request's completion.
func disconnectEarly(r *records) {
	r.executions[0].End += history.Second
	r.executions[0].FirstToken += uint32(history.Second)
	r.events[1].Time += history.Second
	loseResponse(r, history.FailureDisconnect)
}

// keylessHistories change r, an assured completion without a key at 5 s.
var keylessHistories = map[string]struct {
	expected []string
	build    func(f *fixture, r *records)
}{
	"a full floor and a refusal": {nil, func(f *fixture, _ *records) {
		f.addWindow(5, 9)
		f.makeKeyless(f.addRefusal(acme, getTime(5.99), history.CodeOverloaded))
	}},
	"a refusal below the floor": {[]string{"P1 floor_missed"}, func(f *fixture, _ *records) {
		f.makeKeyless(f.addRefusal(acme, getTime(5.99), history.CodeOverloaded))
	}},
	"an unseen refusal below the floor": {[]string{"P1 floor_missed"}, func(f *fixture, _ *records) {
		loseResponse(f.makeKeyless(f.addRefusal(acme, getTime(5.9), history.CodeOverloaded)), history.FailureDisconnect)
	}},
	"an unseen ticket that never ran exceeds the floor": {
		[]string{"P3 reservation_exceeded"},
		func(f *fixture, r *records) {
			f.killGateway(r)
			removeExecution(r, history.CodeGatewayLost)
			for index := range 10 {
				f.addCompletion(acme, getTime(5.1+0.05*float64(index)), true)
			}
		},
	},
	"a dead gateway's completion is credited": {nil, func(f *fixture, r *records) {
		f.killGateway(r)
		addCredit(r)
	}},
	"a dead gateway's completion is not credited": {[]string{"P6 lost_result"}, (*fixture).killGateway},
	"a dead gateway's completion is credited twice": {[]string{"P6 wrong_credit"}, func(f *fixture, r *records) {
		f.killGateway(r)
		addCredit(r)
		addCredit(r)
	}},
	"a stream that lacks its end is not credited": {[]string{"P6 lost_result"}, func(f *fixture, r *records) {
		f.addFault("gateway-1", "gateway", history.EffectCrash, 5.024, 6)
		addFollowUp(r, history.KindLookup).Completion = 0
		r.attempts[0].Flags |= history.FlagStream
		r.attempts[0].State, r.attempts[0].Failure, r.attempts[0].FirstToken = history.StateUnknown, history.FailureReset, 9000
	}},
	"a delivered completion is credited": {[]string{"P6 wrong_credit"}, func(_ *fixture, r *records) { addCredit(r) }},
	"a client leaves before any output, and is credited": {nil, func(_ *fixture, r *records) {
		disconnectEarly(r)
		addCredit(r)
	}},
	"a client leaves after output, and is credited": {[]string{"P6 lost_result"}, func(_ *fixture, r *records) {
		addFollowUp(r, history.KindLookup).Completion = 0
		submit := &r.attempts[0]
		submit.Flags |= history.FlagStream
		submit.State, submit.Failure, submit.FirstToken = history.StateUnknown, history.FailureDisconnect, 9000
		addCredit(r)
	}},
	"a healthy gateway resets the connection, and credits": {[]string{"P6 lost_result", "P7 deadline_missed"},
		func(_ *fixture, r *records) {
			loseResponse(r, history.FailureReset)
			addCredit(r)
		}},
	"a client leaves before any output, and pays": {[]string{"P6 lost_result"}, func(_ *fixture, r *records) {
		disconnectEarly(r)
	}},
	"a client leaves a paused gateway before the result, and pays": {
		[]string{"P6 lost_result"},
		func(f *fixture, r *records) {
			f.addFault("gateway-1", "gateway", history.EffectUnreachable, 5.01, 7)
			f.observations.Faults[0].Action = "pause"
			disconnectEarly(r)
		},
	},
	"a client leaves a stream before any output, and pays": {[]string{"P6 lost_result"}, func(_ *fixture, r *records) {
		r.attempts[0].Flags |= history.FlagStream
		disconnectEarly(r)
	}},
	"a client leaves while the result is in flight": {nil, func(_ *fixture, r *records) {
		loseResponse(r, history.FailureDisconnect)
	}},
	"a dead gateway's ticket never ran": {nil, func(f *fixture, r *records) {
		f.killGateway(r)
		removeExecution(r, history.CodeGatewayLost)
	}},
	"a dead gateway's ticket has no outcome": {[]string{"P4 silent_ticket"}, func(f *fixture, r *records) {
		f.killGateway(r)
		r.executions, r.events = nil, r.events[:1]
	}},
	"a dead gateway's ticket ends late": {[]string{"P4 late_resolution"}, func(f *fixture, r *records) {
		f.killGateway(r)
		removeExecution(r, history.CodeGatewayLost)
		r.events[1].Time += 6 * history.Second
	}},
	"it runs twice": {[]string{"P5 duplicate_run"}, func(_ *fixture, r *records) {
		r.executions = append(r.executions, r.executions[0])
	}},
	"it is billed under two generated IDs": {
		[]string{"P5 duplicate_run", "P5 duplicate_bill", "P5 id_not_final"},
		func(f *fixture, r *records) {
			second := f.makeKeyless(f.addCompletion(acme, getTime(5), true))
			second.attempts, second.executions[0].Key = nil, r.attempts[0].Key
		},
	},
	"it is not in the audit log": {
		[]string{"P6 lost_decision", "P6 unlogged_run"}, func(_ *fixture, r *records) { r.events = nil },
	},
	"its bill is too high": {[]string{"P6 wrong_bill"}, func(f *fixture, r *records) {
		f.killGateway(r)
		r.events[1].CompletionTokens++
		addCredit(r)
	}},
	"no client sent it": {[]string{"P6 audit_mismatch"}, func(_ *fixture, r *records) {
		removeExecution(r, history.CodeGatewayLost)
		r.attempts = nil
	}},
	"it is late": {[]string{"P7 deadline_missed"}, func(_ *fixture, r *records) { delayOutcome(r, history.Second) }},
}

func TestKeylessRequestsAreJoinedAndChecked(t *testing.T) {
	for name, test := range keylessHistories {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.addCompletion(acme, getTime(0.5), true)
			test.build(f, f.makeKeyless(f.addCompletion(acme, getTime(5), true)))
			assert.Equal(t, test.expected, listViolations(f.check(t)))
		})
	}
}
