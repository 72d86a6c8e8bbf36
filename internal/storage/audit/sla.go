package audit

import (
	"slices"
	"strconv"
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
