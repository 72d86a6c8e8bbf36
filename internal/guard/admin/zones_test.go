package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication"
)

// newZonedCatalog has a guard or a worker of 50 requests/s for each character, which is its zone, or "-" for none.
func newZonedCatalog(guardZones, workerZones string, floorRPS uint32, survival catalog.Survival) *catalog.Catalog {
	change := catalog.Change{
		Survival: survival, Shards: []catalog.Shard{{}}, PlansVersion: 1,
		Tenants: []catalog.Tenant{{ID: 1, Name: "acme"}}, Models: []catalog.Model{{ID: 1, Name: "sim"}},
		Plans: catalog.Plans{{Contracts: []catalog.Contract{{Tenant: 1, Model: 1, FloorRPS: floorRPS}}}},
	}
	for index, zone := range strings.Split(guardZones, "") {
		member := catalog.Member{ID: uint64(index + 1), Name: "guard-" + string(rune('1'+index)), ControlVoter: true}
		member.Zone = strings.Trim(zone, "-")
		change.Members, change.Shards[0].Replicas = append(
			change.Members,
			member,
		), append(
			change.Shards[0].Replicas,
			member.ID,
		)
	}
	for index, zone := range strings.Split(workerZones, "") {
		change.Workers = append(change.Workers, catalog.Worker{ID: protocol.WorkerID(index + 1), ModelID: 1,
			Registration: protocol.Registration{Slots: 1, CapacityRPS: 50, Zone: strings.Trim(zone, "-")}})
	}
	return new(catalog.Catalog).Apply(&change)
}

func TestZoneVerdicts(t *testing.T) {
	for _, test := range []struct {
		guards, workers string
		floorRPS        uint32
		expected        Verdict
		isProblem       bool // without the setting
	}{
		{"abc", "abc", 100, VerdictYes, false},
		{"abc", "abc", 101, VerdictNo, true},
		{"abc", "abc-", 100, VerdictYes, false},
		{"abc", "abc-", 150, VerdictUnknown, false},
		{"abc", "abc-", 151, VerdictNo, true},
		{"abc", "---", 1, VerdictUnknown, false},
		{"abc", "aaa", 1, VerdictNo, false},
		{"aab", "abc", 1, VerdictNo, true},
		{"aab", "---", 1, VerdictNo, false},
		{"ab-", "abc", 1, VerdictUnknown, false},
		{"---", "abc", 1, VerdictUnknown, false},
		{"---", "---", 1, VerdictUnknown, false},
		{"abc", "abcdefghijklmnopqrstuvwxyzABCDEFG", 1, VerdictUnknown, false},
	} {
		unset := newZonedCatalog(test.guards, test.workers, test.floorRPS, catalog.SurvivalUnset)
		for survival, isProblem := range map[catalog.Survival]bool{
			catalog.SurvivalUnset: test.isProblem, catalog.SurvivalNone: false, catalog.SurvivalZone: test.expected != VerdictYes,
		} {
			current := newZonedCatalog(test.guards, test.workers, test.floorRPS, survival)
			report := buildZoneReport(current, nil, false)
			problems, warnings := listZoneMessages(report)
			assert.Equal(t, test.expected, report.SurvivesZoneLoss, test)
			assert.Equal(t, isProblem, len(problems) > 0, "%v, survive %s", test, survival)
			assert.Equal(t, !isProblem && test.expected == VerdictNo, len(warnings) > 0, "%v, survive %s", test, survival)
			assert.Equal(t, isProblem && survival == catalog.SurvivalZone, checkApplySurvival(unset, current) != nil, test)
		}
	}
}

func TestReplicaThatIsDownDoesNotCountTowardSurvival(t *testing.T) {
	status := buildTestStatus(newZonedCatalog("abc", "abc", 100, catalog.SurvivalUnset), func(report *replicaReport) {
		report.Replicas[2].State = replication.StateDown
	})
	assert.Contains(t, status.ClusterProblems, `the loss of zone "a" would leave shard-0 1 of its 3 voters`)
	assert.Equal(t, VerdictYes, status.Zones[2].GroupsSurvive)
}

func TestReplacementOfAGuardMustKeepItsZone(t *testing.T) {
	current := newZonedCatalog("abca", "abc", 100, catalog.SurvivalZone)
	assert.NoError(t, checkRemovalSurvival(current, listGroupNumbers(current), 1))
	assert.ErrorContains(
		t,
		checkRemovalSurvival(current, listGroupNumbers(current), 2),
		`zone "a" would leave control 1 of`,
	)
}
