// Package clusterfile reads and writes cluster.json, which tells commands how to reach a cluster
// and, for a development cluster, how to restart its nodes.
package clusterfile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
	"github.com/floorguard/floorguard/internal/net/pki"
)

const (
	// FileName is the name of the file in a cluster directory.
	FileName = "cluster.json"
	// FormatVersion is the newest format that Read accepts and the one that Write produces.
	FormatVersion = 1
	// OperatorName is the name of the operator certificate that init and dev issue.
	OperatorName = "operator"
)

// File is the content of cluster.json. It holds secrets.
type File struct {
	Version    int    `json:"version"`
	ClusterID  string `json:"cluster_id,omitempty"`
	AdminToken string `json:"admin_token"`
	// CAFile is the cluster authority's certificate. Read resolves a relative path against the
	// directory of cluster.json.
	CAFile string `json:"ca_file"`
	// OperatorCredentials is a directory that replaces the default of GetOperatorCredentials.
	OperatorCredentials string `json:"-"`
	// UnselectedAdminURLs are those of the guards that --admin-urls has replaced. They get no token.
	UnselectedAdminURLs []string `json:"-"`
	// APIKeys maps each tenant of a development cluster to one of its keys.
	APIKeys map[string]string `json:"api_keys,omitempty"`
	Nodes   []Node            `json:"nodes"`
	// Successors are the worker processes that a benchmark may start in place of those in Nodes.
	Successors []Node `json:"successors,omitempty"`
}

// Node is one process.
type Node struct {
	Name string   `json:"name"`
	Role pki.Role `json:"role"`
	PID  int      `json:"pid,omitempty"`
	Zone string   `json:"zone,omitempty"`
	// Argv restarts the node, from any working directory.
	Argv []string `json:"argv,omitempty"`
	// Address is the host and port of --listen.
	Address string `json:"address,omitempty"`
	// URL is a gateway's tenant API.
	URL string `json:"url,omitempty"`
	// AdminURL is a guard's admin API.
	AdminURL      string `json:"admin_url,omitempty"`
	OpsURL        string `json:"ops_url,omitempty"`
	DataDirectory string `json:"data_directory,omitempty"`
	LogFile       string `json:"log_file,omitempty"`
	// ExecutionLog is a worker process's own record of executions.
	ExecutionLog string `json:"execution_log,omitempty"`
	// Workers names the workers that a worker process hosts.
	Workers []string `json:"workers,omitempty"`
	// Replaces names the node that one of File.Successors replaces.
	Replaces string `json:"replaces,omitempty"`
}

// Read parses the file at path, or the cluster.json inside it if path is a directory.
func Read(path string) (*File, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, FileName)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var file File
	if err := json.Unmarshal(bytes.TrimPrefix(data, []byte("\uFEFF")), &file); err != nil {
		return nil, fmt.Errorf("parse cluster file %s: %w", path, err)
	}
	if file.Version > FormatVersion {
		return nil, fmt.Errorf("cluster file %s has version %d, expected at most %d", path, file.Version, FormatVersion)
	}
	if file.CAFile != "" && !filepath.IsAbs(file.CAFile) {
		file.CAFile = filepath.Join(filepath.Dir(path), file.CAFile)
	}
	return &file, nil
}

// Write replaces the file at path atomically, readable by its owner only.
func (f *File) Write(path string) error {
	versioned := *f
	versioned.Version = FormatVersion
	data, err := json.MarshalIndent(versioned, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(path, append(data, '\n'), 0o600)
}

// GetOperatorCredentials returns the directory of the operator certificate. By default it is the one to which
// 'cert issue' writes that of OperatorName.
func (f *File) GetOperatorCredentials() string {
	return cmp.Or(f.OperatorCredentials, filepath.Join(filepath.Dir(f.CAFile), "..", OperatorName, "credentials"))
}

// ListKnownAdminURLs returns the admin URLs of the guards in Nodes, and UnselectedAdminURLs.
func (f *File) ListKnownAdminURLs() (urls []string) {
	for _, node := range f.ListNodes(pki.RoleGuard) {
		urls = append(urls, node.AdminURL)
	}
	return append(urls, f.UnselectedAdminURLs...)
}

// FindNode returns the node with the given name, or nil.
func (f *File) FindNode(name string) *Node {
	for index := range f.Nodes {
		if f.Nodes[index].Name == name {
			return &f.Nodes[index]
		}
	}
	return nil
}

// FindSuccessor returns the node that replaces the one with the given name, or nil.
func (f *File) FindSuccessor(name string) *Node {
	if index := slices.IndexFunc(f.Successors, func(node Node) bool { return node.Replaces == name }); index >= 0 {
		return &f.Successors[index]
	}
	return nil
}

// ListNodes returns the nodes with the given role, in file order.
func (f *File) ListNodes(role pki.Role) []Node {
	var nodes []Node
	for _, node := range f.Nodes {
		if node.Role == role {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
