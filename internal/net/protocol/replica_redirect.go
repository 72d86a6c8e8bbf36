package protocol

import "github.com/floorguard/floorguard/internal/net/codec"

// RedirectQuery stands for an Attempt or a Query of a tenant that has left the shard.
type RedirectQuery struct {
	Handle         uint64
	Key            RequestKey
	EmbeddedWindow Window
	// Model and Arrival are those of an Attempt, and 0 for a Query.
	Model    ModelID
	Arrival  Time
	Redirect Redirect
}

// Code implements codec.Codable.
func (q *RedirectQuery) Code(c *codec.Coder) {
	codec.Uint(c, &q.Handle)
	codec.Array(c, q.Key[:])
	codec.Int(c, &q.EmbeddedWindow)
	codec.Uint(c, &q.Model)
	codec.Int(c, &q.Arrival)
	q.Redirect.Code(c)
}

// RedirectRequest (gateway to each replica of a shard whose leader does not answer) asks for redirects.
// It belongs to no session, and may get no reply.
type RedirectRequest struct {
	Shard   ShardID
	Gateway Incarnation
	Queries []RedirectQuery
}

// Code implements codec.Codable.
func (r *RedirectRequest) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.Uint(c, &r.Shard)
	codec.Fixed64(c, &r.Gateway)
	codec.Slice(c, &r.Queries)
}

// RedirectAnswer has the redirect that a leader with the replica's committed state would give to Query.
type RedirectAnswer struct {
	Query     RedirectQuery
	NextShard ShardID
	Redirect  Redirect
}

// Code implements codec.Codable.
func (a *RedirectAnswer) Code(c *codec.Coder) {
	a.Query.Code(c)
	codec.Uint(c, &a.NextShard)
	a.Redirect.Code(c)
}

// RedirectReply answers those queries of a RedirectRequest whose request IDs are unknown to the shard.
type RedirectReply struct {
	Shard   ShardID
	Answers []RedirectAnswer
}

// Code implements codec.Codable.
func (r *RedirectReply) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.Uint(c, &r.Shard)
	codec.Slice(c, &r.Answers)
}
