package remote

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

const (
	defaultLeaderTimeout = 10 * time.Second
	probeTimeout         = 2 * time.Second
	// connectTimeout ends a dial or a handshake, which outlives the request that started it.
	connectTimeout = 5 * time.Second
	// followerWait is how long a probe waits for other guards after the leader's answer.
	followerWait = 50 * time.Millisecond
	readTimeout  = time.Minute
	maxBodyBytes = 1 << 30
)

// These are the HTTP statuses of wal.ErrCorrupt and audit.ErrPruned.
const statusCorrupt, statusPruned = http.StatusInternalServerError, http.StatusGone

// errPermanent marks a refusal, such as of the token, that no retry can change.
var errPermanent = errors.New("request refused")

// Config tells how to reach a cluster.
type Config struct {
	// URLs are the admin URLs of one or more guards.
	URLs   []string
	Client *http.Client
	Token  string
	// LeaderTimeout bounds the wait for a group to have a leader. The default is 10 s.
	LeaderTimeout time.Duration
	// HasAllReplicas says that URLs has every replica of the groups that are read, so no other guard is asked.
	HasAllReplicas bool
}

// revocationQueryTimeout leaves a probe time for its own request if the other guards are silent.
const revocationQueryTimeout = time.Second

// NewConfig returns the configuration for the cluster of a cluster file.
func NewConfig(file *clusterfile.File) (Config, error) {
	tlsConfig, err := pki.LoadAnonymousClientConfig(file.CAFile, pki.RoleGuard)
	if err != nil {
		return Config{}, err
	}
	config := Config{Token: file.AdminToken, Client: &http.Client{
		Transport: &http.Transport{
			DialTLSContext: pki.NewGuardVerifier(tlsConfig, file.ListKnownAdminURLs(), revocationQueryTimeout).
				NewDialer(tlsConfig, connectTimeout),
			MaxIdleConnsPerHost: 16,
			IdleConnTimeout:     10 * time.Second,
		},
	}}
	for _, node := range file.ListNodes(pki.RoleGuard) {
		config.URLs = append(config.URLs, node.AdminURL)
	}
	return config, nil
}

// Open returns the cluster's history, with every record that was acknowledged before the call.
func Open(ctx context.Context, config Config) (*audit.Log, error) {
	return audit.Open(ctx, NewSource(config))
}

// Source is an audit.Source of a running cluster.
type Source struct {
	config Config
	// prefersRelay is set while the members answer through a configured guard after they failed to answer directly.
	prefersRelay atomic.Bool
}

// NewSource returns a Source. It makes no request.
func NewSource(config Config) *Source { return &Source{config: config} }

func (s *Source) get(ctx context.Context, guardURL string, group uint32, resource string) ([]byte, error) {
	request, err := http.NewRequestWithContext(
		ctx,
		http.MethodGet,
		fmt.Sprintf("%s%s%d/%s", strings.TrimSuffix(guardURL, "/"), pathPrefix, group, resource),
		nil,
	)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errPermanent, err)
	}
	request.Header.Set("Authorization", "Bearer "+s.config.Token)
	response, err := s.config.Client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, 1024)) // The status is the error.
		err := fmt.Errorf("%s: %s: %s", guardURL, response.Status, strings.TrimSpace(string(message)))
		if response.StatusCode == statusPruned {
			err = fmt.Errorf("%w: %w", audit.ErrPruned, err)
		} else if response.StatusCode < http.StatusInternalServerError {
			err = fmt.Errorf("%w: %w", errPermanent, err)
		} else if response.StatusCode == statusCorrupt {
			err = fmt.Errorf("%w: %w", wal.ErrCorrupt, err)
		}
		return nil, err
	}
	if response.ContentLength < 0 || response.ContentLength > maxBodyBytes {
		return nil, fmt.Errorf(
			"%s: Content-Length %d is not between 0 and %d",
			guardURL,
			response.ContentLength,
			maxBodyBytes,
		)
	}
	body := make([]byte, response.ContentLength)
	if _, err := io.ReadFull(response.Body, body); err != nil {
		return nil, fmt.Errorf("%s: truncated response: %w", guardURL, err)
	}
	return body, nil
}

func (s *Source) getJSON(ctx context.Context, guardURL string, group uint32, resource string, result any) error {
	body, err := s.get(ctx, guardURL, group, resource)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, result)
}

// probe is one guard's answer about a group.
type probe struct {
	url string
	readIndexResponse
	err error
}

// getRank orders replicas for reading: followers, so as to spare the leader, then the leader, then the silent.
func (p probe) getRank() int {
	switch {
	case p.err != nil:
		return 2
	case p.Index != 0:
		return 1
	default:
		return 0
	}
}

// probeGuards asks the configured guards. Those may have been replaced, or be only some of the members, so it also asks
// the members that they name, directly or through a configured guard, and keeps the best set of answers. It omits the
// guards that do not host the group. With isQuick it returns soon after the leader's answer.
func (s *Source) probeGuards(ctx context.Context, group uint32, isQuick bool) []probe {
	probes := s.probeURLs(ctx, s.config.URLs, group, isQuick)
	var members, relayed []string
	for _, result := range probes {
		for _, address := range result.AdminAddresses {
			if !slices.Contains(members, "https://"+address) {
				members = append(members, "https://"+address)
				relayed = append(relayed, strings.TrimSuffix(result.url, "/")+relayPrefix+address)
			}
		}
	}
	isSufficient := func() bool { return hasLeader(probes) && (isQuick || countAnswers(probes) >= len(members)) }
	// improve replaces probes with the answers of urls, unless those are worse.
	improve := func(urls []string) {
		discovered := s.probeURLs(ctx, urls, group, isQuick)
		if hasLeader(discovered) && !hasLeader(probes) ||
			hasLeader(discovered) == hasLeader(probes) && countAnswers(discovered) > countAnswers(probes) {
			probes = discovered
		}
	}
	if !s.config.HasAllReplicas &&
		slices.ContainsFunc(members, func(url string) bool { return !slices.Contains(s.config.URLs, url) }) {
		// The members' addresses may be unreachable from here, as behind a forwarded port.
		if !isSufficient() && !s.prefersRelay.Load() {
			improve(members)
		}
		if !isSufficient() {
			improve(relayed)
			s.prefersRelay.Store(isSufficient())
		}
	}
	return slices.DeleteFunc(probes, func(p probe) bool { return p.err == nil && !p.Hosted })
}

func hasLeader(probes []probe) bool {
	return slices.ContainsFunc(probes, func(p probe) bool { return p.Index != 0 })
}

func countAnswers(probes []probe) (count int) {
	for _, result := range probes {
		if result.err == nil {
			count++
		}
	}
	return count
}

// probeURLs asks urls at once.
func (s *Source) probeURLs(ctx context.Context, urls []string, group uint32, isQuick bool) []probe {
	probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	probes := make([]probe, len(urls))
	var requests sync.WaitGroup
	for position, url := range urls {
		requests.Go(func() {
			result := &probes[position]
			result.url = url
			result.err = s.getJSON(probeContext, url, group, "read-index", &result.readIndexResponse)
			if result.Index != 0 && isQuick {
				time.AfterFunc(followerWait, cancel)
			}
		})
	}
	requests.Wait()
	return probes
}

// ListSegments implements audit.Source. The segments hold every entry that was committed before the call.
func (s *Source) ListSegments(ctx context.Context, group uint32) (segments []audit.Segment, err error) {
	err = s.retryUntilLeaderTimeout(ctx, func() (err error) {
		segments, err = s.listSegmentsOnce(ctx, group)
		return err
	})
	return segments, err
}

// retryUntilLeaderTimeout repeats attempt until it succeeds or returns errPermanent.
func (s *Source) retryUntilLeaderTimeout(ctx context.Context, attempt func() error) error {
	deadline := time.Now().Add(cmp.Or(s.config.LeaderTimeout, defaultLeaderTimeout))
	for {
		if err := attempt(); err == nil || errors.Is(err, errPermanent) || time.Now().After(deadline) {
			return err
		}
		if !wait.Sleep(ctx, 100*time.Millisecond) {
			return ctx.Err()
		}
	}
}

// findReplicas returns the replicas in order of preference, and an index at or above every committed entry.
func (s *Source) findReplicas(ctx context.Context, group uint32) (probes []probe, through uint64, err error) {
	probes = s.probeGuards(ctx, group, true)
	slices.SortStableFunc(probes, func(a, b probe) int { return cmp.Compare(a.getRank(), b.getRank()) })
	var failures []error
	for _, result := range probes {
		through, failures = max(through, result.Index), append(failures, result.err)
	}
	if err := errors.Join(failures...); through == 0 && errors.Is(err, errPermanent) {
		return nil, 0, failures[slices.IndexFunc(failures, func(err error) bool { return errors.Is(err, errPermanent) })]
	} else if through == 0 {
		return nil, 0, errors.Join(
			errors.New("no guard is the leader with a majority; --data-dir reads a guard's disk without one"),
			err,
		)
	}
	return probes, through, nil
}

func (s *Source) listSegmentsOnce(ctx context.Context, group uint32) ([]audit.Segment, error) {
	probes, through, err := s.findReplicas(ctx, group)
	if err != nil {
		return nil, err
	}
	var failures []error
	var best []indexRange
	var urls []string // the replica of best first
	for _, result := range probes {
		urls = append(urls, result.url)
		if best != nil && (best[0].First == 1 || result.err != nil) { // Otherwise another replica may have pruned less.
			continue
		}
		var ranges []indexRange
		listContext, cancel := context.WithTimeout(ctx, readTimeout)
		err := s.getJSON(listContext, result.url, group, fmt.Sprintf("segments?through=%d", through), &ranges)
		cancel()
		failures = append(failures, err)
		if err == nil && len(ranges) > 0 && (best == nil || ranges[0].First < best[0].First) {
			best = ranges
			urls[0], urls[len(urls)-1] = result.url, urls[0]
		}
	}
	if best == nil {
		return nil, errors.Join(errors.New("no replica can list its log"), errors.Join(failures...))
	}
	replicas := &replicaList{urls: urls}
	segments := make([]audit.Segment, len(best))
	for position, bounds := range best {
		segments[position] = audit.Segment{FirstIndex: bounds.First, LastIndex: bounds.Last,
			Summaries: clusterSummaries{s, replicas, group, best[0].First - 1},
			Read:      func(ctx context.Context) ([]wal.Entry, error) { return s.readEntries(ctx, replicas, group, bounds, "") },
			ReadFirst: func(ctx context.Context) ([]wal.Entry, error) {
				return s.readEntries(ctx, replicas, group, bounds, "&head=1")
			}}
	}
	return segments, nil
}

// replicaList is a group's replicas in order of preference.
type replicaList struct {
	mutex sync.Mutex
	urls  []string
}

func (l *replicaList) getURLs() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.urls)
}

func (l *replicaList) moveToEnd(url string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.urls = append(slices.DeleteFunc(l.urls, func(other string) bool { return other == url }), url)
}

// readEntries reads a segment from the first replica that can serve it. All replicas seal at the same indexes.
func (s *Source) readEntries(
	ctx context.Context,
	replicas *replicaList,
	group uint32,
	bounds indexRange,
	options string,
) ([]wal.Entry, error) {
	var failures []error
	for _, url := range replicas.getURLs() {
		readContext, cancel := context.WithTimeout(ctx, readTimeout)
		body, err := s.get(
			readContext,
			url,
			group,
			fmt.Sprintf("entries?first=%d&last=%d%s", bounds.First, bounds.Last, options),
		)
		cancel()
		if err == nil {
			var content audit.EntryRange
			if content, err = audit.DecodeEntryRange(body); err == nil {
				return content.Entries, nil
			}
			err = errors.New(url + ": " + err.Error()) // A damaged response is no wal.ErrCorrupt of the segment.
		}
		failures = append(failures, err)
		replicas.moveToEnd(url)
	}
	err := errors.Join(failures...)
	if slices.ContainsFunc(failures, func(failure error) bool { return !errors.Is(failure, wal.ErrCorrupt) }) &&
		errors.Is(err, wal.ErrCorrupt) {
		err = errors.New(err.Error()) // It is no wal.ErrCorrupt while a replica may have an intact copy.
	}
	return nil, err
}

// Verify implements audit.Source. Each replica verifies its own disk.
func (s *Source) Verify(ctx context.Context, group uint32) ([]audit.Verification, error) {
	probes := s.probeGuards(ctx, group, false)
	results := make([]audit.Verification, len(probes))
	var requests sync.WaitGroup
	for position, result := range probes {
		requests.Go(func() {
			var copies []audit.Verification
			if result.err == nil {
				result.err = s.getJSON(ctx, result.url, group, "verify", &copies)
			}
			if result.err == nil && len(copies) == 1 {
				results[position] = copies[0]
			} else {
				results[position] = audit.Verification{Group: protocol.GetGroupName(group), Unreachable: true,
					Error: cmp.Or(result.err, errors.New("the guard has no log of this group yet")).Error()}
			}
			results[position].Location = result.url
		})
	}
	requests.Wait()
	return results, ctx.Err()
}

// ReadPrunedTickets implements audit.Source. It asks every replica, because each is pruned separately.
func (s *Source) ReadPrunedTickets(ctx context.Context, group uint32) audit.PrunedTickets {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	tickets := audit.PrunedTickets{}
	for _, result := range s.probeGuards(ctx, group, false) {
		var stored audit.PrunedTickets
		if result.err == nil && s.getJSON(ctx, result.url, group, "pruned-tickets", &stored) == nil {
			maps.Copy(tickets, stored)
		}
	}
	return tickets
}
