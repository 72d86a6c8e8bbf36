package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

const (
	startTimeout = 30 * time.Second
	pollInterval = 20 * time.Millisecond
	tenant       = "acme"
)

// nginxConfig takes the upstream's address and the own one. Bodies stay in memory, and tokens are passed on at once.
const nginxConfig = `daemon off; master_process off; worker_rlimit_nofile 16384; pid nginx.pid; error_log stderr crit;
events { worker_connections 16384; }
http {
  access_log off; keepalive_requests 1000000; client_max_body_size 8m; client_body_buffer_size 8m;
  client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi;
  uwsgi_temp_path uwsgi; scgi_temp_path scgi;
  upstream backend { server %s; keepalive 4096; keepalive_requests 1000000; }
  server {
    listen %s reuseport backlog=4096;
    location / {
      proxy_pass http://backend; proxy_http_version 1.1; proxy_set_header Connection "";
      proxy_buffering off; proxy_buffer_size 64k; proxy_buffers 4 64k;
    }
  }
}`

func startNginx(ctx context.Context, directory, backendURL string, processCount int) (s system, err error) {
	var processes []*exec.Cmd
	s.stop = func() (err error) {
		for _, process := range processes {
			err = errors.Join(err, process.Process.Kill())
			_ = process.Wait() // It reports the signal.
		}
		return err
	}
	upstream := strings.TrimPrefix(backendURL, "http://")
	for _, pids := range []*[]int{&s.backPIDs, &s.frontPIDs} {
		address, err := findFreeAddress()
		for len(*pids) < processCount && err == nil {
			var process *exec.Cmd
			process, err = startNginxProcess(filepath.Join(directory, fmt.Sprint(len(processes))), upstream, address)
			if err == nil {
				processes = append(processes, process)
				*pids = append(*pids, process.Process.Pid)
				err = waitForListener(ctx, address)
			}
		}
		if err != nil {
			return s, errors.Join(err, s.stop())
		}
		upstream = address
	}
	s.url = "http://" + upstream
	return s, nil
}

func findFreeAddress() (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), listener.Close()
}

func startNginxProcess(directory, upstream, address string) (*exec.Cmd, error) {
	path := filepath.Join(directory, "nginx.conf")
	err := errors.Join(
		os.Mkdir(directory, 0o700),
		os.WriteFile(path, fmt.Appendf(nil, nginxConfig, upstream, address), 0o600),
	)
	if err != nil {
		return nil, err
	}
	command := exec.Command("nginx", "-p", directory, "-e", "stderr", "-c", path)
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

// startFloorguard runs one guard, one gateway and one worker with default flags, and enough slots
// that nothing is refused.
func startFloorguard(ctx context.Context, directory, executable, backendURL string, w *workload) (s system, err error) {
	path := filepath.Join(directory, "tenants.yaml")
	if err := os.WriteFile(path, fmt.Appendf(nil, "tenants: [{name: %s}]", tenant), 0o600); err != nil {
		return s, err
	}
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Directory: filepath.Join(
			directory,
			"cluster",
		),
		Executable:  executable,
		TenantsFile: path,
		Guards:      1,
		Gateways:    1,
		Workers:     1,
		Model:       model,
		Backend:     backendURL,
		Slots:       2 * w.connectionCount,
		CapacityRPS: 20 * w.connectionCount,
		Warnings:    os.Stderr,
	})
	if err != nil {
		return s, err
	}
	file := cluster.GetFile()
	gateway := file.ListNodes(pki.RoleGateway)[0]
	return system{
		url:       gateway.URL,
		apiKey:    file.APIKeys[tenant],
		frontPIDs: []int{gateway.PID},
		backPIDs:  []int{file.ListNodes(pki.RoleWorker)[0].PID},
		stop:      cluster.Stop,
	}, nil
}
