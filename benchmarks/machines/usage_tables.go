package main

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/floorguard/floorguard/internal/tools/quantile"
)

// table has rows of tab-separated cells.
type table []string

// addRow formats a duration in milliseconds, and a float64 with one decimal.
func (t *table) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		switch value := cell.(type) {
		case time.Duration:
			texts[index] = formatMs(value)
		case float64:
			texts[index] = fmt.Sprintf("%.1f", value)
		default:
			texts[index] = fmt.Sprint(value)
		}
	}
	*t = append(*t, strings.Join(texts, "\t"))
}

func formatMs(duration time.Duration) string { return fmt.Sprintf("%.1f", 1000*duration.Seconds()) }

func writeTables(path string, tables ...table) error {
	var text bytes.Buffer
	writer := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, rows := range tables {
		if _, err := fmt.Fprint(writer, strings.Join(rows, "\n"), "\n\n"); err != nil {
			return err
		}
	}
	if err := writer.Flush(); err != nil {
		return err
	}
	return os.WriteFile(path, text.Bytes(), 0o600)
}

// formatSpread returns the median, the 90th percentile and the maximum of one value from each machine.
func formatSpread[T cmp.Ordered](values []T, format func(T) string) string {
	slices.Sort(values)
	return format(quantile.Get(values, 0.5)) + " / " + format(quantile.Get(values, 0.9)) + " / " +
		format(quantile.Get(values, 1))
}

func formatWhole(value float64) string { return fmt.Sprintf("%.0f", value) }

// getUsage returns the sum over the intervals that overlap the time from start to end.
func (r *machineRecord) getUsage(start, end time.Duration) usage {
	getIndex := func(at time.Duration) int { return min(max(int(at/usageInterval), 0), len(r.Usages)) }
	return sumUsages(r.Usages[getIndex(start):getIndex(end+usageInterval-1)])
}

func (s *measurement) groupByRoles() (roles []string, byRoles map[string][]*machineRecord) {
	byRoles = make(map[string][]*machineRecord)
	for index := range s.Machines {
		record := &s.Machines[index]
		byRoles[record.Roles] = append(byRoles[record.Roles], record)
	}
	return slices.Sorted(maps.Keys(byRoles)), byRoles
}

func (s *measurement) buildMachineTable() table {
	rows := table{"machine\troles\tcores\tsort ms\tidle round trip ms\tbusy %\tsteal %\tworst second's steal %\t" +
		"packets/s in\tout\tretransmitted\tdropped\taccepted\tlisten overflows"}
	for _, record := range s.Machines {
		var worstSteal float64
		for second := range slices.Chunk(record.Usages, int(time.Second/usageInterval)) {
			worstSteal = max(worstSteal, sumUsages(second).getStealPercent())
		}
		sum := sumUsages(record.Usages)
		rows.addRow(record.Host, record.Roles, record.CoreCount, record.SortTime, record.ClockProbes[0].MedianRoundTrip,
			sum.getBusyPercent(), sum.getStealPercent(), worstSteal,
			int(sum.getRate(receivedPackets)), int(sum.getRate(sentPackets)), int(sum[retransmittedSegments]),
			int(sum[droppedPackets]), int(sum[acceptedConnections]), int(sum[listenOverflows]))
	}
	return rows
}

// buildStageTable says when half, 90% and all of a role's machines had finished each stage of the run.
func (s *measurement) buildStageTable() table {
	rows := table{"roles\tmachines\tready after s: half / 90% / last\tlast response after the load\tpacked"}
	roles, byRoles := s.groupByRoles()
	for _, role := range roles {
		var starts, drains, packs []time.Duration
		for _, record := range byRoles[role] {
			starts, drains = append(starts, record.StartTime), append(drains, record.DrainTime)
			packs = append(packs, record.PackTime)
		}
		format := func(duration time.Duration) string { return fmt.Sprintf("%.1f", duration.Seconds()) }
		rows.addRow(
			role,
			len(starts),
			formatSpread(starts, format),
			formatSpread(drains, format),
			formatSpread(packs, format),
		)
	}
	return rows
}

// buildRoleTable divides the time of each role's cores, and gives its cost for a request of the scenario's rates.
func (s *measurement) buildRoleTable() table {
	rows := table{
		"roles\tphase\trequests/s\tuser %\tsystem %\tinterrupts %\tdisk %\tsteal %\tidle %\toutside programs %\t" +
			"a task waits for a core %\tfor a disk %\tbusy %: half / 90% / last\tsteal %: half / 90% / last\t" +
			"CPU µs/request\tpackets/request\tmost packets/s\tretransmitted\taccepted",
	}
	roles, byRoles := s.groupByRoles()
	for _, role := range roles {
		for _, phase := range s.Phases {
			var sum usage
			var busyPercents, stealPercents []float64
			var maxPacketRate float64
			for _, record := range byRoles[role] {
				used := record.getUsage(phase.Start, phase.End)
				sum = sum.addScaled(used, 1)
				busyPercents = append(busyPercents, used.getBusyPercent())
				stealPercents = append(stealPercents, used.getStealPercent())
				maxPacketRate = max(maxPacketRate, used.getRate(receivedPackets)+used.getRate(sentPackets))
			}
			cells := []any{role, phase.Name, int(phase.RequestRate)}
			for _, seconds := range sum[userSeconds : outsideSeconds+1] {
				cells = append(cells, sum.getCorePercent(seconds))
			}
			requestCount := phase.RequestRate * (phase.End - phase.Start).Seconds()
			rows.addRow(append(cells, 100*sum.getRate(cpuStallSeconds), 100*sum.getRate(ioStallSeconds),
				formatSpread(busyPercents, formatWhole), formatSpread(stealPercents, formatWhole),
				1e6*sum.getBusySeconds()/requestCount, (sum[receivedPackets]+sum[sentPackets])/requestCount,
				int(maxPacketRate), int(sum[retransmittedSegments]), int(sum[acceptedConnections]))...)
		}
	}
	return rows
}
