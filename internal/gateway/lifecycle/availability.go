package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// A worker's retention runs only while a gateway confirms, on their own link, that a client could fetch the results.

// HandleListenerClose reports that no new client can reach this gateway.
func (m *Machine) HandleListenerClose() { m.Workers.isListenerClosed = true }

// HandleDialRequest connects to a listed worker that has no such confirmation.
func (w *WorkerClient) HandleDialRequest(now time.Duration, request *protocol.DialRequest) {
	w.setTime(now)
	name := linkName{address: request.Address}
	hasAddress := func(worker catalog.Worker) bool { return worker.Address == request.Address }
	if w.links.byName[name] == nil && slices.ContainsFunc(w.catalog.Workers, hasAddress) {
		w.links.acquire(name, w.now, w.uptime)
	}
}

// answerAvailabilityRequest does not end the link's silence: the request does not show that the worker receives.
func (w *WorkerClient) answerAvailabilityRequest(now time.Duration, link *Link) {
	w.setTime(now)
	if !link.connected {
		return
	}
	var answer protocol.Availability
	if !w.isListenerClosed && w.isFresh() && !w.catalog.Restore.Suspension.CoversAPIKeys() {
		answer.Shards = w.listAvailableShards()
		answer.HasAllShards = len(answer.Shards) == len(w.catalog.Shards)
		answer.Exclusions = w.listExclusions()
	}
	w.output.SendToWorker(link, protocol.FrameAvailability, &answer)
}

func (w *WorkerClient) listAvailableShards() (shards []protocol.ShardID) {
	for _, s := range w.sessions {
		if s.isLive(w.uptime) {
			shards = append(shards, s.shard)
		}
	}
	return shards
}

// listExclusions returns the live owners of each tenant that also has a silent one, since a lookup passes all owners.
func (w *WorkerClient) listExclusions() (exclusions []protocol.TenantShard) {
	isSilent := func(owner catalog.Owner) bool {
		return owner.State != catalog.OwnerExpired && !w.sessions[owner.Shard].isLive(w.uptime)
	}
	for _, ownership := range w.catalog.Ownerships {
		if !slices.ContainsFunc(ownership.Owners, isSilent) {
			continue
		}
		firstIndex := len(exclusions)
		for _, owner := range ownership.Owners {
			exclusion := protocol.TenantShard{Tenant: ownership.Tenant, Shard: owner.Shard}
			if owner.State != catalog.OwnerExpired && !isSilent(owner) &&
				!slices.Contains(exclusions[firstIndex:], exclusion) {
				exclusions = append(exclusions, exclusion)
			}
		}
	}
	return exclusions
}
