package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuickstartNeedsNoFile(t *testing.T) {
	expected, err := Load("../../../../scenarios/quickstart.yaml", "")
	require.NoError(t, err)
	actual, err := Load("quickstart", "")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
