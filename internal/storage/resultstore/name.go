package resultstore

import (
	"fmt"
	"strings"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// windowsPerDirectory bounds the files of one directory.
	windowsPerDirectory = 100
	// nameFormat sorts by window, so that a sweep ends at the first object that has not expired.
	nameFormat = "%010d/%012d-%d-%d-%d"
)

// Name identifies a ticket's result within a cluster. A ticket ID contains the epoch of its history, and Window
// distinguishes the IDs that a restore by release 0.2.0 reused.
type Name struct {
	Window protocol.Window
	Tenant protocol.TenantID
	Shard  protocol.ShardID
	Ticket protocol.DecisionID
}

// String returns the object's key, relative to its Store.
func (n Name) String() string {
	return fmt.Sprintf(nameFormat, int64(n.Window)/windowsPerDirectory, int64(n.Window), uint64(n.Tenant),
		uint64(n.Shard), uint64(n.Ticket))
}

// parseName also returns the Name of an interrupted write's temporary file, with isResult false.
func parseName(key string) (name Name, isResult bool, err error) {
	var directory int64
	_, err = fmt.Sscanf(strings.ReplaceAll(key, "-", " "), "%d/%d %d %d %d",
		&directory, &name.Window, &name.Tenant, &name.Shard, &name.Ticket)
	return name, err == nil && name.String() == key, err
}
