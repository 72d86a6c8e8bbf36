package ledgerstate

import "github.com/floorguard/floorguard/internal/net/protocol"

// GetLastTenantID returns the highest tenant ID that has an account, or 0.
func (s *State) GetLastTenantID() (id protocol.TenantID) {
	for index := range s.accounts {
		id = max(id, s.accounts[index].Tenant)
	}
	return id
}
