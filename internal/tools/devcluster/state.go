package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
	"github.com/floorguard/floorguard/internal/base/tcpport"
)

const (
	stateFileName = "dev.json"
	stateVersion  = 1

	// Ports come from below the kernel's ephemeral range, where no outgoing connection can take the
	// port of a node that is down. That range starts at 32768 by default, and at 16384 on some hosts.
	firstPort     = 7168
	portCount     = 16_384 - firstPort
	portsPerBlock = 32
)

// state is what a resume needs. Unlike cluster.json, it exists while the cluster is not ready.
type state struct {
	Version  int      `json:"version"`
	Settings settings `json:"settings"`
	// Addresses maps "NODE/PURPOSE" to a loopback address.
	Addresses map[string]string `json:"addresses"`
	// ClusterID and AdminToken are empty until the guards' data directories are complete.
	ClusterID      string              `json:"cluster_id"`
	AdminToken     string              `json:"admin_token"`
	TenantsApplied bool                `json:"tenants_applied"`
	APIKeys        map[string]savedKey `json:"api_keys"`

	portListeners []net.Listener
}

// savedKey is the key that cluster.json publishes for a tenant.
type savedKey struct {
	ID     uint64 `json:"id"`
	Secret string `json:"secret"`
}

// loadState returns an empty state if directory has none.
func loadState(directory string) (*state, error) {
	loaded := &state{Version: stateVersion, Addresses: map[string]string{}, APIKeys: map[string]savedKey{}}
	path := filepath.Join(directory, stateFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return loaded, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(data, loaded); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if loaded.Version != stateVersion || loaded.Addresses == nil || loaded.APIKeys == nil {
		return nil, fmt.Errorf("%s is not a version %d state file", path, stateVersion)
	}
	return loaded, nil
}

func (s *state) save(directory string) error {
	data, err := json.MarshalIndent(s, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(directory, stateFileName), data, 0o600)
}

// allocateAddresses assigns a free loopback port to each key that has none. It takes ports from blocks
// whose first port it keeps bound, so that no other cluster takes the port of a node that is not running.
func (s *state) allocateAddresses(keys []string) error {
	assigned := map[string]bool{}
	for _, address := range s.Addresses {
		assigned[address] = true
	}
	offset := rand.IntN(portCount/portsPerBlock) * portsPerBlock
	end := offset + portCount
	for _, key := range keys {
		for ; s.Addresses[key] == ""; offset++ {
			if offset >= end {
				return fmt.Errorf("no free loopback port from %d to %d", firstPort, firstPort+portCount-1)
			}
			address := net.JoinHostPort("127.0.0.1", strconv.Itoa(firstPort+offset%portCount))
			if offset%portsPerBlock != 0 {
				if !assigned[address] && tcpport.CanListen(address) {
					s.Addresses[key] = address
				}
			} else if assigned[address] || !s.reserveBlock(address) {
				offset += portsPerBlock - 1
			}
		}
	}
	return nil
}

func (s *state) reserveBlock(address string) bool {
	listener, err := net.Listen("tcp", address)
	if err == nil {
		s.portListeners = append(s.portListeners, listener)
	}
	return err == nil
}

func (s *state) releaseBlocks() {
	for _, listener := range s.portListeners {
		_ = listener.Close() // An earlier call may have closed it.
	}
}
