package audit

import (
	"context"
	"slices"
	"strconv"
	"time"
)

// SLAReport is each contract's attainment in the UTC months of a range.
type SLAReport struct {
	Period
	Months []SLARow `json:"months"` // by tenant, model and month
}

// SLARow is the part of one contract's month that is in the range. An attainment is nil if it is unknown.
type SLARow struct {
	Tenant string `json:"tenant"`
	Model  string `json:"model"`
	Month  string `json:"month"`
	// FloorAttainment is Assured / (Assured + FloorMissed).
	FloorAttainment *float64 `json:"floor_attainment"`
	// DeadlineAttainment is the share of the conforming tickets within the slot share that were not missed.
	DeadlineAttainment *float64 `json:"deadline_attainment"`
	Counts
}

// ComputeSLAReport returns the SumMonths of ComputeReport, from rollups. Unlike that, it gives the last windows of
// a range no longer than any other for a gateway's counts, so a month's result does not depend on the range.
func (l *Log) ComputeSLAReport(ctx context.Context, query Query) (*SLAReport, error) {
	query.Interval = 24 * time.Hour
	computeReport := l.sumContractRollups
	if from, _ := query.getBounds(); l.control.hasUnregisteredGateways(from) {
		computeReport = l.ComputeReport // It reads the records from which their gaps are inferred.
	}
	report, err := computeReport(ctx, query)
	if err != nil {
		return nil, err
	}
	return report.SumMonths(), nil
}

func (l *Log) sumContractRollups(ctx context.Context, query Query) (*Report, error) {
	summed := *l
	summed.usesRollups, summed.rollupContracts = true, l.control.timeline
	b, err := summed.newReportBuilder(ctx, query)
	if err != nil {
		return nil, err
	}
	var openCount int64
	for _, shard := range b.shards {
		total, err := b.sumShard(ctx, shard)
		if err != nil {
			return nil, err
		}
		for id, ticket := range total.contracts.open {
			ticket.isLateStream = total.contracts.lateStreams[id]
			total.contracts.addOpenTicket(&ticket, total.lastTime)
		}
		b.sums.addSums(total.contracts.contractSums)
		total.contracts.coverage.LastWindow = total.lastTime.Window()
		b.coverage[shard.Group()] = total.contracts.coverage
		openCount += int64(len(total.open))
	}
	return b.finishReport(ctx, query, openCount)
}

// SumMonths requires an interval that divides a day. It omits a month that is complete and has no request.
func (r *Report) SumMonths() *SLAReport {
	result := &SLAReport{Period: r.Period, Months: []SLARow{}}
	for _, contract := range r.Contracts {
		var months []SLARow
		for _, row := range contract.Windows {
			if month := row.Window.Start().UTC().Format("2006-01"); len(months) == 0 || months[len(months)-1].Month != month {
				months = append(months, SLARow{Tenant: contract.Tenant, Model: contract.Model, Month: month})
			}
			months[len(months)-1].add(&row.Counts)
		}
		for _, month := range months {
			if !month.Incomplete && !r.LostData {
				month.FloorAttainment = computeAttainment(month.FloorMissed, month.Assured+month.FloorMissed)
				if month.Open == 0 {
					month.DeadlineAttainment = computeAttainment(
						month.ConformingMissed-month.OutsideShareMissed, month.Conforming-month.OutsideShare)
				}
			}
			result.Months = append(result.Months, month)
		}
	}
	return result
}

// computeAttainment rounds down to 6 decimals, so that it is 1 only without a miss.
func computeAttainment(missedCount, totalCount uint64) *float64 {
	if missedCount == 0 {
		return new(1.0)
	}
	return new(float64((totalCount-min(missedCount, totalCount))*1e6/max(totalCount, 1)) / 1e6)
}

func formatAttainment(attainment *float64) string {
	if attainment == nil {
		return "unknown"
	}
	return strconv.FormatFloat(*attainment, 'f', 6, 64)
}

// GetTable returns one row for each contract and month.
func (r *SLAReport) GetTable() Table {
	var rows [][]any
	for _, row := range r.Months {
		rows = append(rows, []any{row.Tenant, row.Model, row.Month, formatAttainment(row.FloorAttainment),
			formatAttainment(row.DeadlineAttainment), row.Assured, row.FloorMissed, row.Conforming, row.ConformingMissed,
			row.OutsideShare, row.OutsideShareMissed, row.Open, row.Incomplete})
	}
	return Table{
		[]string{
			"tenant",
			"model",
			"month",
			"floor_attainment",
			"deadline_attainment",
			"assured",
			"floor_missed",
			"conforming",
			"conforming_missed",
			"outside_share",
			"outside_share_missed",
			"open",
			"incomplete",
		},
		slices.Values(rows),
	}
}
