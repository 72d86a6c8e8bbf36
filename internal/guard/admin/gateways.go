package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	retireGatewaysPath = "/v1/gateways/retire"
	// maxListedGateways is the count of gateways that a warning names.
	maxListedGateways = 10
)

// RetireRequest is the body of POST /v1/gateways/retire. It states that silent gateways no longer run.
type RetireRequest struct {
	// Either Names or All is set.
	Names []string `json:"names,omitempty"`
	All   bool     `json:"all,omitempty"`
	// StoppedAt is a time by which they had stopped. The default is now.
	StoppedAt time.Time `json:"stopped_at,omitzero"`
}

// RetireResult names the gateways that a RetireRequest has retired.
type RetireResult struct {
	Retired []string `json:"retired"`
}

// listSilentGateways returns the open registrations that are silent on every shard whose leader has answered.
// A leader that commits nothing cannot know that.
func listSilentGateways(current *catalog.Catalog, shardReports []replicaReport) (silent catalog.Gateways) {
	reportCount, silenceCounts := 0, map[protocol.Incarnation]int{}
	for _, report := range shardReports {
		if report.HasCounts && !report.isStalled() {
			reportCount++
			for _, incarnation := range report.SilentGateways {
				silenceCounts[incarnation]++
			}
		}
	}
	for _, gateway := range current.Gateways {
		if gateway.IsOpen() && reportCount > 0 && silenceCounts[gateway.Incarnation] == reportCount {
			silent = append(silent, gateway)
		}
	}
	return silent
}

func listGatewayNames(gateways catalog.Gateways) []string {
	names := make([]string, len(gateways))
	for index := range gateways {
		names[index] = gateways[index].Name
	}
	slices.SortFunc(names, compareNames)
	return slices.Compact(names)
}

// addSilentGateways adds those of silent with which no guard has had recent contact.
func addSilentGateways(gateways []NodeHealth, silent catalog.Gateways) []NodeHealth {
	contactedCount := len(gateways)
	for _, name := range listGatewayNames(silent) {
		_, isListed := slices.BinarySearchFunc(gateways[:contactedCount], name,
			func(gateway NodeHealth, target string) int { return compareNames(gateway.Name, target) })
		if !isListed {
			gateways = append(gateways, NodeHealth{name, NodeDown, "registered, but no guard has a recent ping"})
		}
	}
	return gateways
}

func listGatewayWarnings(silent catalog.Gateways) []string {
	names := listGatewayNames(silent)
	if len(names) == 0 {
		return nil
	}
	list := formatNameList(names, maxListedGateways)
	return []string{"counts and reports are incomplete while these gateways send no counts: " + list +
		`; reconnect each, or run "floorguard gateway retire NAME" if it no longer runs`}
}

func (s *server) retireGateways(ctx context.Context, r *request) (any, error) {
	var body RetireRequest
	if err := r.decodeBody(&body); err != nil {
		return nil, err
	} else if body.All == (len(body.Names) > 0) {
		return nil, &Error{http.StatusBadRequest, "expected either gateway names or --all"}
	}
	current := s.node.GetCatalog()
	reports := s.gatherReports(ctx, current, r.token, true)
	var shardReports []replicaReport
	for _, shard := range current.Shards {
		_, report := buildGroupStatus(current, shard.ID.Group(), reports[shard.ID.Group()])
		shardReports = append(shardReports, report)
	}
	if !slices.ContainsFunc(shardReports, func(report replicaReport) bool {
		return report.HasCounts && !report.isStalled()
	}) {
		return nil, newRetryError("no shard leader answers, so it is unknown which gateways are silent")
	}
	selected, err := selectGateways(current, listSilentGateways(current, shardReports), &body)
	if err != nil {
		return nil, err
	}
	var incarnations []protocol.Incarnation
	for _, gateway := range selected {
		incarnations = append(incarnations, gateway.Incarnation)
	}
	var stoppedAt protocol.Time
	if !body.StoppedAt.IsZero() {
		stoppedAt = max(protocol.Time(body.StoppedAt.UnixMicro()), 1)
	}
	if err := checkStoppedAt(stoppedAt, selected, shardReports); err != nil {
		return nil, err
	}
	_, _, err = s.executeCommand(ctx, r, control.RetireGateways(incarnations, stoppedAt))
	return RetireResult{listGatewayNames(selected)}, err
}

// checkStoppedAt refuses a time at which one of gateways still ran: it counts a window only after that has ended.
// The windows from its last counts until stoppedAt, in which it may have refused requests, thus stay incomplete.
func checkStoppedAt(stoppedAt protocol.Time, gateways catalog.Gateways, shardReports []replicaReport) error {
	for _, gateway := range gateways {
		var through protocol.Window
		for _, report := range shardReports {
			through = max(through, report.CountedThrough[gateway.Incarnation])
		}
		if stoppedAt != 0 && stoppedAt.Window() <= through {
			return fmt.Errorf("--stopped-at %s is too early: the log shows that gateway %q still ran at %s",
				stoppedAt.UTC().Format(time.RFC3339), gateway.Name, (through + 1).Start().UTC().Format(time.RFC3339))
		}
	}
	return nil
}

// selectGateways returns those of silent that body selects. A name whose registrations are all closed selects none,
// so that a repeated request succeeds.
func selectGateways(current *catalog.Catalog, silent catalog.Gateways, body *RetireRequest) (catalog.Gateways, error) {
	for _, name := range body.Names {
		hasName := func(gateway protocol.GatewayRegistration) bool { return gateway.Name == name }
		isOpen := func(gateway protocol.GatewayRegistration) bool { return hasName(gateway) && gateway.IsOpen() }
		switch {
		case !slices.ContainsFunc(current.Gateways, hasName):
			return nil, fmt.Errorf("gateway %q is not registered", name)
		case !slices.ContainsFunc(silent, hasName) && slices.ContainsFunc(current.Gateways, isOpen):
			return nil, fmt.Errorf("gateway %q has sent counts in the last seconds; stop it first", name)
		}
	}
	return slices.DeleteFunc(silent, func(gateway protocol.GatewayRegistration) bool {
		return !body.All && !slices.Contains(body.Names, gateway.Name)
	}), nil
}

// RetireGateways closes the registrations of silent gateways, so that later windows are complete without their counts.
func (c *Client) RetireGateways(ctx context.Context, body RetireRequest) (*RetireResult, error) {
	result := new(RetireResult)
	return result, c.sendWithRetries(ctx,
		apiCall{method: http.MethodPost, path: retireGatewaysPath, body: body, result: result})
}
