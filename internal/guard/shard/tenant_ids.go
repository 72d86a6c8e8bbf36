package shard

import "github.com/floorguard/floorguard/internal/net/protocol"

// GetLastTenantID returns the highest tenant ID in the ledger, which the control group must never assign again.
func (l *Leader) GetLastTenantID() protocol.TenantID { return l.ledger.GetLastTenantID() }

// GetLastModelID is GetLastTenantID for models.
func (l *Leader) GetLastModelID() protocol.ModelID { return l.ledger.GetLastModelID() }
