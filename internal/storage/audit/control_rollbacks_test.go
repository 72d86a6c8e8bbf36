package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
)

// The control log has plans version 2 from second 5, and ends at second 10. It resumes at second 20 in epoch 5, and
// then has version 3. The shard logs altered plans unless version is 0, and a decision of a tenant that it does not own.
func TestReplayExemptsOnlyWhatAControlRollbackCanHaveLost(t *testing.T) {
	const restoredEpoch = 5
	getTime := func(second time.Duration) protocol.Time { return audittest.Start.Start().Add(second * time.Second) }
	for name, test := range map[string]struct {
		second         time.Duration
		epoch          protocol.ClusterEpoch
		version        uint64
		tenant         protocol.TenantID
		isShardRestore bool
		violation      string
	}{
		"lost version":           {second: 15, version: 4, tenant: 2},
		"reused version":         {second: 15, version: 3, tenant: 2},
		"lost epoch":             {second: 15, epoch: 3, version: 2, tenant: 2},
		"lost tenant":            {second: 15, tenant: 3},
		"tenant before the loss": {second: 6, tenant: 3, violation: "is not of this shard"},
		"surviving version":      {second: 15, version: 2, tenant: 2, violation: "differ from plans version 2"},
		"before the loss":        {second: 8, version: 4, tenant: 2, violation: "has no plans version 4"},
		"after the loss":         {second: 25, epoch: restoredEpoch, version: 3, tenant: 2, violation: "differ from plans"},
		"in a later epoch":       {second: 25, epoch: 7, version: 4, tenant: 2, violation: "has no plans version 4"},
		"restore of a shard":     {second: 15, version: 4, tenant: 2, isShardRestore: true, violation: "has no plans version"},
		"surviving tenant":       {second: 15, tenant: 2, violation: "is not of this shard"},
	} {
		t.Run(name, func(t *testing.T) {
			history, data := audittest.NewHistory(2, 2, 1, 60), t.TempDir()
			shard := history.Shards[0]
			history.AppendChange(&catalog.Change{Time: getTime(5), PlansVersion: 2, Plans: history.Catalog.Plans})
			plans := history.GetPlans(0)
			if test.version != 0 {
				plans.Version = test.version
				plans.Plans[0].Contracts[0].ReservedRPS--
			}
			shard.Ledger.LastDecision = protocol.DecisionID(test.epoch.GetBase())
			shard.AppendEntry(getTime(test.second), plans, &record.Gateway{Incarnation: 1}, &record.Decision{
				ID: shard.Ledger.LastDecision + 1, Cause: protocol.CodeOverloaded,
				Attempt: protocol.Attempt{Handle: 1, Tenant: test.tenant, Model: 1, Arrival: getTime(test.second)},
			})
			restore := catalog.Restore{Epoch: restoredEpoch, LostAfter: getTime(10), ResumedAt: getTime(20)}
			if !test.isShardRestore {
				restore.Suspension.LastKeyID = history.Catalog.GetLastKeyID()
			}
			history.AppendChange(
				&catalog.Change{Time: getTime(20), PlansVersion: 3, Plans: history.Catalog.Plans, Restore: restore})
			history.Write(t, data, 8<<10)
			log, err := Open(t.Context(), Directories{data})
			require.NoError(t, err)

			replay, err := log.Replay(t.Context())
			require.NoError(t, err)
			if test.violation != "" {
				require.ErrorContains(t, replay.Err(), test.violation)
				require.Zero(t, replay.UnverifiedPlans+replay.UnverifiedDecisions)
				return
			}
			require.NoError(t, replay.Err())
			require.Equal(t, min(test.version, 1), replay.UnverifiedPlans)
			require.EqualValues(t, 1, replay.UnverifiedDecisions)
		})
	}
}
