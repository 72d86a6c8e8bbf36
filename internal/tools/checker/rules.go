package checker

// rule is one way to break a promise. Its value indexes rules.
type rule int

const (
	ruleFloorMissed rule = iota
	ruleWrongWindow
	ruleReservationMissed
	ruleFalseShortfall
	ruleUnreportedShortfall
	ruleBestEffortNotShed
	ruleReservationExceeded
	ruleConcurrencyExceeded
	ruleOverflowAdmitted
	ruleOverReserved
	ruleDeadWorkerCounted
	ruleSlotsExceeded
	ruleSilentTicket
	ruleConflictingOutcomes
	ruleQuietStream
	ruleLateResolution
	ruleDuplicateRun
	ruleDuplicateBill
	ruleIDNotFinal
	ruleWrongConflict
	ruleLostDecision
	ruleAuditMismatch
	ruleUnloggedRun
	ruleWrongBill
	ruleUndeliveredBill
	ruleLostResult
	ruleWrongCredit
	ruleUsageMismatch
	ruleReplayFailed
	ruleDeadlineMissed
	ruleConformingPreempted
	ruleLateDecision
	ruleCPUSaturated
	ruleBudgetExceeded
	ruleCrossTenantAccess
	ruleIDCollision
	ruleClassGranted
	ruleTokenRateMissed
	ruleCount
)

var rules = [ruleCount]struct{ promise, name string }{
	ruleFloorMissed:         {"P1", "floor_missed"},
	ruleWrongWindow:         {"P1", "wrong_window"},
	ruleReservationMissed:   {"P2", "reservation_missed"},
	ruleFalseShortfall:      {"P2", "false_shortfall"},
	ruleUnreportedShortfall: {"P2", "unreported_shortfall"},
	ruleBestEffortNotShed:   {"P2", "best_effort_not_shed"},
	ruleReservationExceeded: {"P3", "reservation_exceeded"},
	ruleConcurrencyExceeded: {"P3", "concurrency_exceeded"},
	ruleOverflowAdmitted:    {"P3", "overflow_admitted"},
	ruleOverReserved:        {"P3", "over_reserved"},
	ruleDeadWorkerCounted:   {"P3", "dead_worker_counted"},
	ruleSlotsExceeded:       {"P3", "slots_exceeded"},
	ruleSilentTicket:        {"P4", "silent_ticket"},
	ruleConflictingOutcomes: {"P4", "conflicting_outcomes"},
	ruleQuietStream:         {"P4", "quiet_stream"},
	ruleLateResolution:      {"P4", "late_resolution"},
	ruleDuplicateRun:        {"P5", "duplicate_run"},
	ruleDuplicateBill:       {"P5", "duplicate_bill"},
	ruleIDNotFinal:          {"P5", "id_not_final"},
	ruleWrongConflict:       {"P5", "wrong_conflict"},
	ruleLostDecision:        {"P6", "lost_decision"},
	ruleAuditMismatch:       {"P6", "audit_mismatch"},
	ruleUnloggedRun:         {"P6", "unlogged_run"},
	ruleWrongBill:           {"P6", "wrong_bill"},
	ruleUndeliveredBill:     {"P6", "undelivered_bill"},
	ruleLostResult:          {"P6", "lost_result"},
	ruleWrongCredit:         {"P6", "wrong_credit"},
	ruleUsageMismatch:       {"P6", "usage_mismatch"},
	ruleReplayFailed:        {"P6", "replay_failed"},
	ruleDeadlineMissed:      {"P7", "deadline_missed"},
	ruleConformingPreempted: {"P7", "conforming_preempted"},
	ruleLateDecision:        {"P7", "late_decision"},
	ruleCPUSaturated:        {"P7", "cpu_saturated"},
	ruleBudgetExceeded:      {"P8", "budget_exceeded"},
	ruleCrossTenantAccess:   {"P9", "foreign_access"},
	ruleIDCollision:         {"P9", "id_collision"},
	ruleClassGranted:        {"P9", "class_granted"},
	ruleTokenRateMissed:     {"P10", "token_rate_missed"},
}

// promises names each promise and the unit in which the report counts what was checked.
var promises = []struct{ id, name, unit string }{
	{"P1", "Floor", "tenant-seconds"},
	{"P2", "Shortfall", "shortfall readings"},
	{"P3", "No overcommit", "tenant-seconds"},
	{"P4", "No silence", "tickets"},
	{"P5", "At most once", "requests"},
	{"P6", "Audit", "acknowledged decisions"},
	{"P7", "Latency floor", "covered requests"},
	{"P8", "Time budget", "seconds with a slow learner"},
	{"P9", "Isolation", "cross-tenant probes"},
	{"P10", "Token rate", "covered streams"},
}
