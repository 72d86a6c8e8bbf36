package audit

import (
	"bufio"
	"encoding/csv"
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
)

// Table is a result as rows of cells. A cell is a string, a bool or an integer.
type Table struct {
	Columns []string
	Rows    iter.Seq[[]any]
}

// GetTable returns one row for each tenant, model and class, and an empty row for a tenant without a bill.
func (u *Usage) GetTable() Table {
	columns := []string{"tenant", "model", "class", "billed_requests", "prompt_tokens", "completion_tokens", "final",
		"estimated_requests", "credited_requests", "cached_tokens"}
	if u.isByKey {
		columns = append(columns, "key_id")
	}
	return Table{columns, func(yield func([]any) bool) {
		for _, tenant := range u.Tenants {
			rows := tenant.Rows
			if len(rows) == 0 {
				rows = []UsageRow{{}}
			}
			for _, row := range rows {
				cells := []any{tenant.Name, row.Model, row.Class, row.BilledRequests, row.PromptTokens, row.CompletionTokens,
					u.Final, row.EstimatedRequests, row.CreditedRequests, row.CachedTokens}
				if u.isByKey {
					cells = append(cells, row.KeyID)
				}
				if !yield(cells) {
					return
				}
			}
		}
	}}
}

// GetTable returns one row for each copy.
func (v Verifications) GetTable() Table {
	var rows [][]any
	for _, result := range v {
		state := "ok"
		if result.Unreachable {
			state = "unreachable"
		} else if result.Error != "" {
			state = "damaged"
		}
		rows = append(
			rows,
			[]any{result.Group, result.Location, state, result.FirstIndex, result.LastIndex, result.SegmentCount, result.Hash},
		)
	}
	return Table{
		[]string{"group", "location", "state", "first_index", "last_index", "segments", "hash"},
		slices.Values(rows),
	}
}

// GetTable returns one row for each shard.
func (r *Replay) GetTable() Table {
	var rows [][]any
	for _, shard := range r.Shards {
		rows = append(rows, []any{shard.Shard, shard.LastIndex, shard.Records, shard.Admitted, shard.Refused,
			shard.Completed, shard.Failed, shard.OpenTickets, shard.StateHash})
	}
	return Table{
		[]string{
			"shard",
			"last_index",
			"records",
			"admitted",
			"refused",
			"completed",
			"failed",
			"open_tickets",
			"state_hash",
		},
		slices.Values(rows),
	}
}

var countColumns = []string{"offered", "admitted", "refused", "shed", "assured", "floor_missed",
	"on_time", "late", "failed", "cancelled", "open", "conforming", "conforming_on_time", "incomplete",
	"conforming_missed", "outside_share", "outside_share_missed", "unconfirmed", "floor_unknown",
	"prompt_tokens", "cached_tokens", "completion_tokens", "weighted_tokens", "rated_streams", "slow_streams"}

func (c *Counts) appendCells(cells ...any) []any {
	return append(cells, c.Offered, c.Admitted, c.Refused, c.Shed, c.Assured, c.FloorMissed,
		c.OnTime, c.Late, c.Failed, c.Cancelled, c.Open, c.Conforming, c.ConformingOnTime, c.Incomplete,
		c.ConformingMissed, c.OutsideShare, c.OutsideShareMissed, c.Unconfirmed, c.FloorUnknown,
		c.PromptTokens, c.CachedTokens, c.CompletionTokens, strconv.FormatFloat(c.WeightedTokens, 'f', -1, 64),
		c.RatedStreams, c.SlowStreams)
}

// GetTable returns one row for each contract and interval.
func (r *Report) GetTable() Table {
	columns := slices.Concat([]string{"tenant", "model", "time", "floor_rps", "reserved_rps"}, countColumns,
		[]string{"floor_tokens_per_second", "reserved_tokens_per_second"})
	return Table{columns, func(yield func([]any) bool) {
		for _, contract := range r.Contracts {
			for _, row := range contract.Windows {
				start := row.Window.Start().UTC().Format(time.RFC3339)
				cells := row.appendCells(contract.Tenant, contract.Model, start, row.FloorRPS, row.ReservedRPS)
				if !yield(append(cells, row.FloorTokens, row.ReservedTokens)) {
					return
				}
			}
		}
	}}
}

// GetTotalsTable returns one row for each contract.
func (r *Report) GetTotalsTable() Table {
	return Table{append([]string{"tenant", "model"}, countColumns...), func(yield func([]any) bool) {
		for _, contract := range r.Contracts {
			if !yield(contract.appendCells(contract.Tenant, contract.Model)) {
				return
			}
		}
	}}
}

// WriteCSV writes the table as CSV. Text that a spreadsheet would evaluate gets a leading apostrophe.
func (t Table) WriteCSV(output io.Writer) error {
	writer := csv.NewWriter(output)
	err := t.writeRows(writer.Write, t.Columns, func(text string) string {
		trimmed := strings.TrimLeftFunc(text, unicode.IsSpace)
		if text != "" &&
			(trimmed != text || strings.ContainsRune("=+-@＝＋－＠", []rune(text)[0])) {
			return "'" + text
		}
		return text
	})
	writer.Flush()
	if err != nil {
		return err
	}
	return writer.Error()
}

// WriteText writes the table in aligned columns. Text with a control character is quoted.
func (t Table) WriteText(output io.Writer) error {
	buffered := bufio.NewWriter(output)
	writer := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	err := t.writeRows(func(cells []string) error {
		_, err := fmt.Fprintln(writer, strings.Join(cells, "\t"))
		return err
	}, strings.Fields(strings.ToUpper(strings.Join(t.Columns, " "))), func(text string) string {
		if text == "" {
			return "-"
		}
		if strings.ContainsFunc(text, func(character rune) bool { return !unicode.IsPrint(character) }) {
			return strconv.Quote(text)
		}
		return text
	})
	if err != nil {
		return err
	}
	if err := writer.Flush(); err != nil {
		return err
	}
	return buffered.Flush()
}

func (t Table) writeRows(write func([]string) error, header []string, escape func(string) string) error {
	if err := write(header); err != nil {
		return err
	}
	cells := make([]string, len(header))
	for row := range t.Rows {
		for index, value := range row {
			if text, isText := value.(string); isText {
				cells[index] = escape(text)
			} else {
				cells[index] = fmt.Sprint(value)
			}
		}
		if err := write(cells); err != nil {
			return err
		}
	}
	return nil
}
