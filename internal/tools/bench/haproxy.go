package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/floorguard/floorguard/deploy"
	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/cli/steering"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
)

const (
	// haproxyName is the only gateway that the clients and the checker know of.
	// So no fault of a gateway excuses a request.
	haproxyName = "haproxy"
	// maxHAProxyThreads leaves headroom in scenarios/balancer/flood.yaml (journal/balancer.md).
	maxHAProxyThreads = 8
)

// buildHAProxyConfig returns deploy.HAProxyConfig for the given gateways, listening on descriptor 3.
func buildHAProxyConfig(gateways []clusterfile.Node, balancer scenario.Balancer) (string, error) {
	var config strings.Builder
	// By default HAProxy has a thread for each core, but here it shares them with the cluster and the generators.
	threadCount := min(max(runtime.GOMAXPROCS(0)/2, 1), maxHAProxyThreads)
	fmt.Fprintf(&config, "global\n    nbthread %d\n", threadCount)
	for line := range strings.Lines(deploy.HAProxyConfig) {
		switch directive := strings.TrimSpace(line); {
		case strings.HasPrefix(directive, "bind "):
			config.WriteString("    bind fd@3\n")
		case strings.HasPrefix(directive, "server gateway-1 "):
			if err := writeServerLines(&config, gateways); err != nil {
				return "", err
			}
		case strings.HasPrefix(directive, "server "):
		case balancer == scenario.BalancerHAProxyUnweighted && strings.Contains(directive, "agent-check"):
		default:
			config.WriteString(line)
		}
	}
	return config.String(), nil
}

func writeServerLines(config *strings.Builder, gateways []clusterfile.Node) error {
	for _, gateway := range gateways {
		ops, err := url.Parse(gateway.OpsURL)
		if err != nil {
			return fmt.Errorf("ops_url of %s: %w", gateway.Name, err)
		}
		fmt.Fprintf(config, "    server %s %s port %s agent-port %[3]s\n", gateway.Name, gateway.Address, ops.Port())
	}
	return nil
}

// startHAProxy starts HAProxy in front of the cluster's gateways, and sets b.haproxyURL.
func (b *Bench) startHAProxy(ctx context.Context, client scenario.Client) (stop func(), err error) {
	config, err := buildHAProxyConfig(b.Cluster.ListNodes(pki.RoleGateway), client.Balancer)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(b.Directory, "haproxy.cfg")
	if err := os.WriteFile(path, []byte(config), 0o600); err != nil {
		return nil, err
	}
	arguments, environment := []string{"-f", path}, os.Environ()
	if client.Steered {
		cells, err := b.listCells(ctx)
		if err != nil {
			return nil, err
		}
		if _, err := steering.WriteHAProxyFiles(b.Directory, config, cells); err != nil {
			return nil, err
		}
		arguments = append(arguments, "-f", filepath.Join(b.Directory, steering.BackendsFileName))
		environment = append(environment, steering.MapVariable+"="+filepath.Join(b.Directory, steering.MapFileName))
	}
	var listenConfig net.ListenConfig
	listenConfig.SetMultipathTCP(false)
	listener, err := listenConfig.Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	listenerFile, err := listener.(*net.TCPListener).File()
	if err = errors.Join(err, listener.Close()); err != nil {
		return nil, err
	}
	defer func() { _ = listenerFile.Close() }()
	check := exec.CommandContext(ctx, "haproxy", append(arguments, "-c")...)
	check.Env = environment
	check.ExtraFiles = []*os.File{listenerFile}
	if output, err := check.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("client.balancer needs haproxy 2.4 or later on PATH: %w: %s", err, output)
	}
	logFile, err := os.Create(filepath.Join(b.Directory, "haproxy.log"))
	if err != nil {
		return nil, err
	}
	defer func() { _ = logFile.Close() }()
	command := exec.CommandContext(ctx, "haproxy", append(arguments, "-db")...)
	command.Env = environment
	command.ExtraFiles = []*os.File{listenerFile}
	command.Stderr = logFile
	if err := command.Start(); err != nil {
		return nil, err
	}
	b.haproxyURL = "http://" + listener.Addr().String()
	return func() {
		_ = command.Process.Kill()
		_ = command.Wait() // It reports only the kill.
	}, nil
}
