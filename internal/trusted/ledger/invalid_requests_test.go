package ledger_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// runInvalidRequest admits a request that the model server refuses.
func (s *tokenShard) runInvalidRequest(promptTokens uint32) {
	require.Equal(s.t, ledger.Reserved, s.decide(s.newAttempt(promptTokens)))
	require.NoError(s.t, s.Apply(&record.Outcome{Ticket: s.LastDecision,
		Outcome: protocol.Outcome{Cause: protocol.CodeWorkerError, BackendStatus: http.StatusBadRequest}}))
}

func TestInvalidRequestIsRefundedToATokenFloor(t *testing.T) {
	s := newFinalizedTokenShard(t, 0)
	s.runInvalidRequest(100_000)
	s.advance(time.Second)
	require.EqualValues(t, 200, s.getRemaining())
}

func TestRequestThatOnlyAWorkerFindsInvalidUsesNoFloor(t *testing.T) {
	const reason = "an invalid request has used the floor"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		s := newFinalizedTokenShard(t, 0)
		s.setPlans(catalog.Contract{Tenant: 1, Model: 1, FloorRPS: 1, ReservedRPS: 1, MaxRequestBytes: 100}, nil)
		s.runInvalidRequest(1)
		require.Equal(t, ledger.Reserved, s.decide(s.newAttempt(1)), reason)
	})
}
