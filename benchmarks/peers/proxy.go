package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/user"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/google/uuid"
	"github.com/prometheus/procfs"
	"github.com/valyala/fasthttp"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

const (
	backendDelay       = 100 * time.Millisecond
	defaultConnections = 8000
)

// nginxConfig takes the user, the group, the count of workers, the backend's address, and the port with its options.
// Its limit refuses nothing.
const nginxConfig = `user %s %s; daemon off; worker_processes %d; worker_rlimit_nofile 16384;
pid nginx.pid; error_log stderr;
events { worker_connections 16384; }
http {
  access_log off; keepalive_requests 1000000;
  client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi;
  uwsgi_temp_path uwsgi; scgi_temp_path scgi;
  limit_req_zone $http_authorization zone=tenants:10m rate=1000000r/s;
  upstream backend { server %s; keepalive 4096; keepalive_requests 1000000; }
  server {
    listen 127.0.0.1:%s reuseport backlog=4096;
    location / {
      limit_req zone=tenants burst=100000 nodelay;
      proxy_pass http://backend; proxy_http_version 1.1; proxy_set_header Connection "";
    }
  }
}`

var requestBody = `{"model":"sim","max_tokens":16,"messages":[{"role":"user","content":"` +
	strings.Repeat("word ", 45) + `"}]}`

// newProxyLoad sends chat completions of 300 bytes, each with a request ID, and fails on any status but 200.
func newProxyLoad(name string, o *options, apiKeys []string) *closedLoop {
	newClient := newHTTP1Client
	if o.streamCount > 0 {
		newClient = newHTTP2Client
	}
	return &closedLoop{
		name:                  name,
		connectionCount:       cmp.Or(o.connectionCount, defaultConnections),
		streamCount:           o.streamCount,
		operationsPerExchange: 1,
		pidsByRole:            map[string][]int{},
		newClient:             func(conn net.Conn) func() error { return newClient(conn, apiKeys) },
	}
}

func newHTTP1Client(conn net.Conn, apiKeys []string) func() error {
	reader, tenants := bufio.NewReader(conn), newTenantSource()
	var request []byte
	var response fasthttp.Response
	return func() error {
		request = fmt.Appendf(
			request[:0],
			"POST /v1/chat/completions HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n"+
				"Idempotency-Key: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
			apiKeys[tenants.Uint64()],
			uuid.NewString(),
			len(requestBody),
			requestBody,
		)
		_, err := conn.Write(request)
		if err == nil {
			err = response.Read(reader)
		}
		if err == nil && response.StatusCode() != fasthttp.StatusOK {
			err = fmt.Errorf("status %d: %s", response.StatusCode(), response.Body())
		}
		return err
	}
}

// newHTTP2Client uses Go's client, which writes each header and each body separately.
// Its result is safe for concurrent use.
func newHTTP2Client(conn net.Conn, apiKeys []string) func() error {
	transport := &http.Transport{
		Protocols:   new(http.Protocols),
		DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil },
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	client, startErr := transport.NewClientConn(context.Background(), "http", conn.RemoteAddr().String())
	target := &url.URL{Scheme: "http", Host: "localhost", Path: "/v1/chat/completions"}
	tenants := newTenantSource()
	var tenantsMutex sync.Mutex
	return func() error {
		if startErr != nil {
			return startErr
		}
		tenantsMutex.Lock()
		apiKey := apiKeys[tenants.Uint64()]
		tenantsMutex.Unlock()
		response, err := client.RoundTrip(&http.Request{
			Method: http.MethodPost,
			URL:    target,
			Header: http.Header{
				"Authorization":   {"Bearer " + apiKey},
				"Idempotency-Key": {uuid.NewString()},
				"Content-Type":    {"application/json"},
			},
			Body:          io.NopCloser(strings.NewReader(requestBody)),
			ContentLength: int64(len(requestBody)),
		})
		if err != nil {
			return err
		}
		defer func() { _ = response.Body.Close() }()
		body, err := io.ReadAll(response.Body)
		if err == nil && response.StatusCode != http.StatusOK {
			err = fmt.Errorf("status %d: %s", response.StatusCode, body)
		}
		return err
	}
}

// measureNginx proxies to a backend in this process.
func measureNginx(ctx context.Context, o *options) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }()
	completion := strings.Repeat("x", 300)
	go func() {
		_ = fasthttp.Serve(listener, func(request *fasthttp.RequestCtx) { // It ends with the listener.
			time.Sleep(backendDelay)
			request.SetBodyString(completion)
		})
	}()
	ports, err := allocatePorts(1)
	if err != nil {
		return err
	}
	account, err := user.Current()
	if err != nil {
		return err
	}
	group, err := user.LookupGroupId(account.Gid)
	if err != nil {
		return err
	}
	listen := ports[0]
	if o.streamCount > 0 {
		listen += " http2"
	}
	path := filepath.Join(o.directory, "nginx.conf")
	if err := os.WriteFile(
		path,
		fmt.Appendf(nil, nginxConfig, account.Username, group.Name, o.proxyCount, listener.Addr(), listen),
		0o600,
	); err != nil {
		return err
	}
	master, err := startServer(o.directory, "nginx", "-p", o.directory, "-e", "stderr", "-c", path)
	if err != nil {
		return err
	}
	defer master.kill()
	var apiKeys []string
	for range tenantCount {
		apiKeys = append(apiKeys, uuid.NewString())
	}
	load := newProxyLoad("nginx", o, apiKeys)
	load.addresses = []string{"127.0.0.1:" + ports[0]}
	if err := wait.Retry(ctx, startTimeout, pollInterval, func() (err error) {
		if load.pidsByRole["nginx"], err = listChildren(
			master.Process.Pid,
		); err == nil &&
			len(load.pidsByRole["nginx"]) < o.proxyCount {
			err = fmt.Errorf("nginx has fewer than %d workers", o.proxyCount)
		}
		return err
	}); err != nil {
		return err
	}
	_, err = load.run(ctx, o)
	return err
}

func listChildren(parent int) (pids []int, err error) {
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.PPID == parent { // A process may have exited meanwhile.
			pids = append(pids, process.PID)
		}
	}
	return pids, err
}

// measureFloorguard runs the product in nginx's shape: as many gateways as it has workers, and simulated workers
// with a constant service time and enough slots that nothing is refused.
func measureFloorguard(ctx context.Context, o *options) error {
	const workerCount = 256
	connectionCount := cmp.Or(o.connectionCount, defaultConnections)
	var tenants config.TenantsFile
	for index := range tenantCount {
		tenant := config.Tenant{Name: fmt.Sprintf("tenant-%d", index)}
		if index < tenantCount/10 { // About 80% of the tenant's rate.
			floor := 0.12 * float64(connectionCount) / backendDelay.Seconds() / float64(index+1)
			tenant.Contracts = []config.Contract{{Model: "sim", FloorRPS: uint32(math.Ceil(floor)), DeadlineMS: 1000}}
		}
		tenants.Tenants = append(tenants.Tenants, tenant)
	}
	path := filepath.Join(o.directory, "tenants.yaml")
	data, err := json.Marshal(tenants) // JSON is YAML.
	if err == nil {
		err = os.WriteFile(path, data, 0o600)
	}
	if err != nil {
		return err
	}
	cluster, err := devcluster.Start(
		ctx,
		devcluster.Options{
			Directory:         filepath.Join(o.directory, "cluster"),
			Executable:        o.executable,
			TenantsFile:       path,
			Gateways:          o.proxyCount,
			Workers:           workerCount,
			WorkersPerProcess: workerCount / 4,
			Slots:             3*connectionCount/workerCount + 1,
			ServiceTimeMS:     float64(backendDelay.Milliseconds()),
			Warnings:          os.Stderr,
			ExtraArguments: map[string][]string{
				"gateway": {fmt.Sprint("--gomaxprocs=", o.threadCount)},
				"worker": {"--gomaxprocs=1", "--prefill-share=0", "--noise-sigma=0",
					"--tail-probability=0", "--worker-spread=0", "--phase-spread=0", "--drift=0", "--contention=0"},
			},
		},
	)
	if err != nil {
		return err
	}
	defer func() { _ = cluster.Stop() }()
	file := cluster.GetFile()
	var apiKeys []string
	for _, tenant := range tenants.Tenants {
		apiKeys = append(apiKeys, file.APIKeys[tenant.Name])
	}
	load := newProxyLoad("floorguard", o, apiKeys)
	for _, node := range file.Nodes {
		load.pidsByRole[string(node.Role)] = append(load.pidsByRole[string(node.Role)], node.PID)
		if node.Role == pki.RoleGateway {
			load.addresses = append(load.addresses, node.Address)
		}
	}
	_, err = load.run(ctx, o)
	return err
}
