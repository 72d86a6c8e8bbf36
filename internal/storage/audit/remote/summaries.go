package remote

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
)

const (
	summaryInterval = time.Minute
	// A follower builds in a fifth of one core, which is enough for 300,000 requests/s. Readers prefer followers, so a
	// leader takes only a fiftieth. A query builds what it still lacks.
	followerIdleRatio, leaderIdleRatio = 4, 49
)

// RunSummaryBuilder stores the summaries of the sealed segments of the hosted groups until ctx is cancelled.
func RunSummaryBuilder(ctx context.Context, config HandlerConfig) {
	var builders sync.WaitGroup
	defer builders.Wait()
	builders.Go(func() {
		if wait.Sleep(ctx, summaryInterval) {
			runGroupBuilder(ctx, config, protocol.ControlGroup)
		}
	})
	// Each shard has its own builder, so that a leader's backlog delays no other.
	for shardCount := 0; wait.Sleep(ctx, summaryInterval); {
		for ; shardCount < len(config.GetCatalog().Shards); shardCount++ {
			group := protocol.ShardID(shardCount).Group()
			builders.Go(func() { runGroupBuilder(ctx, config, group) })
		}
	}
}

func runGroupBuilder(ctx context.Context, config HandlerConfig, group uint32) {
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, summaryInterval) {
		replica := config.GetReplica(group)
		if replica == nil || replica.GetStatus().Recovering {
			continue
		}
		err := config.Contracts.BuildSummaries(ctx, group, func(step func() error) error {
			if config.GetReplica(group) != replica {
				return errors.New("the guard no longer hosts the group")
			}
			start := time.Now()
			err := step()
			idleTime := followerIdleRatio * time.Since(start)
			if replica.GetStatus().Leader == config.Member {
				idleTime = leaderIdleRatio * time.Since(start)
			}
			wait.Sleep(ctx, idleTime)
			return err
		})
		if err != nil && ctx.Err() == nil {
			slog.Info("building the audit log's summaries is postponed", "group", protocol.GetGroupName(group), "error", err)
		}
	}
}

// serveSummary passes the parameters first and last, and the group's Summaries, to read.
func (h *handler) serveSummary(
	request *http.Request,
	group uint32,
	read func(summaries audit.Summaries, first, last uint64) []byte,
) ([]byte, error) {
	first, firstError := parseIndex(request, "first")
	last, lastError := parseIndex(request, "last")
	if err := errors.Join(firstError, lastError); err != nil {
		return nil, err
	}
	segments, err := h.getListing(request.Context(), group, last)
	if err != nil {
		return nil, err
	}
	if segments[0].Summaries == nil {
		return nil, fmt.Errorf("%s has no summaries", protocol.GetGroupName(group))
	}
	if err := h.reads.Acquire(request.Context(), 1); err != nil {
		return nil, err
	}
	defer h.reads.Release(1)
	return read(segments[0].Summaries, first, last), nil
}

// serveRollup returns an empty body if the range has no rollup.
func (h *handler) serveRollup(request *http.Request, group uint32) ([]byte, error) {
	return h.serveSummary(request, group, func(summaries audit.Summaries, first, last uint64) []byte {
		return summaries.ReadRollup(request.Context(), first, last)
	})
}

func (h *handler) serveMayContain(request *http.Request, group uint32) ([]byte, error) {
	var hashes []uint64
	// The last part of an excessive list has a comma, and so does not parse.
	for _, text := range strings.SplitN(request.URL.Query().Get("hashes"), ",", audit.MaxFilterHashes) {
		hash, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("parameter hashes: %w", err)
		}
		hashes = append(hashes, hash)
	}
	return h.serveSummary(request, group, func(summaries audit.Summaries, first, last uint64) []byte {
		return strconv.AppendBool(nil, summaries.MayContain(request.Context(), first, last, hashes))
	})
}

// clusterSummaries is the audit.Summaries of a group's replicas.
type clusterSummaries struct {
	source   *Source
	replicas *replicaList
	group    uint32
	// prunedIndex precedes the first listed segment.
	prunedIndex uint64
}

// getBody returns the response of the replica at url, or nil.
func (c clusterSummaries) getBody(ctx context.Context, url, resource string) []byte {
	readContext, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	body, err := c.source.get(readContext, url, c.group, resource)
	if err != nil && ctx.Err() == nil && !errors.Is(err, errPermanent) {
		c.replicas.moveToEnd(url)
	}
	return body
}

// ReadRollup implements audit.Summaries. The entries can replace any rollup but that of the pruned ones, so only for
// that it asks more than the preferred replica.
func (c clusterSummaries) ReadRollup(ctx context.Context, firstIndex, lastIndex uint64) []byte {
	for _, url := range c.replicas.getURLs() {
		body := c.getBody(ctx, url, fmt.Sprintf("rollup?first=%d&last=%d", firstIndex, lastIndex))
		if len(body) > 0 || lastIndex > c.prunedIndex {
			return body
		}
	}
	return nil
}

// MayContain implements audit.Summaries.
func (c clusterSummaries) MayContain(ctx context.Context, firstIndex, lastIndex uint64, hashes []uint64) bool {
	texts := make([]string, len(hashes))
	for index, hash := range hashes {
		texts[index] = strconv.FormatUint(hash, 10)
	}
	resource := fmt.Sprintf("may-contain?first=%d&last=%d&hashes=%s", firstIndex, lastIndex, strings.Join(texts, ","))
	return string(c.getBody(ctx, c.replicas.getURLs()[0], resource)) != "false"
}
