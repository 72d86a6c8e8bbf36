package guard

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication"
)

const (
	identityFileName = "identity.json"
	identityVersion  = 1
	fetchTimeout     = time.Second
)

// identity is the file that says which member a data directory belongs to, and
// where its peers are, so that a process can reach them before its catalog is current.
type identity struct {
	FormatVersion  int               `json:"format_version"`
	Self           protocol.MemberID `json:"member_id"`
	CatalogVersion uint64            `json:"catalog_version"`
	Members        []catalog.Member  `json:"members"`
}

func (i *identity) save(dataDirectory string) error {
	data, err := json.MarshalIndent(i, "", "  ")
	if err == nil {
		err = os.MkdirAll(dataDirectory, 0o700)
	}
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(dataDirectory, identityFileName), data, 0o600)
}

// Genesis is the first state of a cluster.
type Genesis struct {
	Members     []catalog.Member // with IDs from 1
	Shards      []catalog.Shard  // with IDs from 0
	AdminTokens []catalog.Key    // with IDs from 1
	Settings    catalog.Settings // the zero value means catalog.DefaultSettings
}

// Bootstrap creates the data directory of one of the first members. Every member
// must be given the same genesis.
func Bootstrap(dataDirectory string, self protocol.MemberID, genesis Genesis) error {
	if genesis.Settings == (catalog.Settings{}) {
		genesis.Settings = catalog.DefaultSettings
	}
	config := replication.BootstrapConfig{
		Group: protocol.ControlGroup,
		Self:  self,
		FirstEntry: codec.Append(nil, &catalog.Change{
			Version: 1,
			Settings: []catalog.Settings{
				genesis.Settings,
			},
			Members: genesis.Members,
			Shards:  genesis.Shards,
			Keys:    genesis.AdminTokens,
		}),
	}
	for _, member := range genesis.Members {
		if member.ControlVoter {
			config.Voters = append(config.Voters, member.ID)
		} else {
			config.NonVoters = append(config.NonVoters, member.ID)
		}
	}
	if err := os.MkdirAll(dataDirectory, 0o700); err != nil {
		return err
	}
	if err := replication.Bootstrap(
		filepath.Join(dataDirectory, protocol.GetGroupName(protocol.ControlGroup)),
		config,
	); err != nil {
		return err
	}
	for _, shard := range genesis.Shards {
		if slices.Contains(shard.Replicas, self) {
			if err := bootstrapShard(dataDirectory, self, shard); err != nil {
				return err
			}
		}
	}
	return (&identity{FormatVersion: identityVersion, Self: self, CatalogVersion: 1, Members: genesis.Members}).save(
		dataDirectory,
	)
}

func bootstrapShard(dataDirectory string, self protocol.MemberID, shard catalog.Shard) error {
	return replication.Bootstrap(filepath.Join(dataDirectory, protocol.GetGroupName(shard.ID.Group())),
		replication.BootstrapConfig{Group: shard.ID.Group(), Self: self, Voters: shard.Replicas})
}

// loadIdentity reads the identity file. If it is missing or damaged, as on a new
// or wiped disk, the process waits for a peer whose catalog has its name.
func loadIdentity(ctx context.Context, config *Config) (*identity, error) {
	path := filepath.Join(config.DataDirectory, identityFileName)
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	stored := new(identity)
	if json.Unmarshal(data, stored) == nil && stored.Self != 0 && stored.Self <= uint64(len(stored.Members)) {
		if stored.FormatVersion != identityVersion {
			return nil, fmt.Errorf("%s has format version %d, expected %d", path, stored.FormatVersion, identityVersion)
		}
		if name := stored.Members[stored.Self-1].Name; name != config.Name {
			return nil, fmt.Errorf("%s belongs to guard %q, not %q", config.DataDirectory, name, config.Name)
		}
		return stored, nil
	}
	if len(config.Peers) == 0 {
		return nil, fmt.Errorf(
			"%s is missing or damaged: give --peers to join a running cluster, or create one with 'floorguard init'",
			path,
		)
	}
	config.Logger.Warn("the data directory has no identity; asking peers for the member list", "peers", config.Peers)
	endpoint := &transport.Endpoint{Credentials: config.Credentials, Logger: config.Logger}
	for {
		current := fetchCatalog(ctx, endpoint, config.Peers)
		if member := current.FindMember(config.Name); member != nil {
			joined := &identity{
				FormatVersion:  identityVersion,
				Self:           member.ID,
				CatalogVersion: current.Version,
				Members:        current.Members,
			}
			return joined, joined.save(config.DataDirectory)
		}
		if !wait.Sleep(ctx, 200*time.Millisecond) {
			return nil, ctx.Err()
		}
	}
}

// fetchCatalog returns the newest catalog that the guards at addresses have, or an empty one.
func fetchCatalog(ctx context.Context, endpoint *transport.Endpoint, addresses []string) *catalog.Catalog {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	results := make(chan *catalog.Catalog)
	for _, address := range addresses {
		go func() { results <- fetchCatalogFrom(ctx, endpoint, address) }()
	}
	newest := new(catalog.Catalog)
	for range addresses {
		if result := <-results; result != nil && result.Version > newest.Version {
			newest = result
		}
	}
	return newest
}

func fetchCatalogFrom(ctx context.Context, endpoint *transport.Endpoint, address string) *catalog.Catalog {
	conn, err := endpoint.Dial(ctx, address, pki.RoleGuard)
	if err != nil {
		return nil
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	conn.Send(protocol.FrameSubscribe, transport.Raw(nil))
	for {
		frame, payload, err := conn.Read()
		if err != nil {
			return nil
		}
		if frame == protocol.FrameCatalogSnapshot {
			result, _ := new(catalog.Catalog).ApplyEncoded(payload) // nil if malformed
			return result
		}
	}
}
