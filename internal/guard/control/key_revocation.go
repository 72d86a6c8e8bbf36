package control

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// Gateways refuse a key from the change that deletes its tenant. The log may need several changes to list all of those
// keys as revoked.

// maxRevocationBytes limits the keys that one call of revokeKeys adds to a change.
const maxRevocationBytes = 128 << 10

// revokeKeys revokes the selected keys from ID first on. It returns the first that did not fit change, or 0.
func revokeKeys(
	current *catalog.Catalog,
	change *catalog.Change,
	first protocol.KeyID,
	isSelected func(*catalog.Key) bool,
) (next protocol.KeyID) {
	byteCount := 0
	for key := range current.Keys.AllFrom(uint64(first)) {
		if key.Revoked || !isSelected(key) {
			continue
		} else if byteCount += keyBytes + len(key.Label); byteCount > maxRevocationBytes {
			return key.ID
		}
		change.Keys = append(change.Keys, revokeKey(*key))
	}
	return 0
}

// findDeletedTenants restarts the search for keys of deleted tenants if current has a new one.
func (l *Leader) findDeletedTenants(current *catalog.Catalog) {
	for before, after := range current.Tenants.Changes(l.catalog.Tenants) {
		if after != nil && after.Deleted && (before == nil || !before.Deleted) {
			l.nextUncheckedKey = 1
			return
		}
	}
}

// revokeKeysOfDeletedTenants skips the change of a command, whose admin token the audit log would name as the cause.
func (l *Leader) revokeKeysOfDeletedTenants(change *catalog.Change) {
	if current := l.catalog; l.nextUncheckedKey != 0 && change.Actor == 0 {
		l.RunUnlocked(func() { l.nextUncheckedKey = revokeKeys(current, change, l.nextUncheckedKey, current.IsRevoked) })
	}
}
