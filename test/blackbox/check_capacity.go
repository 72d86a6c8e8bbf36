package blackbox

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"
)

// capacityBounds is what the fault record alone implies about a model's live capacity throughout an interval.
type capacityBounds struct{ minimum, maximum, floorSum int }

func (b capacityBounds) isCovered() bool   { return b.minimum >= b.floorSum }
func (b capacityBounds) isShortfall() bool { return b.maximum < b.floorSum }

// getCapacityBounds allows shortfallBound for a change to take effect. A guard's fault removes no capacity.
func (c *checker) getCapacityBounds(model string, start, end time.Time) (bounds capacityBounds) {
	start, end = start.Add(-c.Plan.Tolerance), end.Add(c.Plan.Tolerance)
	for _, worker := range c.Plan.Workers {
		if worker.Model != model {
			continue
		}
		if !c.faults.mayAffect(worker.Name, start.Add(recoveryTime-shortfallBound), end) {
			bounds.minimum += worker.CapacityRPS
		}
		if !c.faults.isDownThroughout(worker.Name, start.Add(-shortfallBound), end) ||
			c.faults.mayAffect(NodeMajority, start.Add(-shortfallBound), end) {
			bounds.maximum += worker.CapacityRPS
		}
	}
	for _, tenant := range c.Plan.Tenants {
		if tenant.Model == model {
			bounds.floorSum += tenant.FloorRPS
		}
	}
	return bounds
}

// checkFloor checks P1 and P2 for one attempt: a new request that was not admitted as assured
// needs a window in which its contract's reservation was used up.
func (c *checker) checkFloor(a *Attempt) {
	if !isOffer(a) || a.Status == 0 {
		return
	}
	bounds := c.getCapacityBounds(a.Model, a.Sent, a.Finished)
	if bounds.isCovered() {
		c.expect("P2 no shortfall refusal while capacity covers the floors", a.Code != "capacity_shortfall", a)
	}
	if c.isExempt(a) {
		c.Counts["P1 exempt attempts (faulty gateway or no majority)"]++
		return
	}
	if bounds.isShortfall() {
		c.expect("P2 no best-effort admission in a shortfall", a.Class != "best_effort", a)
	}
	firstWindow := c.clock.getWindow(a.Sent.Add(-c.Plan.Tolerance))
	lastWindow := c.clock.getWindow(a.Finished.Add(c.Plan.Tolerance))
	if a.Window != 0 {
		c.expect("P1 the window is the second of arrival", firstWindow <= a.Window && a.Window <= lastWindow, a)
		firstWindow, lastWindow = a.Window, a.Window
	}
	if c.tenants[a.Tenant].FloorRPS == 0 {
		return
	}
	assuredCount := 0
	floor := math.MaxInt
	isFloorUsed := false
	for window := firstWindow; window <= lastWindow; window++ {
		key := tenantWindow{a.Tenant, window}
		count := c.assuredCounts[key] - c.wastedCounts[key]
		minimumFloor, maximumFloor := c.getFloorBounds(a.Tenant, window)
		assuredCount, floor = max(assuredCount, count), min(floor, minimumFloor)
		// During a contract change the window has the old floor or the new one, and no value between them.
		isFloorUsed = isFloorUsed || count == minimumFloor || count >= maximumFloor
	}
	if bounds.isCovered() {
		c.expect(
			"P1 each in-floor request is admitted as assured",
			a.Class == "assured" || isFloorUsed,
			a,
			assuredCount,
			floor,
		)
		return
	}
	reservation := floor * bounds.minimum / bounds.floorSum
	c.expect(
		"P2 the pro rata reservation is admitted",
		a.Class == "assured" || assuredCount >= reservation,
		a,
		assuredCount,
		reservation,
	)
	if bounds.isShortfall() && a.Ticket == "" {
		if rank := c.getMaximumRank(a); rank <= floor {
			c.expect("P2 an in-floor refusal names the shortfall", a.Code == "capacity_shortfall", a, rank, floor)
		}
	}
}

// isWasted reports whether no client saw the ticket, and each attempt at it went to a gateway that
// had been cut off for isolationBound. Such a ticket must not use a floor.
func (c *checker) isWasted(t *ticket) bool {
	attempts := c.histories[formatKey(t.admit.Tenant, t.admit.RequestID)].attempts
	return !slices.ContainsFunc(attempts, func(a *Attempt) bool {
		isCutOff := c.faults.isDownThroughout(a.Gateway, a.Sent.Add(-isolationBound-c.Plan.Tolerance), a.Sent)
		return a.Ticket == t.admit.ID || isOffer(a) && a.Ticket == "" && a.Refusal == "" && !isCutOff
	})
}

// getMaximumRank counts the tenant's attempts in a's window that the guard can have decided no later than a.
func (c *checker) getMaximumRank(a *Attempt) (rank int) {
	for _, other := range c.offers[c.getArrivalWindow(a)] {
		if other.Sent.Before(a.Finished) {
			rank++
		}
	}
	return rank
}

func (c *checker) getArrivalWindow(a *Attempt) tenantWindow {
	return tenantWindow{a.Tenant, cmp.Or(a.Window, c.clock.getWindow(a.Sent))}
}

// checkShortfallReports compares status, metrics and the audit log with the fault record.
func (c *checker) checkShortfallReports() {
	var capacityRecords []*AuditRecord
	for i := range c.Audit {
		if r := &c.Audit[i]; r.Type == "capacity" {
			capacityRecords = append(capacityRecords, r)
			c.expect("P3 logged reservations fit logged capacity", r.ReservedRPS <= r.LiveCapacityRPS, r)
			if c.getCapacityBounds(r.Model, r.Time, r.Time).isCovered() {
				c.expect(
					"P2 no shortfall in the audit log while capacity covers the floors",
					r.ShortfallRPS == 0,
					r,
					c.describeTime(r.Time),
				)
			}
		}
	}
	for _, sample := range c.Samples {
		for _, model := range []string{ModelSpare, ModelExact, ModelLong} {
			bounds := c.getCapacityBounds(model, sample.Start, sample.End)
			if bounds.isCovered() {
				c.expect(
					"P2 no shortfall in "+sample.Source+" while capacity covers the floors",
					sample.Shortfall[model] == 0,
					sample,
					c.describeTime(sample.End),
				)
			} else if bounds.isShortfall() {
				logged := 0
				for _, r := range capacityRecords {
					if r.Model == model && r.Time.Before(sample.End) {
						logged = r.ShortfallRPS
					}
				}
				expected := bounds.floorSum - bounds.maximum
				c.expect(
					"P2 shortfall in "+sample.Source+" within 2 s",
					sample.Shortfall[model] >= expected,
					sample,
					c.describeTime(sample.End),
				)
				c.expect("P2 shortfall in the audit log within 2 s", logged >= expected, sample, logged)
			}
		}
	}
}

// checkWindows checks P3 for each tenant-second that has assured admissions.
func (c *checker) checkWindows() {
	type modelWindow struct {
		model  string
		window int64
	}
	modelCounts := map[modelWindow]int{}
	for key, assuredCount := range c.assuredCounts {
		tenant := c.tenants[key.tenant]
		start := c.clock.getWindowStart(key.window)
		end := c.clock.getWindowStart(key.window + 1)
		_, floor := c.getFloorBounds(key.tenant, key.window)
		modelCounts[modelWindow{tenant.Model, key.window}] += assuredCount
		c.expect("P9 no assured class without a contract", tenant.FloorRPS > 0, key.tenant, key.window)
		c.expect(
			"P3 assured admissions fit the floor (tenant-seconds)",
			assuredCount <= floor,
			key.tenant,
			key.window,
			assuredCount,
		)
		if bounds := c.getCapacityBounds(tenant.Model, start, end); bounds.isShortfall() {
			reservation := (floor*bounds.maximum + bounds.floorSum - 1) / bounds.floorSum
			c.expect(
				"P3 assured admissions fit the pro rata reservation (tenant-seconds)",
				assuredCount <= reservation,
				key.tenant,
				key.window,
				assuredCount,
			)
		}
	}
	for key, assuredCount := range modelCounts {
		capacity := c.getCapacityBounds(
			key.model,
			c.clock.getWindowStart(key.window),
			c.clock.getWindowStart(key.window+1),
		).maximum
		c.expect(
			"P3 a model's assured admissions fit its capacity (model-seconds)",
			assuredCount <= capacity,
			key.model,
			key.window,
			assuredCount,
			capacity,
		)
	}
}

// checkSlots counts each worker's concurrent executions at the model server, probes included.
func (c *checker) checkSlots() {
	slotCounts := map[string]int{}
	for _, worker := range c.Plan.Workers {
		slotCounts[worker.Name] = worker.Slots
	}
	executions := slices.SortedFunc(
		slices.Values(c.Executions),
		func(a, b Execution) int { return a.Start.Compare(b.Start) },
	)
	endTimes := map[string][]time.Time{}
	for _, e := range executions {
		running := append(
			slices.DeleteFunc(endTimes[e.Worker], func(end time.Time) bool { return !end.After(e.Start) }),
			e.End,
		)
		endTimes[e.Worker] = running
		if len(running) == slotCounts[e.Worker] {
			c.Counts["executions that took a worker's last slot"]++
		}
		c.expect(
			"P3 no worker exceeds its slots",
			len(running) <= slotCounts[e.Worker],
			e,
			len(running),
			c.describeTime(e.Start),
		)
		c.expect("P9 a tenant's priority field does not reach the model server", e.Priority == 0, e)
	}
}

// checkWithdrawals checks that a worker gets no ticket from the end of its drain or orderly
// shutdown until it is restored.
func (c *checker) checkWithdrawals() {
	for _, f := range c.faults {
		if worker, isWithdrawn := strings.CutPrefix(f.nodes[0], WithdrawnPrefix); isWithdrawn {
			c.expect(
				"A drained or stopped worker gets no ticket (faults)",
				!slices.ContainsFunc(c.Audit, func(r AuditRecord) bool {
					return r.Type == "assign" && r.Worker == worker && r.Time.After(f.effective.Add(c.Plan.Tolerance)) &&
						r.Time.Before(f.undo.Add(-c.Plan.Tolerance))
				}),
				f.kind,
				worker,
				f.effective,
			)
		}
	}
}
