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
	"slices"
	"strconv"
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
	directory, frontCPUs string
	// certificatePath and roots are set if the front hop has TLS.
	certificatePath     string
	roots               *x509.CertPool
	address, apiKey     string
	frontPIDs, backPIDs []int
	processes           []*exec.Cmd
	cluster             *devcluster.Cluster // nil for a proxy
}

func (s *system) readCPUTimes() (front, back time.Duration, err error) {
	front, frontErr := measure.ReadCPUTime(s.frontPIDs...)
	back, backErr := measure.ReadCPUTime(s.backPIDs...)
	return front, back, errors.Join(frontErr, backErr)
}

// startProcess starts a process of the front hop or of the back hop, which stop ends.
func (s *system) startProcess(argv []string, isFront bool) error {
	pids := &s.backPIDs
	if isFront {
		pids = &s.frontPIDs
	}
	if isFront && s.frontCPUs != "" {
		argv = append([]string{"taskset", "-c", s.frontCPUs}, argv...)
	}
	command := exec.Command(argv[0], argv[1:]...)
	command.Stderr = os.Stderr
	if err := command.Start(); err != nil {
		return err
	}
	s.processes, *pids = append(s.processes, command), append(*pids, command.Process.Pid)
	return nil
}

func (s *system) stop() (err error) {
	if s.cluster != nil {
		err = s.cluster.Stop()
	}
	for _, process := range s.processes {
		err = errors.Join(err, process.Process.Kill())
		_ = process.Wait() // It reports the signal.
	}
	return err
}

// nginxConfig takes the upstream's address, the own one, the end of its listen directive and the upstream's scheme.
// Bodies stay in memory, and tokens are passed on at once.
const nginxConfig = `daemon off; master_process off; worker_rlimit_nofile 16384; pid nginx.pid; error_log stderr crit;
events { worker_connections 16384; multi_accept on; }
http {
  access_log off; keepalive_requests 1000000; client_max_body_size 8m; client_body_buffer_size 8m;
  client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi;
  uwsgi_temp_path uwsgi; scgi_temp_path scgi;
  upstream backend { server %s; keepalive 4096; keepalive_requests 1000000; }
  server {
    listen %s reuseport backlog=4096 %s;
    location / {
      proxy_pass %s://backend; proxy_ssl_protocols TLSv1.3;
      proxy_http_version 1.1; proxy_set_header Connection "";
      proxy_buffering off; proxy_buffer_size 64k; proxy_buffers 4 64k;
    }
  }
}`

// haproxyConfig takes the first three arguments of nginxConfig.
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
type proxyHop struct {
	directory, upstream, address, certificatePath string
	hasUpstreamTLS                                bool
}

// proxyCommand returns the configuration and the command of a hop, whose configuration is at path.
type proxyCommand func(hop proxyHop, path string) (config string, argv []string)

// nginxWithTLS is the system whose hops have TLS between them, with Floorguard's cipher.
const nginxWithTLS = "nginx-tls"

func newNginxCommand(hop proxyHop, path string) (string, []string) {
	listenOptions, scheme := "", "http"
	if hop.certificatePath != "" {
		listenOptions = fmt.Sprintf("ssl http2; ssl_protocols TLSv1.3; ssl_certificate %s; ssl_certificate_key %[1]s; "+
			"ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256", hop.certificatePath)
	}
	if hop.hasUpstreamTLS {
		scheme = "https"
	}
	return fmt.Sprintf(nginxConfig, hop.upstream, hop.address, listenOptions, scheme),
		[]string{"nginx", "-p", hop.directory, "-e", "stderr", "-c", path}
}

var proxies = map[string]proxyCommand{
	"nginx":      newNginxCommand,
	nginxWithTLS: newNginxCommand,
	"haproxy": func(hop proxyHop, path string) (string, []string) {
		var bindOptions string
		if hop.certificatePath != "" {
			bindOptions = "ssl alpn h2,http/1.1 crt " + hop.certificatePath
		}
		return fmt.Sprintf(haproxyConfig, hop.upstream, hop.address, bindOptions), []string{"haproxy", "-db", "-f", path}
	},
}

func (s *system) startProxies(ctx context.Context, name, upstream string, w *workload) (err error) {
	var backCertificatePath string
	if name == nginxWithTLS && !w.isCapacity {
		backCertificatePath = filepath.Join(s.directory, "back.pem")
		if _, err := writeCertificate(backCertificatePath); err != nil {
			return err
		}
	}
	for _, isFront := range []bool{false, true} {
		if w.isCapacity && !isFront {
			continue
		}
		hop := proxyHop{upstream: upstream, certificatePath: backCertificatePath}
		if hop.address, err = findFreeAddress(); isFront {
			hop.certificatePath, hop.hasUpstreamTLS = s.certificatePath, backCertificatePath != ""
		}
		for count := 0; count < max(w.proxyProcessCount, 1) && err == nil; count++ {
			hop.directory = filepath.Join(s.directory, strconv.Itoa(len(s.processes)))
			path := filepath.Join(hop.directory, "proxy.conf")
			config, argv := proxies[name](hop, path)
			err = errors.Join(os.Mkdir(hop.directory, 0o700), os.WriteFile(path, []byte(config), 0o600))
			if err == nil {
				err = s.startProcess(argv, isFront)
			}
		}
		if err != nil {
			return err
		} else if err := waitForListener(ctx, hop.address); err != nil {
			return err
		}
		upstream = hop.address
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
		Slots:       2 * w.connectionCount * w.countInputs(), // A worker sends a server one input for each slot.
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
	tenants := fmt.Appendf(nil, "tenants: [{name: %s, contracts: [%s]}]", tenant, contract)
	if err := os.WriteFile(options.TenantsFile, tenants, 0o600); err != nil {
		return err
	}
	var err error
	if s.cluster, err = devcluster.Start(ctx, options); err != nil {
		return err
	}
	file := s.cluster.GetFile()
	s.apiKey = file.APIKeys[tenant]
	for _, worker := range file.ListNodes(pki.RoleWorker) {
		s.backPIDs = append(s.backPIDs, worker.PID)
	}
	if s.address, err = findFreeAddress(); err != nil {
		return err
	}
	// The cluster's own gateway stays idle, because it can have neither TLS nor --front-cpus.
	argv := append(slices.Clone(file.ListNodes(pki.RoleGateway)[0].Argv), "--name", "front", "--listen", s.address,
		"--ops-listen", "127.0.0.1:0", "--pid-file", "", "--gomaxprocs", "0", "--log-level", "error",
		"--tls-cert", s.certificatePath, "--tls-key", s.certificatePath)
	if err := s.startProcess(argv, true); err != nil {
		return err
	}
	return waitForListener(ctx, s.address)
}
