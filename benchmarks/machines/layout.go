package main

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/cli/provision"
	"github.com/floorguard/floorguard/internal/net/pki"
)

// The ports. A gateway or worker process adds twice its index on its machine, and serves operations one higher.
const (
	filePort    = 6900
	guardPort   = 7000 // the admin API is one higher
	guardOps    = 7002
	learnerPort = 7100
	gatewayPort = 8000
	workerPort  = 9000
)

// placedNode is a process and its machine.
type placedNode struct {
	clusterfile.Node
	host string
}

func joinHostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

func getGuardName(index int) string { return fmt.Sprint("guard-", index+1) }

// getZone returns the zone of a role's process with that index, as `floorguard dev` assigns it, or "".
func (m *machine) getZone(index int) string {
	if count := m.scenario.Cluster.Zones; count > 0 {
		return string(rune('a' + index%count))
	}
	return ""
}

// listHosts returns each machine once, in the order of bench's part numbers.
func (m *machine) listHosts() (hosts []string) {
	for _, host := range slices.Concat(m.loadHosts, m.guardHosts, m.gatewayHosts, m.workerHosts) {
		if !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// listGatewayHosts returns each machine of gatewayHosts once.
func (m *machine) listGatewayHosts() []string {
	return slices.Compact(slices.Sorted(slices.Values(m.gatewayHosts)))
}

// formatRoles returns machineRecord.Roles.
func (m *machine) formatRoles() string {
	var roles []string
	for role, hosts := range map[string][]string{
		"guard": m.guardHosts, "gateway": m.gatewayHosts, "worker": m.workerHosts, "load": m.loadHosts,
	} {
		if slices.Contains(hosts, m.host) {
			roles = append(roles, role)
		}
	}
	slices.Sort(roles)
	return strings.Join(roles, "+")
}

func (m *machine) buildNode(role pki.Role, index int, host string, port, opsPort int) placedNode {
	name := fmt.Sprintf("%s-%d", role, index+1)
	owner := string(role)
	if role == pki.RoleGuard {
		owner = name
	}
	argv := []string{
		m.executable, string(role), "--name", name, "--enable-fault-injection", "--enable-profiling",
		"--credentials", m.getPath(clusterDirectory, owner, provision.CredentialsDirectoryName),
		"--pid-file", m.getPath(name + ".pid"),
		"--listen", joinHostPort("0.0.0.0", port), "--ops-listen", joinHostPort("0.0.0.0", opsPort),
	}
	return placedNode{host: host, Node: clusterfile.Node{
		Name:    name,
		Role:    role,
		Zone:    m.getZone(index),
		Address: joinHostPort(host, port),
		OpsURL:  "http://" + joinHostPort(host, opsPort),
		LogFile: filepath.Join(m.outputDirectory, name+".log"),
		Argv: clusterfile.OverrideFlags(
			argv,
			m.scenario.Cluster.Arguments[string(role)],
			m.scenario.Cluster.Arguments[name],
		),
	}}
}

func (n *placedNode) addArguments(arguments ...string) {
	n.Argv = clusterfile.OverrideFlags(n.Argv, arguments)
}

// buildNodes returns every process of the cluster. No flag tunes a process, unless the scenario has it.
func (m *machine) buildNodes() (nodes []placedNode) {
	var addresses []string
	for _, host := range m.guardHosts {
		addresses = append(addresses, joinHostPort(host, guardPort))
	}
	guards := strings.Join(addresses, ",")
	for index, host := range m.guardHosts {
		learner := m.buildNode(pki.RoleLearner, index, host, learnerPort, learnerPort+1)
		guard := m.buildNode(pki.RoleGuard, index, host, guardPort, guardOps)
		guard.AdminURL = "https://" + joinHostPort(host, guardPort+1)
		guard.DataDirectory = m.getPath(clusterDirectory, guard.Name, provision.DataDirectoryName)
		guard.addArguments("--data-dir", guard.DataDirectory, "--admin-listen", joinHostPort("0.0.0.0", guardPort+1),
			"--peers", guards, "--learners", learner.Address)
		nodes = append(nodes, learner, guard)
	}
	sizes := m.scenario.Cluster
	gatewayCounts := make(map[string]int) // by host, which gatewayHosts may repeat
	for index := range sizes.Gateways {
		host := m.gatewayHosts[index%len(m.gatewayHosts)]
		port := gatewayPort + 2*gatewayCounts[host]
		gatewayCounts[host]++
		gateway := m.buildNode(pki.RoleGateway, index, host, port, port+1)
		gateway.addArguments("--guards", guards)
		if m.scenario.Client.TLS {
			gateway.URL = "https://" + gateway.Address
			gateway.addArguments("--tls-cert", m.getPath(clusterDirectory, tenantAPIDirectory, pki.CertificateFileName),
				"--tls-key", m.getPath(clusterDirectory, tenantAPIDirectory, pki.KeyFileName))
		} else {
			gateway.URL = "http://" + gateway.Address
			gateway.addArguments("--allow-plaintext")
		}
		nodes = append(nodes, gateway)
	}
	perProcess := max(1, sizes.WorkersPerProcess)
	for index := 0; index*perProcess < sizes.Workers; index++ {
		port := workerPort + 2*(index/len(m.workerHosts))
		worker := m.buildNode(pki.RoleWorker, index, m.workerHosts[index%len(m.workerHosts)], port, port+1)
		worker.ExecutionLog = m.getPath(worker.Name + ".jsonl")
		worker.addArguments("--guards", guards, "--advertise", worker.Address, "--model", m.scenario.Model,
			"--slots", fmt.Sprint(sizes.Slots), "--capacity-rps", fmt.Sprint(sizes.CapacityRPS),
			"--execution-log", worker.ExecutionLog)
		if worker.Zone != "" {
			worker.addArguments("--zone", worker.Zone)
		}
		if m.backendURL != "" {
			worker.addArguments("--backend", m.backendURL)
		} else {
			worker.addArguments("--service-time-ms", fmt.Sprint(sizes.ServiceTimeMs))
		}
		worker.Workers = []string{worker.Name}
		if count := min(perProcess, sizes.Workers-index*perProcess); count > 1 {
			worker.addArguments("--count", fmt.Sprint(count))
			worker.Workers = nil
			for number := 1; number <= count; number++ {
				worker.Workers = append(worker.Workers, fmt.Sprintf("%s-%d", worker.Name, number))
			}
		}
		nodes = append(nodes, worker)
	}
	return nodes
}
