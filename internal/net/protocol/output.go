package protocol

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
)

// A job's output stays on its worker until a gateway acknowledges that a client has it. The worker sends a
// small response with its Result, and a stream's events as they are generated. It may leave out any of them,
// and a gateway may drop any of them: the gateway then reads the missing range, a block at a time and
// only as fast as the link and the client take it. Neither side queues output for the other, and a
// transfer resumes at any offset, on any connection.

// OutputBlockBytes divides an output into blocks. No Chunk is larger.
const OutputBlockBytes = 64 << 10

// MaxReadAheadBytes is the most output that a gateway reads ahead of one client.
const MaxReadAheadBytes = 16 * OutputBlockBytes

// MaxReadInterval is the longest that a gateway waits for a client to show progress, and so the longest pause between
// a request's Reads. It is the time to read 16 MiB of buffered output at the minimum rate of 64 KiB in 30 s.
const MaxReadInterval = 128 * time.Minute

// Read (gateway to worker) asks for a ticket's output from Offset to the end of that block.
// The worker answers each Read with one Chunk: at once, unless it looks for the output in its data directory.
type Read struct {
	Handle uint64
	Worker Incarnation // of the hosted worker that should have the output
	Shard  ShardID
	Ticket DecisionID
	Tenant TenantID
	// Window is that of the ticket. It distinguishes tickets with the same ID, which a restore in release 0.2.0 reuses.
	Window Window
	Offset uint64
	// IsFirst marks a client request's first Read. An Ack with HasRead follows its last.
	IsFirst bool
	// IsOriginalWorker says that Worker ran the ticket, and is not a later registration of its name.
	IsOriginalWorker bool
	// Recipient identifies that request, whose Reads and Ack can use different connections.
	Recipient uint64
	// MaxBytes, unless 0, shortens the range, except in a response or an error object of one block.
	MaxBytes uint64
	// PromptTokens and CompletionTokens are those of the committed outcome, or 0 for an open ticket.
	PromptTokens, CompletionTokens uint32
}

// Code implements codec.Codable.
func (r *Read) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.Uint(c, &r.Handle)
	codec.Fixed64(c, &r.Worker)
	codec.Uint(c, &r.Shard)
	codec.Uint(c, &r.Ticket)
	codec.Uint(c, &r.Tenant)
	codec.Int(c, &r.Window)
	codec.Uint(c, &r.Offset)
	codec.Flags(c, &r.IsFirst, &r.IsOriginalWorker)
	codec.Uint(c, &r.Recipient)
	codec.Uint(c, &r.MaxBytes)
	codec.Uint(c, &r.PromptTokens)
	codec.Uint(c, &r.CompletionTokens)
}

// LargeBodyBytes is the request size from which a worker announces the start of a job with an empty ChunkPushed, so
// that the gateway can release the body. A smaller body costs less to keep than that message.
const LargeBodyBytes = 16 << 10

// ChunkKind says why a Chunk was sent.
type ChunkKind uint8

// The kinds. All but ChunkPushed answer a Read.
const (
	// ChunkPushed announces new events of a stream. Data is empty if they are too large, or the link is congested.
	// It proves that the job has started, and so that no later Dispatch of the ticket needs a Body.
	ChunkPushed ChunkKind = iota
	// ChunkRead has the requested range.
	ChunkRead
	// ChunkExpired says that the worker does not have the output, and never will.
	ChunkExpired
	// ChunkWrongWorker says that this process has neither the output nor that incarnation, is about to exit, or
	// cannot read its data directory.
	ChunkWrongWorker
)

// Chunk (worker to gateway) is a range of an output. A stream consists of server-sent
// events without its API.StreamEnd, which the gateway writes once the outcome is committed.
type Chunk struct {
	Handle uint64
	Kind   ChunkKind
	Offset uint64
	// RemainingBytes is the length of the output so far that follows Data.
	RemainingBytes uint64
	// HasContent says that the stream up to the end of Data has a whole event with generated content.
	HasContent bool
	Data       []byte
}

// Code implements codec.Codable.
func (k *Chunk) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.Uint(c, &k.Handle)
	codec.Uint(c, &k.Kind)
	codec.Uint(c, &k.Offset)
	codec.Uint(c, &k.RemainingBytes)
	codec.Flags(c, &k.HasContent)
	codec.Bytes(c, &k.Data)
}

// Ack tells a worker what became of a ticket's output. A lost Ack costs memory or a bill, never a result.
type Ack struct {
	Shard  ShardID
	Ticket DecisionID
	Tenant TenantID
	Window Window // of the ticket; see Read.Window
	// HasDeliveredContent says that generated content of a running stream was written to a client.
	HasDeliveredContent bool
	// DeliveredBytes, with HasDeliveredContent, is the length of the stream that was written to that client so far.
	DeliveredBytes uint64
	// IsContentLost withdraws HasDeliveredContent: the client had already left.
	IsContentLost bool
	// Recipient identifies the client's request, because several can share a ticket, and an Ack can repeat.
	Recipient uint64
	// IsFetched says that the whole output was written to a client, or that no client can ask for it.
	IsFetched bool
	// HasRead ends the reading that a Read with IsFirst began. Without IsFetched it restarts the output's retention.
	HasRead bool
	// IsCommitted says that the ticket's outcome is committed, which IsFetched also implies.
	IsCommitted bool
}

// Code implements codec.Codable.
func (a *Ack) Code(c *codec.Coder) {
	codec.Uint(c, &a.Shard)
	codec.Uint(c, &a.Ticket)
	codec.Uint(c, &a.Tenant)
	codec.Int(c, &a.Window)
	codec.Flags(c, &a.HasDeliveredContent, &a.IsFetched, &a.HasRead, &a.IsContentLost, &a.IsCommitted)
	codec.Uint(c, &a.Recipient)
	codec.Uint(c, &a.DeliveredBytes)
}

// Acks (gateway to worker) carries the Acks that cannot wait for a Dispatch.
type Acks struct {
	// Answered is the AckRequest that caused this message, or zero.
	Answered AckRequest
	Acks     []Ack
}

// Code implements codec.Codable.
func (a *Acks) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	a.Answered.codeFields(c)
	codec.Slice(c, &a.Acks)
}

// AckRequest (worker to gateway) asks for all Acks that wait. The answer covers every Chunk that was sent
// before it. It names the ticket whose bill waits for the answer, if any.
type AckRequest struct {
	Shard  ShardID
	Ticket DecisionID
	// Handle, unless 0, names a Dispatch whose present Ack.DeliveredBytes the answer must have.
	Handle uint64
}

// Code implements codec.Codable.
func (r *AckRequest) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	r.codeFields(c)
}

func (r *AckRequest) codeFields(c *codec.Coder) {
	codec.Uint(c, &r.Handle)
	codec.Uint(c, &r.Shard)
	codec.Uint(c, &r.Ticket)
}

// StorageFull (worker to gateway) lists the tenants whose unfetched results leave no room for another
// best-effort job. The worker repeats it for as long as there are any.
type StorageFull struct {
	Model   string
	Tenants []TenantID
}

// Code implements codec.Codable.
func (s *StorageFull) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.String(c, &s.Model)
	codec.SliceFunc(c, &s.Tenants, codec.Uint[TenantID])
}

// LinkOptions (gateway to worker) applies to the connection that carries it, until the next one.
type LinkOptions struct {
	// IsBulk says that the connection carries only best-effort calls. Both sides serve it after the others.
	IsBulk bool
	// StreamGap, unless 0, is the interval at which the worker pushes a stream's events after its first token.
	StreamGap time.Duration
}

// Code implements codec.Codable.
func (o *LinkOptions) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.Flags(c, &o.IsBulk)
	codec.Duration(c, &o.StreamGap)
}
