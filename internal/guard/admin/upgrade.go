package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	upgradePath  = "/v1/upgrade"
	finalizePath = "/v1/upgrade/finalize"
	// softwarePath returns the software of a guard, and of the gateways and workers that are connected to it.
	softwarePath = "/v1/node/software"
	// softwareTimeout allows for the megabytes that a guard of 20,000 workers returns.
	softwareTimeout = 2 * time.Second
	// maxListedNodes limits the names in a sentence or a table row.
	maxListedNodes = 5
)

// UpgradeStatus is the response of GET /v1/upgrade and POST /v1/upgrade/finalize.
type UpgradeStatus struct {
	// ClusterVersion selects the formats that all nodes write. Any release that supports it may run.
	ClusterVersion int `json:"cluster_version"`
	// NewestVersion is the highest that any node supports, and CommonVersion the highest that all of Releases support.
	NewestVersion int `json:"newest_version"`
	CommonVersion int `json:"common_version"`
	// Releases has the guards that answered, and the gateways and workers that are connected to one of them.
	Releases []ReleaseNodes `json:"releases"`
	// Blockers say why the version cannot rise.
	Blockers []string `json:"blockers"`
}

// ReleaseNodes is the processes of one role that run one release.
type ReleaseNodes struct {
	Role    pki.Role `json:"role"`
	Release string   `json:"release"`
	// NewestVersion is the highest cluster version that the release supports.
	NewestVersion int      `json:"newest_version"`
	Names         []string `json:"names"`
}

// FormatNames returns the first names, and the count of the others.
func (r *ReleaseNodes) FormatNames() string { return formatNameList(r.Names, maxListedNodes) }

func formatNameList(names []string, maxCount int) string {
	list := strings.Join(names[:min(len(names), maxCount)], ", ")
	if len(names) > maxCount {
		list += fmt.Sprintf(" and %d more", len(names)-maxCount)
	}
	return list
}

// GetUpgradeStatus returns the cluster version and each node's release.
func (c *Client) GetUpgradeStatus(ctx context.Context) (*UpgradeStatus, error) {
	status := new(UpgradeStatus)
	return status, c.sendWithRetries(ctx, apiCall{method: http.MethodGet, path: upgradePath, result: status})
}

// FinalizeUpgrade raises the cluster version to the highest that all nodes support, and returns the status after that.
func (c *Client) FinalizeUpgrade(ctx context.Context) (*UpgradeStatus, error) {
	status := new(UpgradeStatus)
	return status, c.sendWithRetries(ctx, apiCall{method: http.MethodPost, path: finalizePath, result: status})
}

func (s *server) getSoftware(context.Context, *request) (any, error) {
	return s.node.ListSoftware(), nil
}

func (s *server) getUpgradeStatus(ctx context.Context, r *request) (any, error) {
	return s.gatherUpgradeStatus(ctx, r.token, s.node.GetCatalog()), nil
}

func (s *server) finalizeUpgrade(ctx context.Context, r *request) (any, error) {
	if err := r.decodeBody(new(struct{})); err != nil {
		return nil, err
	}
	surveyed := s.node.GetCatalog()
	status := s.gatherUpgradeStatus(ctx, r.token, surveyed)
	if len(status.Blockers) > 0 {
		return nil, fmt.Errorf("the cluster stays at version %d: %s",
			status.ClusterVersion, strings.Join(status.Blockers, "; "))
	}
	_, after, err := s.executeCommand(ctx, r, func(current *catalog.Catalog, change *catalog.Change) error {
		if !catalog.IsSameList(current.Members, surveyed.Members) {
			return newRetryError("the guards have changed during the check of their releases")
		}
		change.ClusterVersion = max(current.ClusterVersion, codec.ClusterVersion(status.CommonVersion))
		return nil
	})
	if err != nil {
		return nil, err
	}
	status.ClusterVersion = int(after.ClusterVersion)
	return status, nil
}

// gatherUpgradeStatus asks every member of current.
func (s *server) gatherUpgradeStatus(ctx context.Context, token string, current *catalog.Catalog) *UpgradeStatus {
	ctx, cancel := context.WithTimeout(ctx, softwareTimeout)
	defer cancel()
	members := listMembers(current)
	answers := make([][]transport.PeerSoftware, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			call := apiCall{method: http.MethodGet, path: softwarePath, result: &answers[index]}
			if member.ID == s.node.GetMemberID() {
				answers[index] = s.node.ListSoftware()
			} else if s.peers.send(ctx, "https://"+member.AdminAddress, token, call) != nil {
				answers[index] = nil
			}
		})
	}
	calls.Wait()
	var silentGuards []string
	for index, answer := range answers {
		if answer == nil {
			silentGuards = append(silentGuards, members[index].Name)
		}
	}
	return buildUpgradeStatus(current.ClusterVersion, slices.Concat(answers...), silentGuards)
}

// buildUpgradeStatus takes at least one node, and any number of repetitions of each.
func buildUpgradeStatus(
	version codec.ClusterVersion,
	nodes []transport.PeerSoftware,
	silentGuards []string,
) *UpgradeStatus {
	status := &UpgradeStatus{ClusterVersion: int(version), Releases: groupByRelease(nodes), Blockers: []string{}}
	status.CommonVersion = status.Releases[0].NewestVersion
	for _, release := range status.Releases {
		status.NewestVersion = max(status.NewestVersion, release.NewestVersion)
		status.CommonVersion = min(status.CommonVersion, release.NewestVersion)
	}
	if len(silentGuards) > 0 {
		status.Blockers = append(status.Blockers, "the releases of these guards, and of their gateways and workers, "+
			"are unknown until they answer or are removed: "+formatNameList(silentGuards, maxListedNodes))
	}
	for _, release := range status.Releases {
		if release.NewestVersion < status.NewestVersion {
			status.Blockers = append(status.Blockers, fmt.Sprintf("release %s lacks version %d, and runs on these %ss: %s",
				release.Release, status.NewestVersion, release.Role, release.FormatNames()))
		}
	}
	return status
}

func groupByRelease(nodes []transport.PeerSoftware) []ReleaseNodes {
	type processKey struct {
		role        pki.Role
		incarnation protocol.Incarnation
	}
	type releaseKey struct {
		role    pki.Role
		release string
		version codec.ClusterVersion
	}
	isListed, groups := map[processKey]bool{}, map[releaseKey]ReleaseNodes{}
	for _, node := range nodes {
		if process := (processKey{node.Role, node.Incarnation}); !isListed[process] {
			isListed[process] = true
			key := releaseKey{node.Role, node.Release, node.NewestClusterVersion}
			groups[key] = ReleaseNodes{key.role, key.release, int(key.version), append(groups[key].Names, node.NodeName)}
		}
	}
	for _, group := range groups {
		slices.SortFunc(group.Names, compareNames)
	}
	return slices.SortedFunc(maps.Values(groups), func(a, b ReleaseNodes) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), a.NewestVersion-b.NewestVersion, cmp.Compare(a.Release, b.Release))
	})
}
