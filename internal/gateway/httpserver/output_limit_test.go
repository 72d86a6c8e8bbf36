package httpserver

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreadOutputOfAllAccountsStaysWithinTheLimit(t *testing.T) {
	server := &Server{MaxAccountOutputBytes: 128 << 20, MaxOutputBytes: 256 << 20}
	accounts := make([]Account, 4000)
	for index := range accounts {
		accounts[index].ReservedConnections.Store(1)
	}
	for range 100 {
		for index := range accounts {
			if !server.chargeOutput(&accounts[index], 64<<10, server.MaxAccountOutputBytes) {
				server.releaseOutput(&accounts[index], 64<<10)
			}
		}
	}
	require.LessOrEqual(t, server.GetUnsentBytes(), server.MaxOutputBytes)
	require.Greater(t, server.GetUnsentBytes(), server.MaxOutputBytes/2)
}

func TestUnreadOutputOfAccountsWithoutFloorsLeavesRoomForOthers(t *testing.T) {
	server := &Server{MaxAccountOutputBytes: 128 << 20, MaxOutputBytes: 256 << 20}
	fillAccounts := func(count int) {
		for range count {
			account := new(Account)
			for server.chargeOutput(account, 58_000, server.MaxAccountOutputBytes) {
				require.LessOrEqual(t, server.GetUnsentBytes(), server.MaxOutputBytes/2)
			}
			server.releaseOutput(account, 58_000)
		}
	}
	requireRoom := func(account *Account, responseCount int) {
		for range responseCount {
			require.True(t, server.chargeOutput(account, 40_000, server.MaxAccountOutputBytes))
		}
		server.releaseOutput(account, responseCount*40_000)
	}
	fillAccounts(12)
	requireRoom(new(Account), 4)
	fillAccounts(1000)
	contract := new(Account)
	contract.ReservedConnections.Store(1)
	requireRoom(contract, 1000)
	requireRoom(&server.shared, 1000)
}

func TestContractsThatStopReadingLeaveRoomForAReadingBestEffortTenant(t *testing.T) {
	const partBytes = 64 << 10
	server := &Server{MaxAccountOutputBytes: 128 << 20, MaxOutputBytes: 256 << 20}
	fillAccounts := func(accounts []Account, reservedConnections int64) {
		for index := range accounts {
			accounts[index].ReservedConnections.Store(reservedConnections)
			for server.chargeOutput(&accounts[index], partBytes, server.MaxAccountOutputBytes) {
			}
			server.releaseOutput(&accounts[index], partBytes)
		}
	}
	fillAccounts(make([]Account, 2), 1)
	require.True(t, server.chargeOutput(new(Account), partBytes, server.MaxAccountOutputBytes))

	fillAccounts(make([]Account, 4000), 0)
	var contract Account
	contract.ReservedConnections.Store(1)
	require.True(t, server.chargeOutput(&contract, partBytes, server.MaxAccountOutputBytes))
}
