package lifecycle

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	clusterStart = protocol.Time(1_800_000_000 * 1e6)
	// testIncarnation ranks the members 2, 1 and 3 in that order.
	testIncarnation  = 13
	testCredit       = 64
	assuredTenant    = protocol.TenantID(1)
	bestEffortTenant = protocol.TenantID(2)
	lightTenant      = protocol.TenantID(3)
)

type sentBatch struct {
	protocol.ShardRequest
	guard *Guard
}

// harness drives a Machine in virtual time. Its guards answer Pings, publish the
// catalog and acknowledge batches; each test supplies the Updates and the workers' replies.
type harness struct {
	routeTests []*Link
	*Machine
	storeReads []StoreRead
	onFinish   func(*Request)

	t      testing.TB
	time   time.Duration
	inbox  []func()
	state  *catalog.Catalog
	guards []*Guard // guard i is member i+1

	currentLeader protocol.Leader
	// paused guards answer nothing. Batches through a guard in unacknowledging are lost.
	paused, unacknowledging map[*Guard]bool
	// A guard of a member in failedMembers is paused as it is dialed.
	failedMembers map[protocol.MemberID]bool
	// idleCounts has the requests with protocol.NewIdleCountsHeader.
	idleCounts []sentBatch
	// Batches and echo requests for a shard in silentShards are lost on every route.
	silentShards  map[protocol.ShardID]bool
	flushInterval time.Duration // asked in new sessions
	barrier       uint64        // of new sessions
	registrations []protocol.GatewayRegistration
	subscribed    map[*Guard]bool
	catalogFrozen bool
	headers       map[protocol.ShardID]*protocol.ShardReply

	// The leader answers every echo request through a guard in echoDelays, but that much later, and commits nothing.
	echoDelays map[*Guard]time.Duration

	echoCounts  map[*Guard]int
	lastPings   map[*Guard]protocol.Ping
	batches     []sentBatch
	dialed      []*Link
	dispatches  []protocol.Dispatch
	workerPings int
	detaches    int
	stream      []byte
	finished    []*Request
	// reads are the unanswered Reads. acks are those of Dispatches, and of ackMessageCount other messages.
	reads           []protocol.Read
	acks            []protocol.Ack
	ackMessageCount int
	isClientFull    bool
	unsentBytes     int
	hasUnreadInput  bool
	isWindowClosed  bool
	// handleWorkerFrame, unless nil, takes the frames to workers instead of the fields above.
	handleWorkerFrame func(protocol.Frame, codec.Codable)
}

// newHarness returns a gateway of three guards that host every shard. All its sessions stay open.
func newHarness(t testing.TB, shardCount int, routing Routing) *harness {
	h := newUnstartedHarness(t)
	var change catalog.Change
	for shard := range protocol.ShardID(shardCount) {
		change.Shards = append(change.Shards, catalog.Shard{ID: shard, Replicas: []protocol.MemberID{1, 2, 3}})
	}
	if shardCount > 1 {
		change.Gateways = []protocol.GatewayRegistration{{Incarnation: testIncarnation}}
	}
	h.publish(change)
	h.start([]string{"a", "b", "c"}, routing)
	h.runFor(150 * time.Millisecond)
	for _, s := range h.shards[1:] {
		s.settlements.beginWrite(new(DeferredAck))
	}
	h.runFor(50 * time.Millisecond)
	if routing == RouteRelay || shardCount > 1 {
		h.runFor(settleTime + pingInterval)
	}
	for _, s := range h.shards {
		require.True(t, s.session.isLive())
	}
	return h
}

func (h *harness) start(guards []string, routing Routing) {
	h.Machine = New(Config{Incarnation: testIncarnation, Guards: guards, DecisionTimeout: time.Second,
		Routing: routing, FlushInterval: time.Millisecond, MaxWorkerLinks: 1}, h)
}

// addGuards makes the gateway dial count more guards of its cell.
func (h *harness) addGuards(count int) {
	for range count {
		guard := &Guard{configured: true, isInCell: true}
		h.Guards.set.known = append(h.Guards.set.known, guard)
		h.Guards.dialGuard(guard)
		for index := range h.state.Shards {
			h.state.Shards[index].Replicas = append(h.state.Shards[index].Replicas, protocol.MemberID(len(h.guards)))
		}
	}
	if len(h.state.Shards) > 1 {
		h.publish(catalog.Change{Shards: h.state.Shards})
	}
}

func newUnstartedHarness(t testing.TB) *harness {
	h := &harness{
		t:               t,
		time:            time.Second,
		currentLeader:   protocol.Leader{Term: 1, Member: 1},
		paused:          map[*Guard]bool{},
		unacknowledging: map[*Guard]bool{},
		silentShards:    map[protocol.ShardID]bool{},
		subscribed:      map[*Guard]bool{},
		headers:         map[protocol.ShardID]*protocol.ShardReply{},
		echoDelays:      map[*Guard]time.Duration{},
		echoCounts:      map[*Guard]int{},
		lastPings:       map[*Guard]protocol.Ping{},
	}
	change := &catalog.Change{
		Version:      1,
		LastWorkerID: 2,
		Settings:     []catalog.Settings{catalog.DefaultSettings},
		Tenants: []catalog.Tenant{
			{ID: 1},
			{ID: 2},
			{ID: 3},
		},
		Keys:         []catalog.Key{{ID: 1, Tenant: 1}, {ID: 2, Tenant: 2}, {ID: 3, Tenant: 3}},
		Workers:      []catalog.Worker{newWorker(1, "worker-a"), newWorker(2, "worker-b")},
		PlansVersion: 1,
		Plans: catalog.Plans{
			{Contracts: []catalog.Contract{{Tenant: assuredTenant, Model: 1, FloorRPS: 10, MaxRequestBytes: 1000}}},
		},
	}
	h.state = new(catalog.Catalog).Apply(change)
	return h
}

func newWorker(id protocol.WorkerID, address string) catalog.Worker {
	return catalog.Worker{
		ID:           id,
		Incarnation:  protocol.Incarnation(100 + id),
		Registration: protocol.Registration{Address: address},
	}
}

func (h *harness) runFor(duration time.Duration) {
	for end := h.time + duration; h.time < end; {
		h.time += time.Millisecond
		if h.time%(100*time.Millisecond) == 0 && !h.catalogFrozen {
			h.publish(catalog.Change{})
		}
		inbox := h.inbox
		h.inbox = nil
		for _, deliver := range inbox {
			deliver()
		}
		h.Advance(h.time)
	}
}

func (h *harness) deliverAfter(delay time.Duration, deliver func()) {
	h.inbox = append(h.inbox, func() {
		if delay > time.Millisecond {
			h.deliverAfter(delay-time.Millisecond, deliver)
		} else {
			deliver()
		}
	})
}

func (h *harness) publish(change catalog.Change) {
	change.Version, change.Time = h.state.Version+1, clusterStart.Add(h.time)
	change.LastWorkerID = max(change.LastWorkerID, h.state.LastWorkerID)
	h.state = h.state.Apply(&change)
	for _, guard := range h.guards {
		if h.subscribed[guard] && !h.paused[guard] {
			h.inbox = append(h.inbox, func() { h.Guards.HandleCatalog(h.time, guard, &change, false) })
		}
	}
}

func (h *harness) sendPong(guard *Guard, sent time.Duration) {
	pong := &protocol.Pong{
		Member:      guard.Attachment.(protocol.MemberID),
		Sent:        sent,
		Time:        clusterStart.Add(h.time),
		CatalogTime: h.state.Time,
	}
	for _, shard := range h.state.Shards {
		pong.Leaders = append(
			pong.Leaders,
			protocol.Leader{Group: shard.ID.Group(), Term: h.currentLeader.Term, Member: h.currentLeader.Member},
		)
	}
	h.inbox = append(h.inbox, func() { h.Guards.HandlePong(h.time, guard, pong) })
}

// sendReply sends the next reply of the shard's newest session.
func (h *harness) sendReply(shard protocol.ShardID, updates ...protocol.Update) {
	reply := *h.headers[shard]
	h.headers[shard].Sequence++
	reply.Updates = updates
	h.inbox = append(h.inbox, func() { h.HandleReply(h.time, &reply) })
}

func (h *harness) update(request *Request, update protocol.Update) {
	update.Handle, update.Decision = request.Attempt.Handle, 50
	h.sendReply(0, update)
	h.runFor(5 * time.Millisecond)
}

func (h *harness) assign(request *Request, worker protocol.WorkerID, assignment protocol.AssignmentID) {
	update := protocol.Update{
		State:      protocol.StateAssigned,
		Worker:     worker,
		Assignment: protocol.Assignment{ID: assignment},
	}
	if request.Attempt.Tenant == assuredTenant {
		update.Class = protocol.Assured
	}
	h.update(request, update)
}

func newRequest(tenant protocol.TenantID) *Request {
	return &Request{
		Body:    []byte("body"),
		Attempt: protocol.Attempt{Tenant: tenant, Key: protocol.KeyID(tenant), Model: 1, RequestID: []byte("id")},
	}
}

func (h *harness) submit(request *Request) *Request {
	h.Submit(h.time, request)
	h.runFor(5 * time.Millisecond)
	return request
}

// startRunning takes a request to the point where worker 1 has its dispatch.
func (h *harness) startRunning(request *Request) *Link {
	h.assign(h.submit(request), 1, 1)
	return h.connectWorker()
}

func (h *harness) connectWorker() *Link {
	link := h.dialed[len(h.dialed)-1]
	h.Workers.HandleWorkerConnect(h.time, link)
	return link
}

func (h *harness) sendResult(link *Link, result protocol.Result) {
	result.Handle = h.getLastDispatch().Handle
	h.Workers.HandleResult(h.time, link, &result)
	h.runFor(5 * time.Millisecond)
}

func (h *harness) getLastDispatch() protocol.Dispatch { return h.dispatches[len(h.dispatches)-1] }

func (h *harness) getLastBatch() sentBatch { return h.batches[len(h.batches)-1] }

// takeItems returns the items of all batches since the previous call, as one batch.
func (h *harness) takeItems() (all protocol.ShardRequest) {
	for _, batch := range h.batches {
		all.Watches = append(all.Watches, batch.Watches...)
		all.Reports = append(all.Reports, batch.Reports...)
		all.Releases = append(all.Releases, batch.Releases...)
		all.Attempts = append(all.Attempts, batch.Attempts...)
		all.Queries = append(all.Queries, batch.Queries...)
		all.Counts = append(all.Counts, batch.Counts...)
		all.Delivered = append(all.Delivered, batch.Delivered...)
		all.Delivering = append(all.Delivering, batch.Delivering...)
		all.Undelivered = append(all.Undelivered, batch.Undelivered...)
	}
	h.batches = nil
	return all
}

func (h *harness) takeReportKinds() (kinds []protocol.ReportKind) {
	for _, report := range h.takeItems().Reports {
		kinds = append(kinds, report.Kind)
	}
	return kinds
}

func (h *harness) MaintainGuard(guard *Guard) {
	h.guards = append(h.guards, guard)
	guard.Attachment = protocol.MemberID(len(h.guards))
	if index := slices.IndexFunc(
		h.state.Members,
		func(m catalog.Member) bool { return m.Address == guard.Address },
	); index >= 0 {
		guard.Attachment = h.state.Members[index].ID
	}
	h.paused[guard] = h.paused[guard] || h.failedMembers[guard.Attachment.(protocol.MemberID)]
	h.ReconnectGuard(guard)
}

func (h *harness) ForgetGuard(guard *Guard) { h.paused[guard] = true }

func (h *harness) ReconnectGuard(guard *Guard) {
	h.inbox = append(h.inbox, func() {
		if h.paused[guard] {
			h.ReconnectGuard(guard)
		} else {
			h.Guards.HandleGuardConnect(h.time, guard)
		}
	})
}

func (h *harness) SendToGuard(guard *Guard, frame protocol.Frame, message codec.Codable) {
	if request, isRequest := message.(*protocol.ShardRequest); isRequest && request.IsIdleCounts() {
		h.idleCounts = append(h.idleCounts, sentBatch{*request, guard})
		return
	} else if isRequest && request.Generation == protocol.EchoGeneration {
		h.echoCounts[guard]++
		// A leader answers an echo request even when it commits nothing.
		if !h.paused[guard] && !h.silentShards[request.Shard] &&
			(!h.unacknowledging[guard] || guard.member == h.currentLeader.Member) {
			h.deliverAfter(
				h.echoDelays[guard],
				func() { h.HandleReply(h.time, &protocol.ShardReply{SessionHeader: request.SessionHeader}) },
			)
		}
		return
	}
	batch := sentBatch{guard: guard}
	if frame == protocol.FrameShardRequest {
		require.NoError(h.t, codec.Decode(codec.AppendVersion(nil, codec.NewestClusterVersion, message), &batch.ShardRequest))
		require.LessOrEqual(
			h.t,
			len(batch.Watches)+len(batch.Reports)+len(batch.Releases)+len(batch.Attempts)+len(batch.Queries),
			protocol.MaxBatchItems,
		)
		h.batches = append(h.batches, batch)
	}
	switch {
	case h.paused[guard]:
	case frame == protocol.FramePing:
		h.lastPings[guard] = *message.(*protocol.Ping)
		h.sendPong(guard, h.lastPings[guard].Sent)
	case frame == protocol.FrameSubscribe:
		snapshot := h.state.Snapshot()
		h.subscribed[guard], h.inbox = true, append(h.inbox, func() { h.Guards.HandleCatalog(h.time, guard, snapshot, true) })
	case frame == protocol.FrameGatewayRegistration:
		h.registrations = append(h.registrations, *message.(*protocol.GatewayRegistration))
	case frame == protocol.FrameUnsubscribe:
		h.subscribed[guard] = false
	case !h.unacknowledging[guard] && !h.silentShards[batch.Shard] && h.echoDelays[guard] == 0:
		if header := h.headers[batch.Shard]; header == nil || header.Generation != batch.Generation {
			if batch.Sequence > 0 {
				h.inbox = append(
					h.inbox,
					func() { h.HandleReply(h.time, &protocol.ShardReply{SessionHeader: batch.SessionHeader, Reset: true}) },
				)
				return
			}
			h.headers[batch.Shard] = &protocol.ShardReply{
				SessionHeader: protocol.SessionHeader{Shard: batch.Shard, Gateway: batch.Gateway, Generation: batch.Generation},
				FanIn: protocol.FanIn{
					FlushInterval: h.flushInterval,
					RetryInterval: h.flushInterval,
				},
				Credit:  testCredit,
				Barrier: h.barrier,
			}
		}
		h.headers[batch.Shard].Received = batch.Sequence + 1
		for _, counts := range batch.Counts {
			h.headers[batch.Shard].CountedThrough = counts.Through
		}
		h.sendReply(batch.Shard)
	}
}

func (h *harness) DialWorker(link *Link) { h.dialed = append(h.dialed, link) }

func (h *harness) TestWorkerRoute(link *Link) { h.routeTests = append(h.routeTests, link) }

func (h *harness) CloseWorker(link *Link) { link.Attachment = "closed" }

func (h *harness) SendToWorker(link *Link, frame protocol.Frame, message codec.Codable) {
	require.True(h.t, link.connected)
	if h.handleWorkerFrame != nil {
		h.handleWorkerFrame(frame, message)
		return
	}
	switch frame {
	case protocol.FrameDispatch:
		h.dispatches = append(h.dispatches, *message.(*protocol.Dispatch))
		h.acks = append(h.acks, h.getLastDispatch().Acks...)
	case protocol.FrameLinkOptions:
	case protocol.FramePing:
		h.workerPings++
	case protocol.FrameRead:
		h.reads = append(h.reads, *message.(*protocol.Read))
	case protocol.FrameAcks:
		h.ackMessageCount++
		h.acks = append(h.acks, message.(*protocol.Acks).Acks...)
	default:
		h.detaches++
	}
}

func (h *harness) Admit(*Request) {}

func (h *harness) ReleaseBody(*Request) {}

func (h *harness) GetOutputRoom(*Request) int {
	if h.isClientFull {
		return 0
	}
	return 4 * protocol.OutputBlockBytes
}

func (h *harness) GetUnsentBytes(*Request) int { return h.unsentBytes }

func (h *harness) GetMaxChunkBytes(*Request) int { return 0 }

func (h *harness) ReadResultStore(read StoreRead) { h.storeReads = append(h.storeReads, read) }

func (h *harness) Deliver(_ *Request, data []byte) { h.stream = append(h.stream, data...) }

func (h *harness) Finish(request *Request) {
	require.Nil(h.t, request.Attachment, "Finish was called twice")
	request.Attachment, h.finished = "finished", append(h.finished, request)
	if h.onFinish != nil {
		h.onFinish(request)
	}
}

func (h *harness) ConfirmClient(*Request) bool { return !h.hasUnreadInput }

func (h *harness) MayResetBeDelayed(*Request) bool { return h.isWindowClosed }
