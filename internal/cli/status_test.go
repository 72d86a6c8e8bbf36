package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
)

func TestStatusOfManyContractsListsOnlyTheUnhealthyOnes(t *testing.T) {
	status := new(admin.Status)
	for index := range 4000 {
		status.Contracts = append(
			status.Contracts,
			admin.ContractStatus{Tenant: fmt.Sprint("tenant-", index), Model: "sim", State: "reserved",
				LastWindow: new(admin.WindowCounts), LastMinute: new(admin.MinuteCounts)},
		)
	}
	status.Contracts[7].State = "shortfall"
	status.Contracts[8].LastMinute.DeadlineMissed = 1
	var brief, full strings.Builder
	require.NoError(t, printStatus(&brief, status, false))
	require.Regexp(t, `STATE\ntenant-7/sim .*\ntenant-8/sim .*\n\n3998 reserved contracts`, brief.String())
	require.NoError(t, printStatus(&full, status, true))
	require.Equal(t, 4000, strings.Count(full.String(), "/sim"))
}

func TestStatusOfManyGatewaysListsOnlyThoseThatAreDown(t *testing.T) {
	status := new(admin.Status)
	for index := range 640 {
		status.Gateways = append(
			status.Gateways,
			admin.NodeHealth{Name: fmt.Sprint("gateway-", index), State: admin.NodeLive},
		)
	}
	status.Gateways[7].State = admin.NodeDown
	var output strings.Builder
	require.NoError(t, printStatus(&output, status, false))
	require.Regexp(t, `STATE\ngateway-7 +down\n\n639 live gateways`, output.String())
}
