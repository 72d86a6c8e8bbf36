package shard

import (
	"slices"

	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
)

// maxReplyUpdates bounds one reply frame.
const maxReplyUpdates = 8192

// Draft is the result of a step before it is encoded. It shares no memory that the leader's next step
// changes, so another goroutine may encode it meanwhile. It is valid until the end of that next step,
// and only while the step's requests are unchanged.
type Draft struct {
	entries        []draftEntry
	records        []record.Record
	replies        []draftReply
	stops          []Stop
	voided         []error
	schedulerFault error
	clusterVersion codec.ClusterVersion // of the replies

	// The frequent records are stored here, which saves allocating each.
	gateways   []record.Gateway
	decisions  []record.Decision
	assigns    []record.Assign
	outcomes   []record.Outcome
	deliveries []record.Delivery

	buffers    [][]byte // by entry
	replyBytes int      // of the last Encode
}

// draftEntry has the records from the end of the previous entry up to end.
type draftEntry struct {
	header record.Header
	end    int
}

type draftReply struct {
	protocol.ShardReply
	via protocol.MemberID
}

// appendPrefetchDistance is how many elements appendZero loads ahead.
const appendPrefetchDistance = 2

// appendZero appends a zero element and returns it. Pointers to earlier elements stay readable.
func appendZero[T any](list *[]T) *T {
	length := len(*list)
	if later := length + appendPrefetchDistance; later < cap(*list) {
		prefetch.Value(&(*list)[:later+1][later])
	} else if length == cap(*list) {
		*list = slices.Grow(*list, length+1) // append would grow a large list by only a quarter.
	}
	*list = (*list)[:length+1]
	clear((*list)[length:]) // append would copy a zero value from the stack.
	return &(*list)[length]
}

func (d *Draft) reset() {
	d.entries = d.entries[:0]
	d.records = d.records[:0]
	d.replies = d.replies[:0]
	d.stops = nil
	d.voided = nil
	d.schedulerFault = nil
	d.gateways = d.gateways[:0]
	d.decisions = d.decisions[:0]
	d.assigns = d.assigns[:0]
	d.outcomes = d.outcomes[:0]
	d.deliveries = d.deliveries[:0]
}

// addReply takes over reply.Updates, and returns an empty buffer in exchange.
func (d *Draft) addReply(via protocol.MemberID, reply *protocol.ShardReply) []protocol.Update {
	d.replies = slices.Grow(d.replies, 1)[:len(d.replies)+1]
	added := &d.replies[len(d.replies)-1]
	spare := added.Updates[:0]
	added.ShardReply, added.via = *reply, via
	return spare
}

// countReplyFrames returns how many sequence numbers a reply takes.
func countReplyFrames(reply *protocol.ShardReply) int {
	return max((len(reply.Updates)+maxReplyUpdates-1)/maxReplyUpdates, 1)
}

// Encode returns what to log and send. Only Output.Entries becomes invalid with the draft.
func (d *Draft) Encode() Output {
	output := d.EncodeMessages()
	output.Entries = d.EncodeEntries()
	return output
}

// EncodeEntries returns only Output.Entries.
func (d *Draft) EncodeEntries() [][]byte {
	var encoder record.Encoder
	start := 0
	for index, entry := range d.entries {
		if index == len(d.buffers) {
			d.buffers = append(d.buffers, nil)
		}
		encoder.Begin(d.buffers[index], entry.header)
		for _, next := range d.records[start:entry.end] {
			encoder.Append(next)
		}
		d.buffers[index], start = encoder.Bytes(), entry.end
	}
	return d.buffers[:len(d.entries)]
}

// EncodeMessages returns all but Output.Entries.
func (d *Draft) EncodeMessages() Output {
	return Output{Replies: d.encodeReplies(), Stops: d.stops, Voided: d.voided, SchedulerFault: d.schedulerFault}
}

func (d *Draft) encodeReplies() []Reply {
	replies := make([]Reply, 0, len(d.replies))
	coder := codec.NewEncoder(make([]byte, 0, d.replyBytes+d.replyBytes/4))
	coder.SetClusterVersion(d.clusterVersion)
	for index := range d.replies {
		reply := &d.replies[index]
		updates, barrier, frameCount := reply.Updates, reply.Barrier, countReplyFrames(&reply.ShardReply)
		for frame := range frameCount {
			if reply.Barrier = 0; frame == frameCount-1 { // The barrier follows all the updates.
				reply.Barrier = barrier
			}
			reply.Updates = updates[frame*maxReplyUpdates : min((frame+1)*maxReplyUpdates, len(updates))]
			start := len(coder.GetBuffer())
			reply.Code(&coder)
			replies = append(
				replies,
				Reply{Gateway: reply.Gateway, Via: reply.via, Payload: slices.Clip(coder.GetBuffer()[start:])},
			)
			reply.Sequence++
			reply.Usage = nil
			reply.UnheldKeys = nil
		}
		reply.Updates = updates
	}
	d.replyBytes = len(coder.GetBuffer())
	return replies
}
