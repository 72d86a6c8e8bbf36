package main

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/floorguard/floorguard/internal/base/wait"
)

// decisionScript takes the request ID, counts the tenant's window and appends an audit record. Unlike a
// shard, it places nothing on a worker and records no outcome.
const decisionScript = `
if not redis.call('SET', KEYS[1], 1, 'NX', 'EX', 86400) then return -1 end
local count = redis.call('INCR', KEYS[2])
if count == 1 then redis.call('EXPIRE', KEYS[2], 10) end
redis.call('XADD', KEYS[3], '*', 'id', KEYS[1], 'assured', count <= tonumber(ARGV[1]) and 1 or 0)
return count`

func callRedis(port string, arguments ...string) (string, error) {
	output, err := exec.Command("redis-cli", append([]string{"-e", "-h", "127.0.0.1", "-p", port}, arguments...)...).
		CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("redis-cli %s: %w: %s", arguments[0], err, output)
	}
	return strings.TrimSpace(string(output)), nil
}

func appendCommand(buffer []byte, arguments ...string) []byte {
	buffer = fmt.Appendf(buffer, "*%d\r\n", len(arguments))
	for _, argument := range arguments {
		buffer = fmt.Appendf(buffer, "$%d\r\n%s\r\n", len(argument), argument)
	}
	return buffer
}

// measureRedis runs a primary and two replicas that sync every write, without snapshots, rewrites or TLS.
func measureRedis(ctx context.Context, o *options) error {
	ports, err := allocatePorts(3)
	if err != nil {
		return err
	}
	var pids []int
	for index, port := range ports {
		argv := []string{
			"redis-server",
			"--bind",
			"127.0.0.1",
			"--port",
			port,
			"--appendonly",
			"yes",
			"--appendfsync",
			"always",
			"--save",
			"",
			"--auto-aof-rewrite-percentage",
			"0",
			"--repl-diskless-sync-delay",
			"0",
		}
		if index > 0 {
			argv = append(argv, "--replicaof", "127.0.0.1", ports[0])
		}
		started, err := startServer(filepath.Join(o.directory, port), argv...)
		if err != nil {
			return err
		}
		defer started.kill()
		pids = append(pids, started.Process.Pid)
	}
	if err := wait.Retry(ctx, startTimeout, pollInterval, func() error {
		info, err := callRedis(ports[0], "INFO", "replication")
		if err == nil && strings.Count(info, "state=online") < 2 {
			err = fmt.Errorf("the replicas are not online: %s", info)
		}
		return err
	}); err != nil {
		return err
	}
	scriptHash, err := callRedis(ports[0], "SCRIPT", "LOAD", decisionScript)
	if err != nil {
		return err
	}
	load := closedLoop{
		name:                  "redis",
		addresses:             []string{"127.0.0.1:" + ports[0]},
		connectionCount:       cmp.Or(o.connectionCount, 64),
		operationsPerExchange: o.pipelineDepth,
		pidsByRole:            map[string][]int{"primary": pids[:1], "replicas": pids[1:]},
		newClient:             func(conn net.Conn) func() error { return newRedisClient(conn, scriptHash, o.pipelineDepth) },
	}
	decisionCount, err := load.run(ctx, o)
	if err != nil {
		return err
	}
	length, err := callRedis(ports[0], "XLEN", "audit")
	if err == nil && length != strconv.Itoa(decisionCount) {
		err = fmt.Errorf("the audit stream has %s records, expected %d", length, decisionCount)
	}
	return err
}

// newRedisClient pipelines script calls, and waits until a majority has synced them.
func newRedisClient(conn net.Conn, scriptHash string, pipelineDepth int) func() error {
	reader, tenants := bufio.NewReader(conn), newTenantSource()
	var buffer []byte
	return func() error {
		buffer = buffer[:0]
		for range pipelineDepth {
			tenant := strconv.FormatUint(tenants.Uint64(), 10) + ":"
			buffer = appendCommand(
				buffer,
				"EVALSHA",
				scriptHash,
				"3",
				tenant+uuid.NewString(),
				tenant+strconv.FormatInt(time.Now().Unix(), 10),
				"audit",
				"1000",
			)
		}
		buffer = appendCommand(buffer, "WAITAOF", "1", "1", "0")
		if _, err := conn.Write(buffer); err != nil {
			return err
		}
		// Each call returns a positive integer, and WAITAOF an array of two.
		for range pipelineDepth + 3 {
			if line, err := reader.ReadSlice('\n'); err != nil {
				return err
			} else if line[0] != ':' && line[0] != '*' || line[1] < '1' {
				return fmt.Errorf("unexpected reply %q", line)
			}
		}
		return nil
	}
}
