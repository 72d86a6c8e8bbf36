package devcluster

import (
	"fmt"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/cli/provision"
	"github.com/floorguard/floorguard/internal/net/pki"
)

// Entries of a node's directory, DIRECTORY/NAME, besides those of package provision.
const (
	watermarkDirectoryName = "watermark"
	logFileName            = "node.log"
	pidFileName            = "node.pid"
	executionLogFileName   = "executions.jsonl"
)

// simulatedRPSPerThread is the declared capacity that one thread of a worker process can simulate.
const simulatedRPSPerThread = 30_000

// layout derives every node's paths, addresses and command line.
type layout struct {
	options Options
	state   *state
}

func (l layout) countNodes(role pki.Role) int {
	settings := l.state.Settings
	return map[pki.Role]int{
		pki.RoleGuard:   settings.Guards,
		pki.RoleGateway: settings.Gateways,
		pki.RoleWorker:  settings.countWorkerProcesses(),
		pki.RoleLearner: settings.Learners,
	}[role]
}

func formatNodeName(role pki.Role, index int) string { return fmt.Sprintf("%s-%d", role, index+1) }

func (l layout) getPath(name, entry string) string {
	return filepath.Join(l.options.Directory, name, entry)
}

func (l layout) joinAddresses(role pki.Role) string {
	addresses := make([]string, l.countNodes(role))
	for index := range addresses {
		addresses[index] = l.state.Addresses[formatNodeName(role, index)+"/listen"]
	}
	return strings.Join(addresses, ",")
}

// buildNodes allocates the missing addresses in the state and returns every node, without its PID.
func (l layout) buildNodes() ([]clusterfile.Node, error) {
	var keys []string
	for _, role := range pki.Roles {
		for index := range l.countNodes(role) {
			name := formatNodeName(role, index)
			keys = append(keys, name+"/listen", name+"/ops")
			if role == pki.RoleGuard {
				keys = append(keys, name+"/admin")
			}
		}
	}
	if err := l.state.allocateAddresses(keys); err != nil {
		return nil, err
	}
	var nodes []clusterfile.Node
	for _, role := range pki.Roles {
		for index := range l.countNodes(role) {
			nodes = append(nodes, l.buildNode(role, index, ""))
		}
	}
	return nodes, nil
}

func (l layout) buildNode(role pki.Role, index int, nameSuffix string) clusterfile.Node {
	name := formatNodeName(role, index) + nameSuffix
	opsAddress := l.state.Addresses[name+"/ops"]
	node := clusterfile.Node{
		Name:    name,
		Role:    role,
		Address: l.state.Addresses[name+"/listen"],
		OpsURL:  "http://" + opsAddress,
		LogFile: l.getPath(name, logFileName),
	}
	if nameSuffix != "" {
		node.Replaces = formatNodeName(role, index)
	}
	if zoneCount := l.state.Settings.Zones; zoneCount > 0 {
		node.Zone = string(zoneNames[index%zoneCount])
	}
	argv := []string{l.options.Executable, string(role),
		"--name", name,
		"--credentials", l.getPath(name, provision.CredentialsDirectoryName),
		"--pid-file", l.getPath(name, pidFileName),
		"--listen", node.Address,
		"--ops-listen", opsAddress,
		"--enable-fault-injection", "--enable-profiling"}
	if procs := chooseMaxProcs(role, l.state.Settings, runtime.GOMAXPROCS(0)); procs > 0 {
		argv = append(argv, "--gomaxprocs", strconv.Itoa(procs))
	}
	switch role {
	case pki.RoleGuard:
		adminAddress := l.state.Addresses[name+"/admin"]
		node.AdminURL, node.DataDirectory = "https://"+adminAddress, l.getPath(name, provision.DataDirectoryName)
		argv = append(
			argv,
			"--data-dir",
			node.DataDirectory,
			"--watermark-dir",
			l.getPath(name, watermarkDirectoryName),
			"--admin-listen",
			adminAddress,
			"--peers",
			l.joinAddresses(pki.RoleGuard),
			"--learners",
			l.joinAddresses(pki.RoleLearner),
		)
	case pki.RoleGateway:
		node.URL = "http://" + node.Address
		if l.options.GatewayTLS {
			node.URL = "https://" + node.Address
			credentials := l.getPath(name, provision.CredentialsDirectoryName)
			argv = append(argv, "--tls-cert", filepath.Join(credentials, pki.CertificateFileName),
				"--tls-key", filepath.Join(credentials, pki.KeyFileName))
		}
		argv = append(argv, "--guards", l.joinAddresses(pki.RoleGuard))
	case pki.RoleWorker:
		argv = append(argv, "--data-dir", l.getPath(name, provision.DataDirectoryName))
		argv = append(argv, l.configureWorker(&node, index)...)
	case pki.RoleLearner:
		node.DataDirectory = l.getPath(name, provision.DataDirectoryName)
		argv = append(argv, "--data-dir", node.DataDirectory)
		if l.options.LearnerFault != "" {
			argv = append(argv, "--fault", l.options.LearnerFault)
		}
	}
	node.Argv = clusterfile.OverrideFlags(argv, l.options.ExtraArguments[string(role)],
		l.options.ExtraArguments[formatNodeName(role, index)])
	return node
}

// configureWorker sets the worker fields of node and returns the worker's own arguments.
func (l layout) configureWorker(node *clusterfile.Node, index int) []string {
	settings := l.state.Settings
	arguments := []string{"--guards", l.joinAddresses(pki.RoleGuard), "--model", settings.Model,
		"--slots", strconv.Itoa(settings.Slots), "--capacity-rps", strconv.Itoa(settings.getCapacityRPS())}
	if capacity := settings.getCapacityTokens(); capacity > 0 {
		arguments = append(arguments, "--capacity-tokens-per-second", strconv.Itoa(capacity))
	}
	if node.Zone != "" {
		arguments = append(arguments, "--zone", node.Zone)
	}
	if settings.Backend != "" {
		arguments = append(arguments, "--backend", settings.Backend, "--adopt-listed-model")
		if settings.AllowSharedCache {
			arguments = append(arguments, "--allow-shared-cache")
		}
	} else if settings.Batching != "" {
		arguments = append(arguments, "--batching", settings.Batching)
	} else {
		arguments = append(arguments, "--service-time-ms", strconv.FormatFloat(settings.ServiceTimeMS, 'f', -1, 64))
	}
	if l.options.ExecutionLogs {
		node.ExecutionLog = l.getPath(node.Name, executionLogFileName)
		arguments = append(arguments, "--execution-log", node.ExecutionLog)
	}
	perProcess := settings.getWorkersPerProcess()
	hostedCount := min(perProcess, settings.Workers-index*perProcess)
	if hostedCount == 1 {
		node.Workers = []string{node.Name}
		return arguments
	}
	for number := 1; number <= hostedCount; number++ {
		node.Workers = append(node.Workers, fmt.Sprintf("%s-%d", node.Name, number))
	}
	return append(arguments, "--count", strconv.Itoa(hostedCount))
}

// selectExtras returns the entries for the node's role followed by those for its name.
func selectExtras(extras map[string][]string, node clusterfile.Node) []string {
	return append(append([]string(nil), extras[string(node.Role)]...), extras[node.Name]...)
}

// chooseMaxProcs returns a node's GOMAXPROCS, or 0 for the runtime's default. When processes outnumber
// cores, idle scheduler threads spin on cores that other nodes need, so each role gets a share of the
// cores.
func chooseMaxProcs(role pki.Role, settings settings, coreCount int) int {
	if settings.countProcesses() <= coreCount {
		return 0
	}
	var share int
	switch {
	case role == pki.RoleGateway:
		share = coreCount / 2 / settings.Gateways
	case role == pki.RoleWorker && settings.Backend == "":
		share = divideRoundingUp(settings.getWorkersPerProcess()*settings.getCapacityRPS(), simulatedRPSPerThread)
	case role == pki.RoleWorker:
		share = coreCount / 2 / settings.countWorkerProcesses()
	default:
		share = max(2, coreCount/4) // One leader or learner carries the whole cluster's load.
	}
	return min(coreCount, max(1, share))
}
