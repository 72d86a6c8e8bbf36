package guard

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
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
	"github.com/floorguard/floorguard/internal/storage/wal"
)

const (
	identityFileName = "identity.json"
	// Version 2 adds the cluster ID and the genesis hash, and 3 the amendment.
	identityVersion = 3
	// requestIDSuffix follows a shard's name in the directory of its request ID archive.
	requestIDSuffix = "-ids"
	fetchTimeout    = time.Second
	// catalogTransferTimeout replaces fetchTimeout once a peer has answered. It allows 20 Mbit/s for the largest catalog.
	catalogTransferTimeout = 30 * time.Second
)

// identity is the file that says which cluster and member a data directory belongs to, and
// where its peers are, so that a process can reach them before its catalog is current.
type identity struct {
	FormatVersion int `json:"format_version"`
	// ClusterID must match the certificate's. A directory without one adopts it once it is part of a majority.
	ClusterID string `json:"cluster_id,omitempty"`
	// Genesis is derived from the data, so it tells clusters apart before they have adopted their IDs.
	Genesis        uint64            `json:"genesis,string"`
	Self           protocol.MemberID `json:"member_id"`
	CatalogVersion uint64            `json:"catalog_version"`
	Members        []catalog.Member  `json:"members"`
	Amendment      *amendment        `json:"amendment,omitempty"`
}

func (i *identity) save(dataDirectory string) error {
	i.FormatVersion = identityVersion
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
	ClusterID   string
	Members     []catalog.Member // with IDs from 1
	Shards      []catalog.Shard  // with IDs from 0
	AdminTokens []catalog.Key    // with IDs from 1; at least one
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
			ClusterVersion: codec.NewestClusterVersion,
			Version:        1,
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
	created := identity{ClusterID: genesis.ClusterID, Genesis: hashGenesis(genesis.AdminTokens[0]), Self: self,
		CatalogVersion: 1, Members: genesis.Members}
	return created.save(dataDirectory)
}

// hashGenesis identifies a cluster by its first admin token, which is random and stays in every catalog.
func hashGenesis(firstToken catalog.Key) uint64 {
	hash := sha256.Sum256(firstToken.Hash[:])
	return binary.LittleEndian.Uint64(hash[:]) | 1
}

func bootstrapShard(dataDirectory string, self protocol.MemberID, shard catalog.Shard) error {
	return replication.Bootstrap(filepath.Join(dataDirectory, protocol.GetGroupName(shard.ID.Group())),
		replication.BootstrapConfig{Group: shard.ID.Group(), Self: self, Voters: shard.Replicas})
}

// readIdentity returns nil if the file is missing or damaged.
func readIdentity(dataDirectory string) (*identity, error) {
	path := filepath.Join(dataDirectory, identityFileName)
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	stored := new(identity)
	isValid := json.Unmarshal(data, stored) == nil && stored.Self != 0 &&
		stored.Self <= uint64(len(stored.Members))
	if !isValid {
		return nil, nil
	}
	if stored.FormatVersion < 1 || stored.FormatVersion > identityVersion {
		return nil, fmt.Errorf("%s has format version %d, expected 1 to %d",
			path, stored.FormatVersion, identityVersion)
	}
	return stored, nil
}

// readGenesis derives the genesis hash from a directory's control log. It returns 0 for a directory without data.
func readGenesis(dataDirectory string) (uint64, error) {
	data, err := wal.ReadOldestState(filepath.Join(dataDirectory, protocol.GetGroupName(protocol.ControlGroup)))
	if err == nil && data == nil {
		if shards, _ := fs.Glob(os.DirFS(dataDirectory), "shard-*"); len(shards) == 0 {
			return 0, nil
		}
		err = errors.New("it has shards but no control log")
	}
	var state catalog.Change
	if err == nil {
		err = codec.Decode(data, &state)
	}
	if err == nil && len(state.Keys) == 0 {
		err = errors.New("its control log has no admin token")
	}
	if err != nil {
		return 0, fmt.Errorf("the cluster of %s is unknown (%w): start the guard on an empty --data-dir", dataDirectory, err)
	}
	return hashGenesis(state.Keys[0]), nil
}

// loadIdentity reads the identity file, and refuses a directory of another guard or cluster.
func loadIdentity(ctx context.Context, config *Config) (*identity, error) {
	stored, err := readIdentity(config.DataDirectory)
	if err != nil {
		return nil, err
	}
	if stored == nil {
		return joinCluster(ctx, config, config.Peers)
	}
	if name := stored.Members[stored.Self-1].Name; name != config.Name {
		return nil, fmt.Errorf("%s belongs to guard %q, not %q", config.DataDirectory, name, config.Name)
	}
	if id := config.Credentials.GetClusterID(); id != "" && stored.ClusterID != "" && id != stored.ClusterID {
		return nil, fmt.Errorf("--data-dir %s belongs to cluster %s, but --credentials to cluster %s: "+
			"give this cluster's directory, or an empty one", config.DataDirectory, stored.ClusterID, id)
	}
	if stored.Genesis == 0 {
		if stored.Genesis, err = readGenesis(config.DataDirectory); err != nil {
			return nil, err
		}
	}
	if stored.Genesis == 0 {
		addresses := slices.Clone(config.Peers)
		for _, member := range stored.Members {
			addresses = append(addresses, member.Address)
		}
		return joinCluster(ctx, config, addresses)
	}
	return stored, nil
}

// joinCluster waits for a peer whose catalog has this guard's name, as a new or wiped disk must. If the
// directory has a log, only the peers of that log's cluster answer.
func joinCluster(ctx context.Context, config *Config, addresses []string) (*identity, error) {
	if len(addresses) == 0 {
		return nil, fmt.Errorf(
			"%s is missing or damaged: give --peers to join a running cluster, or create one with 'floorguard init'",
			filepath.Join(config.DataDirectory, identityFileName),
		)
	}
	genesis, err := readGenesis(config.DataDirectory)
	if err != nil {
		return nil, err
	}
	config.Logger.Warn("the data directory has no identity; asking peers for the member list", "peers", addresses)
	// The endpoint sends no lineage, so only the guards that have adopted the cluster ID answer.
	endpoint := &transport.Endpoint{Credentials: config.Credentials, Logger: config.Logger, Versions: config.Versions}
	for {
		current := fetchCatalog(ctx, endpoint, addresses)
		if member := current.FindMember(config.Name); member != nil {
			joined := &identity{Genesis: hashGenesis(*current.Keys.GetFirst()), Self: member.ID, CatalogVersion: current.Version,
				Members: current.Members}
			if genesis != 0 && genesis != joined.Genesis {
				return nil, fmt.Errorf("--data-dir %s has the log of another cluster than %v: "+
					"give this cluster's directory, or an empty one", config.DataDirectory, addresses)
			}
			return joined, joined.adoptClusterID(config)
		}
		if !wait.Sleep(ctx, 200*time.Millisecond) {
			return nil, ctx.Err()
		}
	}
}

// adoptClusterID durably binds the directory to the cluster of the guard's certificate.
func (i *identity) adoptClusterID(config *Config) error {
	i.ClusterID = cmp.Or(config.Credentials.GetClusterID(), fmt.Sprintf("%016x", i.Genesis))
	config.Logger.Info("the data directory adopts the cluster ID", "cluster_id", i.ClusterID)
	return i.save(config.DataDirectory)
}

// fetchCatalog returns the newest catalog that the guards at addresses have, or an empty one.
func fetchCatalog(ctx context.Context, endpoint *transport.Endpoint, addresses []string) *catalog.Catalog {
	ctx, cancel := context.WithTimeout(ctx, catalogTransferTimeout)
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
	dialContext, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	conn, err := endpoint.Dial(dialContext, address, pki.RoleGuard)
	if err != nil {
		return nil
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	conn.Send(protocol.FrameSubscribe, new(protocol.Subscribe))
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
