// Package provision creates a new cluster's files: its certificate authority, its first guards'
// credentials and data directories, and its first admin token. It is the only way to bootstrap.
package provision

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/guard"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// The layout of a cluster directory is authority/, NAME/credentials/ and NAME/data/.
const (
	AuthorityDirectoryName   = "authority"
	CredentialsDirectoryName = "credentials"
	DataDirectoryName        = "data"
)

// Spec describes a new cluster.
type Spec struct {
	// Guards are the first members. Their Groups are ignored.
	Guards []admin.Member
	Shards int
	// Replicas is the number of voters in each group. Zero selects 5 for exactly 5 guards, and
	// otherwise 3, or all guards if there are fewer.
	Replicas int
}

func (s Spec) buildGenesis() (guard.Genesis, error) {
	var genesis guard.Genesis
	replicaCount := min(len(s.Guards), 3)
	if len(s.Guards) == 5 {
		replicaCount = 5
	}
	replicaCount = cmp.Or(s.Replicas, replicaCount)
	switch {
	case len(s.Guards) == 0:
		return genesis, errors.New("a cluster needs at least one guard")
	case s.Shards < 1 || s.Shards > control.MaxShards:
		return genesis, fmt.Errorf("--shards must be from 1 to %d, got %d", control.MaxShards, s.Shards)
	case replicaCount < 1 || replicaCount > len(s.Guards):
		return genesis, fmt.Errorf(
			"--replicas must be from 1 to the number of guards, %d, got %d",
			len(s.Guards),
			replicaCount,
		)
	}
	for index, member := range s.Guards {
		if err := member.Validate(); err != nil {
			return genesis, err
		}
		if slices.Contains([]string{AuthorityDirectoryName, clusterfile.FileName, clusterfile.OperatorName}, member.Name) {
			return genesis, fmt.Errorf("the guard name %q is reserved", member.Name)
		}
		for _, other := range genesis.Members {
			if err := member.CheckConflict(other); err != nil {
				return genesis, err
			}
		}
		genesis.Members = append(genesis.Members, catalog.Member{ID: protocol.MemberID(index + 1), Name: member.Name,
			Address: member.Address, AdminAddress: member.AdminAddress, Zone: member.Zone})
	}
	for id := range s.Shards {
		genesis.Shards = append(
			genesis.Shards,
			catalog.Shard{
				ID:       protocol.ShardID(id),
				Replicas: admin.ChooseReplicas(genesis.Members, genesis.Shards, replicaCount),
			},
		)
	}
	for _, id := range admin.ChooseControlVoters(genesis.Members, genesis.Shards, replicaCount) {
		genesis.Members[id-1].ControlVoter = true
	}
	return genesis, nil
}

// Create writes a new cluster's files under directory, and returns the authority and the content for
// cluster.json. The caller ensures that the directory holds no cluster.
func Create(directory string, spec Spec) (*pki.Authority, *clusterfile.File, error) {
	genesis, err := spec.buildGenesis()
	if err != nil {
		return nil, nil, err
	}
	file := &clusterfile.File{ClusterID: strings.ToLower(rand.Text()), AdminToken: admin.GenerateSecret(admin.AdminTokens),
		CAFile: filepath.Join(AuthorityDirectoryName, pki.AuthorityFileName)}
	genesis.ClusterID = file.ClusterID
	genesis.AdminTokens = []catalog.Key{
		{
			ID:      1,
			Label:   "initial",
			Hash:    catalog.HashSecret([]byte(file.AdminToken)),
			Created: protocol.Time(time.Now().UnixMicro()),
		},
	}
	authority, err := pki.NewAuthority(file.ClusterID)
	if err != nil {
		return nil, nil, err
	}
	var group errgroup.Group
	group.Go(func() error { return authority.Save(filepath.Join(directory, AuthorityDirectoryName)) })
	group.Go(func() error {
		return authority.Issue(
			filepath.Join(directory, clusterfile.OperatorName, CredentialsDirectoryName),
			pki.Identity{Role: pki.RoleOperator, Name: clusterfile.OperatorName},
			pki.DefaultValidity,
		)
	})
	for _, member := range genesis.Members {
		file.Nodes = append(
			file.Nodes,
			clusterfile.Node{
				Name:     member.Name,
				Role:     pki.RoleGuard,
				Address:  member.Address,
				AdminURL: "https://" + member.AdminAddress,
			},
		)
		group.Go(func() error {
			return errors.Join(
				authority.Issue(
					filepath.Join(directory, member.Name, CredentialsDirectoryName),
					pki.Identity{Role: pki.RoleGuard, Name: member.Name},
					pki.DefaultValidity,
					listHosts(member.Address, member.AdminAddress)...),
				guard.Bootstrap(filepath.Join(directory, member.Name, DataDirectoryName), member.ID, genesis),
			)
		})
	}
	return authority, file, group.Wait()
}

func listHosts(addresses ...string) (hosts []string) {
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address) // Member.Validate has parsed it.
		hosts = append(hosts, host)
	}
	return slices.Compact(hosts)
}
