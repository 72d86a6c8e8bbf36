package workload

// Steering restricts each tenant to the gateways of its cell.
type Steering struct {
	// CellGateways has the indexes of each cell's gateways, and TenantCells each tenant's index in CellGateways.
	CellGateways [][]uint16 `json:"cell_gateways"`
	TenantCells  []int      `json:"tenant_cells"`
}

// ListGateways returns the tenant's gateways, or nil if s is nil.
func (s *Steering) ListGateways(tenant int) []uint16 {
	if s == nil {
		return nil
	}
	return s.CellGateways[s.TenantCells[tenant]]
}
