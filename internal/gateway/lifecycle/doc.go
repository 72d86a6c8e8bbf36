// Package lifecycle is the gateway's deterministic state machine: sessions with
// shard leaders, route choice among guards, the catalog subscription, calls to
// workers, and each request from its attempt to its committed outcome.
//
// It has no goroutines, clocks, sockets or randomness. The caller serializes all
// calls, passes a positive, non-decreasing monotonic time to each, and calls
// Advance after each group of inputs and at the time that Advance last returned.
//
// # Parts
//
// A Machine passes each input to the parts that it concerns. A part is the files whose names begin with the same word,
// and only they use the fields of its types; TestPartsKeepTheirFieldsPrivate enforces that. A part's state for one
// shard, request or link is a field of shardState, Request or Link. All parts share environment.go, request.go and
// shard.go.
//
//	guard         connections to guards, the catalog subscription, and each session's route
//	session       the ordered exchange of batches with a shard's leader
//	admission     which requests the gateway sheds, by headroom, hints, limits and gates
//	attempts      a shard's undecided requests, and the credit that they wait for
//	tickets       the phases of a request, from Submit to Output.Finish
//	hold          what a leader must know of a request, and its restatement in a new session
//	redirect      the passage of a request through the owners of a moved tenant
//	link          connections to workers, and their failure detection
//	call          the dispatch of an assignment, and its body
//	delivery      the transfer of output to a client
//	fetch         the search for a closed ticket's output, on its worker and in result stores
//	settlement    what the leader and the worker learn about a result's delivery
//	counts        the refusals and late responses that no ticket records
package lifecycle
