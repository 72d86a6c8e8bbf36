// Package learnerv1 is the Go binding of learner.proto, the published protocol
// between a shard leader and a learner.
package learnerv1

//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate ../.. --output ../..

// Size limits of the protocol.
const (
	// MaxBatchRows limits the rows of AdviseRequest.Features.
	MaxBatchRows = 4096
	// MaxRequestBytes limits an encoded AdviseRequest.
	MaxRequestBytes = 16 << 20
	// MaxResponseBytes limits an encoded AdviseResponse.
	MaxResponseBytes = 1 << 20
	// MaxPackedFields limits the length-delimited fields of an AdviseResponse. Encoders write one for each column.
	MaxPackedFields = 64
)
