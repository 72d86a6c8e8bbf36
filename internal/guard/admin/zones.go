package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication"
)

// Verdict says whether something survives the loss of a zone.
type Verdict string

// The verdicts. A node without a zone may be in any, so a verdict that depends on one is unknown.
const (
	VerdictYes     Verdict = "yes"
	VerdictUnknown Verdict = "unknown"
	VerdictNo      Verdict = "no"
)

// SelectWorse returns the less favorable of v and other.
func (v Verdict) SelectWorse(other Verdict) Verdict {
	if v == VerdictNo || other == VerdictYes {
		return v
	}
	return other
}

// ZoneReport says whether the highest floors to come and every replica group survive the loss of any one zone.
type ZoneReport struct {
	// Survive is the setting: zone, none or unset.
	Survive          string  `json:"survive"`
	SurvivesZoneLoss Verdict `json:"survives_zone_loss"`
	// ZoneReason explains a verdict that is not yes.
	ZoneReason string       `json:"zone_reason,omitempty"`
	Zones      []ZoneStatus `json:"zones"`
}

// ZoneStatus describes the cluster after the loss of one zone.
type ZoneStatus struct {
	Name          string  `json:"name"`
	Guards        int     `json:"guards"`
	LiveWorkers   int     `json:"live_workers"`
	FloorsSurvive Verdict `json:"floors_survive"`
	GroupsSurvive Verdict `json:"groups_survive"`
	// Reasons explains the verdicts that are not yes.
	Reasons []string `json:"reasons"`
	// Models and Contracts assume that no worker without a zone is lost. Only a plan has Contracts.
	Models    []ModelStatus       `json:"models"`
	Contracts []ContractShortfall `json:"contracts,omitempty"`
}

// GetVerdict combines the verdicts of the floors and the groups.
func (z *ZoneStatus) GetVerdict() Verdict { return z.FloorsSurvive.SelectWorse(z.GroupsSurvive) }

// ContractShortfall is a contract whose reservation would be below its floor.
type ContractShortfall struct {
	Tenant string `json:"tenant"`
	Model  string `json:"model"`
	// Floor and Reserved count Unit, requests or tokens, in each second.
	Unit     string `json:"unit"`
	Floor    uint32 `json:"floor"`
	Reserved uint32 `json:"reserved"`
}

// groupVoters has one group's voters, and the names of those that cannot vote now.
type groupVoters struct {
	group       uint32
	voters      []catalog.Member
	unavailable map[string]bool
}

// listGroupVoters returns every group. With nil reports, all voters count as available.
func listGroupVoters(current *catalog.Catalog, reports map[uint32][]replicaReport) (groups []groupVoters) {
	for _, number := range listGroupNumbers(current) {
		group := groupVoters{group: number, unavailable: map[string]bool{}}
		group.voters = slices.DeleteFunc(listMembers(current),
			func(member catalog.Member) bool { return !isVoter(current, member, number) })
		if reports != nil {
			status, _ := buildGroupStatus(current, number, reports[number])
			for _, replica := range status.Replicas {
				group.unavailable[replica.Name] = replica.State != string(replication.StateVoter)
			}
		}
		groups = append(groups, group)
	}
	return groups
}

// checkZoneLoss also returns the reason for a verdict that is not yes.
func (g groupVoters) checkZoneLoss(zone string) (Verdict, string) {
	var certainCount, unzonedCount int
	for _, voter := range g.voters {
		switch {
		case g.unavailable[voter.Name]:
		case voter.Zone == "":
			unzonedCount++
		case voter.Zone != zone:
			certainCount++
		}
	}
	verdict := VerdictUnknown
	if 2*certainCount > len(g.voters) {
		return VerdictYes, ""
	} else if 2*(certainCount+unzonedCount) <= len(g.voters) {
		verdict, certainCount = VerdictNo, certainCount+unzonedCount
	}
	return verdict, fmt.Sprintf(
		"%s would leave %s %d of its %d voters",
		control.DescribeZoneLoss(
			zone,
			verdict == VerdictUnknown,
		),
		protocol.GetGroupName(g.group),
		certainCount,
		len(g.voters),
	)
}

func buildZoneReport(current *catalog.Catalog, reports map[uint32][]replicaReport, listsContracts bool) ZoneReport {
	report := ZoneReport{Survive: current.Survival.String(), SurvivesZoneLoss: VerdictYes, Zones: []ZoneStatus{}}
	zones, err := control.ListCheckedZones(current)
	if err != nil {
		report.SurvivesZoneLoss, report.ZoneReason = VerdictUnknown, err.Error()
		return report
	} else if zones[0] == "" {
		report.SurvivesZoneLoss, report.ZoneReason = VerdictUnknown, "no guard or worker has a zone"
		return report
	}
	groups := listGroupVoters(current, reports)
	for _, name := range zones {
		zone := buildZoneStatus(current, name, groups, listsContracts)
		if verdict := report.SurvivesZoneLoss.SelectWorse(zone.GetVerdict()); verdict != report.SurvivesZoneLoss {
			report.SurvivesZoneLoss, report.ZoneReason = verdict, strings.Join(zone.Reasons, "; ")
		}
		report.Zones = append(report.Zones, zone)
	}
	return report
}

func buildZoneStatus(current *catalog.Catalog, name string, groups []groupVoters, listsContracts bool) ZoneStatus {
	zone := ZoneStatus{Name: name, FloorsSurvive: VerdictYes, GroupsSurvive: VerdictYes,
		Reasons: []string{}, Models: []ModelStatus{}}
	for _, member := range listMembers(current) {
		if member.Zone == name {
			zone.Guards++
		}
	}
	plan := control.BuildPeakPlan(current, catalog.NoWindow)
	best := control.Project(current, plan, func(worker *catalog.Worker) bool {
		if worker.Zone == name {
			zone.LiveWorkers++
		}
		return worker.Zone == name
	})
	worst := control.ProjectZoneLoss(current, plan, name)
	for index := range best.Models {
		model, verdict := &best.Models[index], VerdictNo
		zone.Models = append(zone.Models, convertModel(model))
		if model.GetShortfallRPS() == 0 {
			model, verdict = &worst.Models[index], VerdictUnknown
		}
		if model.GetShortfallRPS() > 0 {
			zone.FloorsSurvive = zone.FloorsSurvive.SelectWorse(verdict)
			zone.Reasons = append(zone.Reasons,
				control.DescribeZoneLoss(name, verdict == VerdictUnknown)+" would leave "+control.DescribeCapacity(model))
		}
	}
	for _, group := range groups {
		if verdict, reason := group.checkZoneLoss(name); verdict != VerdictYes {
			zone.GroupsSurvive, zone.Reasons = zone.GroupsSurvive.SelectWorse(verdict), append(zone.Reasons, reason)
		}
	}
	for _, contract := range best.Contracts {
		if listsContracts && contract.GetReservedRate() < contract.GetFloorRate() {
			unit := "requests"
			if contract.IsTokenFloor() {
				unit = "tokens"
			}
			zone.Contracts = append(zone.Contracts, ContractShortfall{current.GetTenant(contract.Tenant).Name,
				current.GetModel(contract.Model).Name, unit, contract.GetFloorRate(), contract.GetReservedRate()})
		}
	}
	return zone
}

// listZoneMessages returns the report as problems or as warnings. A cluster whose workers are not spread over zones
// does not claim to survive one, unless the setting does.
func listZoneMessages(report ZoneReport) (problems, warnings []string) {
	var messages []string
	workerZoneCount := 0
	for _, zone := range report.Zones {
		if zone.GetVerdict() == VerdictNo {
			messages = append(messages, zone.Reasons...)
		}
		workerZoneCount += min(zone.LiveWorkers, 1)
	}
	isRequired := report.Survive == catalog.SurvivalZone.String()
	if report.SurvivesZoneLoss == VerdictUnknown && isRequired {
		messages = append(messages, "survive is zone, but survival is unknown: "+report.ZoneReason)
	}
	if isRequired || report.Survive != catalog.SurvivalNone.String() && workerZoneCount > 1 {
		return messages, nil
	}
	return nil, messages
}

// checkGroupSurvival enforces catalog.SurvivalZone on the placement of one group's voters.
func checkGroupSurvival(current *catalog.Catalog, group groupVoters) error {
	if current.Survival != catalog.SurvivalZone {
		return nil
	}
	for _, voter := range group.voters {
		if verdict, reason := group.checkZoneLoss(voter.Zone); verdict != VerdictYes {
			return fmt.Errorf("survive is zone, but %s", reason)
		}
	}
	return nil
}

// checkRemovalSurvival enforces catalog.SurvivalZone on the removal of a voter. An even count that results is a step
// of a replacement.
func checkRemovalSurvival(current *catalog.Catalog, groups []uint32, id protocol.MemberID) error {
	for _, group := range listGroupVoters(current, nil) {
		voterCount := len(group.voters)
		group.voters = slices.DeleteFunc(group.voters, func(voter catalog.Member) bool { return voter.ID == id })
		if slices.Contains(groups, group.group) && len(group.voters) < voterCount && len(group.voters)%2 == 1 {
			if err := checkGroupSurvival(current, group); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkApplySurvival enforces catalog.SurvivalZone on the result of an apply. Groups are checked as it is enabled.
func checkApplySurvival(before, after *catalog.Catalog) (err error) {
	if err := control.CheckFloorSurvival(before, after); err != nil {
		return fmt.Errorf("survive is zone, but %w", err)
	}
	if before.Survival != catalog.SurvivalZone {
		for _, group := range listGroupVoters(after, nil) {
			err = cmp.Or(err, checkGroupSurvival(after, group))
		}
	}
	return err
}

// enforceSurvival returns command followed by checkApplySurvival.
func enforceSurvival(command control.Command) control.Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		if err := command(current, change); err != nil {
			return err
		}
		return checkApplySurvival(current, current.Apply(change))
	}
}
