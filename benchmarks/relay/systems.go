package main

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/floorguard/floorguard/benchmarks/internal/measure"
	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

const (
	startTimeout = 30 * time.Second
	pollInterval = 20 * time.Millisecond
	tenant       = "acme"
	// capacityWorkerCount keeps the workers from limiting the gateway.
	capacityWorkerCount = 4
)

// system is a running chain of hops in front of the backend.
type system struct {
	directory string
	// certificatePath and roots are set if the front hop has TLS.
	certificatePath     string
	roots               *x509.CertPool
	address, apiKey     string
	frontPIDs, backPIDs []int
	stop                func() error
}

func (s *system) readCPUTimes() (front, back time.Duration, err error) {
	front, frontErr := measure.ReadCPUTime(s.frontPIDs...)
	back, backErr := measure.ReadCPUTime(s.backPIDs...)
	return front, back, errors.Join(frontErr, backErr)
}

// pinFrontHop does nothing if cpus is empty. Go adapts GOMAXPROCS within a second.
func (s *system) pinFrontHop(cpus string) error {
	for _, pid := range s.frontPIDs {
		if cpus == "" {
			break
		}
		if output, err := exec.Command("taskset", "-a", "-p", "-c", cpus, strconv.Itoa(pid)).CombinedOutput(); err != nil {
			return fmt.Errorf("--front-cpus %s: %w: %s", cpus, err, output)
		}
	}
	return nil
}

// nginxConfig takes the upstream's address, the own one and the end of its listen directive.
// Bodies stay in memory, and tokens are passed on at once.
const nginxConfig = `daemon off; master_process off; worker_rlimit_nofile 16384; pid nginx.pid; error_log stderr crit;
events { worker_connections 16384; }
http {
  access_log off; keepalive_requests 1000000; client_max_body_size 8m; client_body_buffer_size 8m;
  client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi;
  uwsgi_temp_path uwsgi; scgi_temp_path scgi;
  upstream backend { server %s; keepalive 4096; keepalive_requests 1000000; }
  server {
    listen %s reuseport backlog=4096 %s;
    location / {
      proxy_pass http://backend; proxy_http_version 1.1; proxy_set_header Connection "";
      proxy_buffering off; proxy_buffer_size 64k; proxy_buffers 4 64k;
    }
  }
}`

// haproxyConfig takes the same as nginxConfig.
const haproxyConfig = `global
  nbthread 1
  maxconn 8000
defaults
  mode http
  option http-no-delay
  http-reuse always
  timeout connect 5s
  timeout client 1m
  timeout server 1m
listen relay
  server backend %s
  bind %s %s
`

// proxyHop is one process of a proxy. certificatePath is empty without TLS.
type proxyHop struct{ directory, upstream, address, certificatePath string }

// proxyCommand returns the configuration and the command of a hop, whose configuration is at path.
type proxyCommand func(hop proxyHop, path string) (config string, command *exec.Cmd)

var proxies = map[string]proxyCommand{
	"nginx": func(hop proxyHop, path string) (string, *exec.Cmd) {
		var listenOptions string
		if hop.certificatePath != "" {
			listenOptions = fmt.Sprintf("ssl http2; ssl_protocols TLSv1.3; ssl_certificate %s; ssl_certificate_key %[1]s",
				hop.certificatePath)
		}
		return fmt.Sprintf(nginxConfig, hop.upstream, hop.address, listenOptions),
			exec.Command("nginx", "-p", hop.directory, "-e", "stderr", "-c", path)
	},
	"haproxy": func(hop proxyHop, path string) (string, *exec.Cmd) {
		var bindOptions string
		if hop.certificatePath != "" {
			bindOptions = "ssl alpn h2,http/1.1 crt " + hop.certificatePath
		}
		return fmt.Sprintf(haproxyConfig, hop.upstream, hop.address, bindOptions), exec.Command("haproxy", "-db", "-f", path)
	},
}

func (s *system) startProxies(ctx context.Context, newCommand proxyCommand, upstream string, w *workload) error {
	var processes []*exec.Cmd
	s.stop = func() (err error) {
		for _, process := range processes {
			err = errors.Join(err, process.Process.Kill())
			_ = process.Wait() // It reports the signal.
		}
		return err
	}
	hops := []*[]int{&s.backPIDs, &s.frontPIDs}
	if w.isCapacity {
		hops = hops[1:]
	}
	for _, pids := range hops {
		address, err := findFreeAddress()
		hop := proxyHop{upstream: upstream, address: address}
		if pids == &s.frontPIDs {
			hop.certificatePath = s.certificatePath
		}
		for len(*pids) < max(w.proxyProcessCount, 1) && err == nil {
			hop.directory = filepath.Join(s.directory, strconv.Itoa(len(processes)))
			var process *exec.Cmd
			if process, err = startProxy(newCommand, hop); err == nil {
				processes = append(processes, process)
				*pids = append(*pids, process.Process.Pid)
				err = waitForListener(ctx, address)
			}
		}
		if err != nil {
			return errors.Join(err, s.stop())
		}
		upstream = address
	}
	s.address = upstream
	return nil
}

func findFreeAddress() (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), listener.Close()
}

func startProxy(newCommand proxyCommand, hop proxyHop) (*exec.Cmd, error) {
	path := filepath.Join(hop.directory, "proxy.conf")
	config, command := newCommand(hop, path)
	if err := errors.Join(os.Mkdir(hop.directory, 0o700), os.WriteFile(path, []byte(config), 0o600)); err != nil {
		return nil, err
	}
	command.Stderr = os.Stderr
	return command, command.Start()
}

func waitForListener(ctx context.Context, address string) error {
	return wait.Retry(ctx, startTimeout, pollInterval, func() error {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
}

// startFloorguard runs one guard, one gateway and one worker with default flags, and enough slots that nothing is
// refused. For the capacity workload it runs capacityWorkerCount, and every request is assured.
func (s *system) startFloorguard(ctx context.Context, executable, backendURL string, w *workload) error {
	options := devcluster.Options{
		Directory:   filepath.Join(s.directory, "cluster"),
		Executable:  executable,
		TenantsFile: filepath.Join(s.directory, "tenants.yaml"),
		Guards:      1,
		Gateways:    1,
		Workers:     1,
		Model:       model,
		Backend:     backendURL,
		Slots:       2 * w.connectionCount,
		CapacityRPS: 20 * w.connectionCount,
		Warnings:    os.Stderr,
	}
	var contract string
	if w.isCapacity {
		options.Workers = capacityWorkerCount
		options.Slots, options.CapacityRPS = options.Slots/options.Workers, w.connectionCount/options.Workers
		contract = fmt.Sprintf("{model: %s, floor_rps: %d, deadline_ms: 1000, max_request_bytes: 262144}",
			model, w.connectionCount/2)
	}
	if s.certificatePath != "" {
		options.ExtraArguments = map[string][]string{
			"gateway": {"--tls-cert", s.certificatePath, "--tls-key", s.certificatePath},
		}
	}
	tenants := fmt.Appendf(nil, "tenants: [{name: %s, contracts: [%s]}]", tenant, contract)
	if err := os.WriteFile(options.TenantsFile, tenants, 0o600); err != nil {
		return err
	}
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	file := cluster.GetFile()
	gateway := file.ListNodes(pki.RoleGateway)[0]
	_, s.address, _ = strings.Cut(gateway.URL, "://")
	s.apiKey, s.frontPIDs, s.stop = file.APIKeys[tenant], []int{gateway.PID}, cluster.Stop
	for _, worker := range file.ListNodes(pki.RoleWorker) {
		s.backPIDs = append(s.backPIDs, worker.PID)
	}
	return nil
}
