package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
)

func TestZoneVerdictClaimsNothingOfGatewaysAndTheResultStore(t *testing.T) {
	require.Contains(t, formatZoneVerdict(&admin.ZoneReport{SurvivesZoneLoss: admin.VerdictYes}),
		"unknown for gateways and the result store")
}
