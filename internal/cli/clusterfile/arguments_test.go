package clusterfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOverrideFlagsReplacesEachFormOfAFlag(t *testing.T) {
	argv := strings.Fields("floorguard worker --slots 4 --model=a --verbose --name w")
	actual := OverrideFlags(argv, strings.Fields("--slots=8 --model b"), nil, strings.Fields("--verbose=false --model c"))
	require.Equal(t, strings.Fields("floorguard worker --name w --slots=8 --verbose=false --model c"), actual)
	require.Len(t, argv, 8)
	require.Equal(t, "--slots", argv[2])
}
