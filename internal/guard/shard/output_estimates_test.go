package shard_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestOpenRequestsWithoutATokenLimitCountTowardTokensPerMinute(t *testing.T) {
	f := newFixture(t, 1000)
	f.changeCatalog(catalog.Change{Tenants: []catalog.Tenant{
		{ID: 1, Name: "tenant", Weight: 1, Limits: catalog.Limits{TokensPerMinute: 2000}},
	}})
	offerRequest := func(maxInputTokens uint32) protocol.Update {
		attempt := f.newAttempt(strconv.FormatUint(f.lastHandle, 10))
		attempt.IsMetered, attempt.Size.IsFlex, attempt.MaxInputTokens = true, true, maxInputTokens
		return f.send(1, protocol.ShardRequest{Attempts: []protocol.Attempt{attempt}})[0]
	}
	embedding, first, second := offerRequest(1), offerRequest(0), offerRequest(0)
	require.Equal(t, protocol.StateAssigned, second.State)
	require.Equal(t, protocol.CodeRateLimited, offerRequest(0).Outcome.Cause)
	f.report(1, embedding, protocol.ReportFinished)
	f.elect()
	require.Equal(t, protocol.CodeRateLimited, offerRequest(0).Outcome.Cause)
	f.report(1, first, protocol.ReportFinished)
	require.Equal(t, protocol.StateAssigned, offerRequest(0).State)
}
