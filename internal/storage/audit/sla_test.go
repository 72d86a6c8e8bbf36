package audit_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
)

func TestSLAReportSumsMonthsAndMarksUnknownOnes(t *testing.T) {
	newRow := func(month time.Month, day int, counts audit.Counts) *audit.ReportRow {
		return &audit.ReportRow{
			Window: protocol.Window(time.Date(2027, month, day, 0, 0, 0, 0, time.UTC).Unix()),
			Counts: counts,
		}
	}
	report := audit.Report{Contracts: []audit.ContractReport{{Tenant: "acme", Model: "sim", Windows: []*audit.ReportRow{
		newRow(1, 1, audit.Counts{Assured: 6, FloorMissed: 1, Conforming: 6, ConformingMissed: 2}),
		newRow(1, 31, audit.Counts{Assured: 3, Conforming: 3, ConformingMissed: 1, OutsideShare: 1, OutsideShareMissed: 1}),
		newRow(2, 1, audit.Counts{Assured: 1, Incomplete: true}),
		newRow(3, 1, audit.Counts{Assured: 1, Conforming: 1, Open: 1}),
		newRow(4, 1, audit.Counts{Assured: 1e9, FloorMissed: 1}),
	}}}}
	formatCSV := func() string {
		var output strings.Builder
		require.NoError(t, report.SumMonths().GetTable().WriteCSV(&output))
		return output.String()
	}
	for _, expected := range []string{
		"2027-01,0.900000,0.750000", "2027-02,unknown,unknown", "2027-03,1.000000,unknown", "2027-04,0.999999,1.000000",
	} {
		require.Contains(t, formatCSV(), expected)
	}
	report.LostData = true
	require.Equal(t, 8, strings.Count(formatCSV(), "unknown"))
}
