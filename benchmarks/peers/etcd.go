package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
)

const (
	etcdMemberCount = 3
	writeInterval   = 5 * time.Millisecond
)

var etcdClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

type etcdCluster struct {
	options    *options
	ports      []string // the members' client ports, then their proxies' ports, then their peer ports
	members    [etcdMemberCount]server
	memberIDs  [etcdMemberCount]atomic.Uint64
	isolatedID atomic.Uint64 // of the member that the proxies cut off, or zero
}

// measureEtcd injects each fault into the leader of three members with pre-vote, while writes go to both followers.
func measureEtcd(ctx context.Context, o *options) (err error) {
	c := &etcdCluster{options: o}
	if c.ports, err = allocatePorts(3 * etcdMemberCount); err != nil {
		return err
	}
	for index := range c.members {
		listener, err := net.Listen("tcp", "127.0.0.1:"+c.ports[etcdMemberCount+index])
		if err != nil {
			return err
		}
		go c.servePeerProxy(ctx, listener, index)
		defer func() { c.members[index].kill(); _ = listener.Close() }()
		if err := c.startMember(index); err != nil {
			return err
		}
	}
	for _, fault := range etcdFaults {
		var stalls []time.Duration
		for range o.trialCount {
			stall, err := c.runTrial(ctx, fault)
			if err != nil {
				return err
			}
			stalls = append(stalls, stall.Round(time.Millisecond))
		}
		slices.Sort(stalls)
		if len(stalls) > 0 {
			fmt.Printf("etcd, election timeout %s, leader %s: write stall min %s, median %s, max %s in %d trials\n",
				o.electionTimeout, fault.name, stalls[0], stalls[len(stalls)/2], stalls[len(stalls)-1], len(stalls))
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
	name := fmt.Sprint(index)
	peerURL := c.getURL(etcdMemberCount + index)
	timeout := c.options.electionTimeout.Milliseconds()
	c.members[index], err = startServer(
		filepath.Join(c.options.directory, name),
		"etcd",
		"--name",
		name,
		"--pre-vote",
		"--listen-client-urls",
		c.getURL(index),
		"--advertise-client-urls",
		c.getURL(index),
		"--listen-peer-urls",
		c.getURL(2*etcdMemberCount+index),
		"--initial-advertise-peer-urls",
		peerURL,
		"--initial-cluster",
		strings.Join(peers, ","),
		"--election-timeout",
		fmt.Sprint(timeout),
		"--heartbeat-interval",
		fmt.Sprint(timeout/10),
	)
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
				MemberID uint64 `json:"member_id,string"`
			} `json:"header"`
			Leader uint64 `json:"leader,string"`
		}
		if err := c.writeKey(ctx, index); err != nil {
			return 0, err
		}
		data, err := c.callMember(ctx, index, "/v3/maintenance/status", "{}")
		if err := errors.Join(err, json.Unmarshal(data, &status)); err != nil {
			return 0, err
		}
		c.memberIDs[index].Store(status.Header.MemberID)
		if status.Leader == status.Header.MemberID {
			leader = index
		}
	}
	if leader < 0 {
		return 0, errors.New("no member leads")
	}
	return leader, nil
}

// runTrial returns the longest time between two successful writes, from before the fault until
// writes resume.
func (c *etcdCluster) runTrial(ctx context.Context, fault etcdFault) (stall time.Duration, err error) {
	var leader int
	time.Sleep(c.options.electionTimeout/2 + rand.N(c.options.electionTimeout/2)) // Vary the phase of the heartbeats.
	if err := wait.Retry(
		ctx,
		startTimeout,
		pollInterval,
		func() (err error) { leader, err = c.findLeader(ctx); return err },
	); err != nil {
		return 0, err
	}
	lastSuccess := time.Now()
	revert, err := fault.inject(c, leader)
	if err != nil {
		return 0, err
	}
	writeContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	var writes sync.WaitGroup
	var mutex sync.Mutex // protects stall and lastSuccess
	for count := 0; writeContext.Err() == nil; count++ {
		time.Sleep(writeInterval)
		writes.Go(func() {
			if c.writeKey(writeContext, (leader+1+count%2)%etcdMemberCount) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				stall, lastSuccess = max(stall, time.Since(lastSuccess)), time.Now()
				if stall > c.options.electionTimeout/2 {
					cancel()
				}
			}
		})
	}
	writes.Wait()
	if stall <= c.options.electionTimeout/2 {
		err = fmt.Errorf("fault %s caused no stall, or no write succeeded after it: %w", fault.name, writeContext.Err())
	}
	return stall, errors.Join(err, revert())
}
