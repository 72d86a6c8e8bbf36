package simulation

import (
	"strconv"
	"time"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// DrawMoveScenario returns the small scenario of a seed with at least two shards, between which tenants move.
func DrawMoveScenario(seed uint64) Scenario {
	drawn := drawScenario(seed, 2)
	drawn.MoveInterval = [...]time.Duration{100 * time.Millisecond, 400 * time.Millisecond, 2 * time.Second}[seed/5%3]
	return drawn
}

// moveTenant starts to move a tenant, most often the first, to any shard.
func (s *simulation) moveTenant() {
	name := "tenant-" + strconv.Itoa(1+s.random.IntN(1+s.random.IntN(s.TenantCount)))
	target := protocol.ShardID(s.random.IntN(s.ShardCount))
	s.logf("%s moves to shard %d", name, target)
	s.submitCommand(control.MoveTenant(name, target))
}

// drawRequestIDTime returns the creation time of a new request ID. With moves, some clients' clocks are wrong,
// because that time decides which shards a request passes.
func (s *simulation) drawRequestIDTime() protocol.Time {
	now := s.history.getCatalog().Time
	if s.MoveInterval != 0 && s.AdversarialClients && s.drawPercent(30) {
		return now.Add(s.drawDuration(-5*time.Second, drawElement(s, 5*time.Second, 30*time.Minute)))
	}
	return now
}

// observeRedirects counts the redirects in a reply to a gateway, and injects the bugs that concern them.
func (s *simulation) observeRedirects(reply *protocol.ShardReply) {
	for index := range reply.Updates {
		update := &reply.Updates[index]
		if update.IsRedirected {
			s.result.Redirects++
		}
		switch s.Bug {
		case DropRedirectCounts:
			update.Redirect = protocol.Redirect{Sequence: update.Redirect.Sequence}
		case DropHandover:
			update.Redirect.Handover = ""
		default:
		}
	}
}

// clearEmbeddedWindows injects SealWithoutRequestIDs into a change.
func clearEmbeddedWindows(change *catalog.Change) {
	for _, ownership := range change.Ownerships {
		for index := range ownership.Owners {
			ownership.Owners[index].LastEmbeddedWindow = 0
		}
	}
}

// findDecidingOwner returns the tenant's first owner whose own log has not ended its ownership.
func (h *history) findDecidingOwner(tenant protocol.TenantID) catalog.Owner {
	current := h.getCatalog()
	if ownership := current.Ownerships.Find(tenant); ownership != nil {
		for _, owner := range ownership.Owners {
			if owner.State == catalog.OwnerActive ||
				owner.State == catalog.OwnerSealing && h.audits[owner.Shard].version < ownership.PlansVersion {
				return owner
			}
		}
	}
	return catalog.Owner{Shard: current.GetTenant(tenant).Shard}
}

func (h *history) countMoves() (count int) {
	for index := 1; index < len(h.catalogs); index++ {
		for _, before := range h.catalogs[index-1].Tenants.ToSlice() {
			if h.catalogs[index].GetTenant(before.ID).Shard != before.Shard {
				count++
			}
		}
	}
	return count
}
