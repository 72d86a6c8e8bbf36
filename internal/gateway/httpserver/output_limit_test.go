package httpserver

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreadOutputOfAllAccountsStaysWithinTheLimit(t *testing.T) {
	server := &Server{MaxAccountOutputBytes: 128 << 20, MaxOutputBytes: 256 << 20}
	accounts := make([]Account, 4000)
	for range 100 {
		for index := range accounts {
			if !server.chargeOutput(&accounts[index], 64<<10, server.MaxAccountOutputBytes) {
				server.releaseOutput(&accounts[index], 64<<10)
			}
		}
	}
	require.LessOrEqual(t, server.GetUnsentBytes(), server.MaxOutputBytes)
	require.Greater(t, server.GetUnsentBytes(), server.MaxOutputBytes/2)
	require.True(t, server.chargeOutput(new(Account), 4<<10, server.MaxAccountOutputBytes))
}
