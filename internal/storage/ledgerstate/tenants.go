package ledgerstate

import "github.com/floorguard/floorguard/internal/net/protocol"

// GetLastTenantID returns the highest tenant ID that has an account, or 0.
func (s *State) GetLastTenantID() (id protocol.TenantID) {
	for index := range s.accounts {
		id = max(id, s.accounts[index].Tenant)
	}
	return id
}

// GetLastModelID returns the highest model ID that has an account, or 0.
func (s *State) GetLastModelID() (id protocol.ModelID) {
	for index := range s.accounts {
		id = max(id, s.accounts[index].Model)
	}
	return id
}
