package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/guard"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// compareNames orders node-2 before node-10.
func compareNames(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }

// listGateways merges the guards' views. A gateway is live if any guard has a recent ping on an open connection.
func listGateways(controlReports []replicaReport) []NodeHealth {
	contacts, isLive := map[string]guard.GatewayContact{}, map[string]bool{}
	for _, report := range controlReports {
		for _, contact := range report.Gateways {
			isLive[contact.Name] = isLive[contact.Name] || contact.IsLive()
			if other, found := contacts[contact.Name]; found {
				contact.IsConnected = contact.IsConnected || other.IsConnected
				contact.Silence = min(contact.Silence, other.Silence)
			}
			contacts[contact.Name] = contact
		}
	}
	gateways := []NodeHealth{}
	for _, name := range slices.SortedFunc(maps.Keys(contacts), compareNames) {
		switch silence := contacts[name].Silence.Round(time.Second); {
		case isLive[name]:
			gateways = append(gateways, NodeHealth{Name: name, State: NodeLive})
		case contacts[name].IsConnected:
			gateways = append(gateways, NodeHealth{name, NodeDown, fmt.Sprintf("connected, but no ping for %s", silence)})
		default:
			gateways = append(gateways, NodeHealth{name, NodeDown, fmt.Sprintf("disconnected; last ping %s ago", silence)})
		}
	}
	return gateways
}

// listLearners merges the shard leaders' views, and keeps the worst state of each learner.
func listLearners(shardReports []replicaReport) []NodeHealth {
	byAddress := map[string]NodeHealth{}
	for _, report := range shardReports {
		for _, link := range report.Learners {
			switch previous, group := byAddress[link.Address].State, protocol.GetGroupName(report.Group); {
			case previous == NodeDown:
			case !link.IsConnected:
				byAddress[link.Address] = NodeHealth{link.Address, NodeDown, "unreachable from " + group}
			case link.IsAvoided:
				byAddress[link.Address] = NodeHealth{link.Address, NodeAvoided, "late or malformed answers to " + group}
			case previous == "":
				byAddress[link.Address] = NodeHealth{Name: link.Address, State: NodeLive}
			}
		}
	}
	learners := slices.AppendSeq([]NodeHealth{}, maps.Values(byAddress))
	slices.SortFunc(learners, func(a, b NodeHealth) int { return compareNames(a.Name, b.Name) })
	return learners
}

func listLearnerWarnings(learners []NodeHealth) (warnings []string) {
	for _, learner := range learners {
		if learner.State != NodeLive {
			warnings = append(warnings, fmt.Sprintf("learner %s is %s: %s", learner.Name, learner.State, learner.Reason))
		}
	}
	return warnings
}
