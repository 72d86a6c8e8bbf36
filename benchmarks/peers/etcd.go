package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	etcdMemberCount = 3
	writeInterval   = 5 * time.Millisecond
)

var etcdClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

type etcdCluster struct {
	options *options
	ports   []string // the members' client ports, then their peer ports
	members [etcdMemberCount]server
}

// measureEtcd kills or pauses the leader of three members with pre-vote, while writes go to both followers.
func measureEtcd(ctx context.Context, o *options) (err error) {
	c := &etcdCluster{options: o}
	if c.ports, err = allocatePorts(2 * etcdMemberCount); err != nil {
		return err
	}
	for index := range c.members {
		defer func() { c.members[index].kill() }()
		if err := c.startMember(index); err != nil {
			return err
		}
	}
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		var stalls []time.Duration
		for range o.trialCount {
			stall, err := c.runTrial(ctx, signal)
			if err != nil {
				return err
			}
			stalls = append(stalls, stall.Round(time.Millisecond))
		}
		if slices.Sort(stalls); len(stalls) > 0 {
			fmt.Printf("etcd, election timeout %s, leader %s: write stall min %s, median %s, max %s in %d trials\n",
				o.electionTimeout, signal, stalls[0], stalls[len(stalls)/2], stalls[len(stalls)-1], len(stalls))
		}
	}
	return nil
}

func (c *etcdCluster) getURL(index int) string { return "http://127.0.0.1:" + c.ports[index] }

func (c *etcdCluster) startMember(index int) (err error) {
	var peers []string
	for member := range c.members {
		peers = append(peers, fmt.Sprintf("%d=%s", member, c.getURL(etcdMemberCount+member)))
	}
	name, peerURL, timeout := fmt.Sprint(index), c.getURL(etcdMemberCount+index), c.options.electionTimeout.Milliseconds()
	c.members[index], err = startServer(filepath.Join(c.options.directory, name), "etcd", "--name", name, "--pre-vote",
		"--listen-client-urls", c.getURL(index), "--advertise-client-urls", c.getURL(index), "--listen-peer-urls", peerURL,
		"--initial-advertise-peer-urls", peerURL, "--initial-cluster", strings.Join(peers, ","),
		"--election-timeout", fmt.Sprint(timeout), "--heartbeat-interval", fmt.Sprint(timeout/10))
	return err
}

func (c *etcdCluster) callMember(ctx context.Context, index int, path, body string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.getURL(index)+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := etcdClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	data, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("member %d: %s: %s", index, response.Status, data)
	}
	return data, err
}

func (c *etcdCluster) writeKey(ctx context.Context, index int) error {
	_, err := c.callMember(ctx, index, "/v3/kv/put", `{"key":"a2V5","value":"dmFsdWU="}`)
	return err
}

// findLeader fails unless every member takes a write.
func (c *etcdCluster) findLeader(ctx context.Context) (leader int, err error) {
	leader = -1
	for index := range c.members {
		var status struct {
			Header struct {
				MemberID string `json:"member_id"`
			} `json:"header"`
			Leader string `json:"leader"`
		}
		if err := c.writeKey(ctx, index); err != nil {
			return 0, err
		}
		data, err := c.callMember(ctx, index, "/v3/maintenance/status", "{}")
		if err := errors.Join(err, json.Unmarshal(data, &status)); err != nil {
			return 0, err
		}
		if status.Leader == status.Header.MemberID {
			leader = index
		}
	}
	if leader < 0 {
		return 0, errors.New("no member leads")
	}
	return leader, nil
}

// runTrial returns the time from the signal until a write that started after it succeeds.
func (c *etcdCluster) runTrial(ctx context.Context, signal syscall.Signal) (stall time.Duration, err error) {
	var leader int
	time.Sleep(c.options.electionTimeout/2 + rand.N(c.options.electionTimeout/2)) // Vary the phase of the heartbeats.
	if err := waitUntil(ctx, func() (err error) { leader, err = c.findLeader(ctx); return err }); err != nil {
		return 0, err
	}
	if err := c.members[leader].Process.Signal(signal); err != nil {
		return 0, err
	}
	start := time.Now()
	writeContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	var writes sync.WaitGroup
	var firstSuccess sync.Once
	for count := 0; writeContext.Err() == nil; count++ {
		time.Sleep(writeInterval)
		writes.Go(func() {
			if c.writeKey(writeContext, (leader+1+count%2)%etcdMemberCount) == nil {
				firstSuccess.Do(func() { stall = time.Since(start); cancel() })
			}
		})
	}
	if writes.Wait(); stall == 0 {
		return 0, fmt.Errorf("no write succeeded after the leader was %s: %w", signal, writeContext.Err())
	}
	if signal == syscall.SIGSTOP {
		return stall, c.members[leader].Process.Signal(syscall.SIGCONT)
	}
	c.members[leader].kill()
	return stall, c.startMember(leader)
}
