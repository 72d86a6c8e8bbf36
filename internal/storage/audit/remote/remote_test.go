package remote_test

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/pki/pkitest"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/audit/remote"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication"
)

// replica is a stopped replica whose disk holds all that it applied.
type replica struct {
	lastIndex uint64
	isLeader  bool
}

func (r replica) ReadIndex(context.Context) (uint64, error) {
	if !r.isLeader {
		return 0, replication.ErrNotLeader
	}
	return r.lastIndex, nil
}
func (r replica) GetStatus() replication.Status { return replication.Status{Applied: r.lastIndex} }
func (replica) Flush(context.Context) error     { return nil }

func writeHistory(t *testing.T, duration time.Duration) string {
	history, directory := audittest.NewHistory(2, 4, 2, 10), t.TempDir()
	history.AppendChange(&catalog.Change{Time: history.Catalog.Time, GatewayRegistryStart: history.Catalog.Time})
	history.AppendLoad(
		t,
		audittest.Load{
			Duration:          duration,
			EntryInterval:     20 * time.Millisecond,
			RequestsPerEntry:  2,
			Gateways:          1,
			GenerationEntries: 1000,
		},
	)
	history.Write(t, directory, 8<<10)
	return directory
}

func newGuard(t *testing.T, directory string, isLeader bool, members ...catalog.Member) http.Handler {
	return remote.NewHandler(
		remote.HandlerConfig{
			DataDirectory: directory,
			Contracts:     audit.NewTimelineCache(directory),
			GetCatalog:    func() *catalog.Catalog { return &catalog.Catalog{Members: members} },
			GetReplica: func(group uint32) remote.Replica {
				segments, _ := audit.Directories{directory}.ListSegments(t.Context(), group)
				if len(segments) == 0 {
					return nil
				}
				return replica{segments[len(segments)-1].LastIndex, isLeader}
			},
		},
	)
}

// truncateEntries cuts each response of entries in half, with a Content-Length that hides the cut.
func truncateEntries(guard http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		recorder := httptest.NewRecorder()
		guard.ServeHTTP(recorder, request)
		body := recorder.Body.Bytes()
		if strings.HasSuffix(request.URL.Path, "/entries") {
			body = body[:len(body)/2]
		}
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
		_, _ = writer.Write(body)
	})
}

func newSource(t *testing.T, guards ...http.Handler) *remote.Source {
	config := remote.Config{LeaderTimeout: time.Nanosecond}
	for _, guard := range guards {
		server := httptest.NewServer(guard)
		t.Cleanup(server.Close)
		config.URLs, config.Client = append(config.URLs, server.URL), server.Client()
	}
	return remote.NewSource(config)
}

func exportAll(t *testing.T, sources ...audit.Source) (string, error) {
	log, err := audit.Open(t.Context(), sources...)
	if err != nil {
		return "", err
	}
	var output bytes.Buffer
	err = log.Export(t.Context(), audit.Query{}, &output)
	return output.String(), err
}

func TestClusterReadEqualsOfflineRead(t *testing.T) {
	t.Parallel()
	current := writeHistory(t, 4*time.Second)
	pruned := writeHistory(t, 4*time.Second)
	archive := t.TempDir()
	_, err := audit.Archive(t.Context(), pruned, archive)
	require.NoError(t, err)
	_, err = audit.Prune(t.Context(), pruned, archive)
	require.NoError(t, err)
	expected, err := exportAll(t, audit.Directories{current})
	require.NoError(t, err)

	leader := newGuard(t, current, true)
	for name, sources := range map[string][]audit.Source{
		"lagging follower":    {newSource(t, newGuard(t, writeHistory(t, 2*time.Second), false), leader)},
		"truncating follower": {newSource(t, truncateEntries(newGuard(t, current, false)), leader)},
		"pruned follower":     {newSource(t, newGuard(t, pruned, false), leader)},
		"archive and cluster": {audit.Directories{archive}, newSource(t, newGuard(t, pruned, true))},
	} {
		actual, err := exportAll(t, sources...)
		require.NoError(t, err, name)
		require.True(t, expected == actual, name)
	}
}

func TestClusterReadFailsRatherThanOmits(t *testing.T) {
	t.Parallel()
	directory := writeHistory(t, time.Second)
	for expected, guard := range map[string]http.Handler{
		"truncated":              truncateEntries(newGuard(t, directory, true)),
		"no guard is the leader": newGuard(t, directory, false),
		"401 Unauthorized":       http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusUnauthorized) }),
	} {
		_, err := exportAll(t, newSource(t, guard))
		require.ErrorContains(t, err, expected)
	}
}

func TestArchiveOfAnotherClusterIsRefused(t *testing.T) {
	other := t.TempDir()
	audittest.NewHistory(2, 5, 2).Write(t, other, 8<<10)
	_, err := exportAll(t, audit.Directories{other}, newSource(t, newGuard(t, writeHistory(t, time.Second), true)))
	require.ErrorContains(t, err, "another cluster")
}

func TestVerifyListsEveryReplica(t *testing.T) {
	directory := writeHistory(t, time.Second)
	results, err := audit.Verify(t.Context(), newSource(t, newGuard(t, directory, true), newGuard(t, directory, false)))
	require.NoError(t, err)
	require.NoError(t, results.Err())
	require.Len(t, results, 6)
}

func TestHandshakeWithAPausedGuardEnds(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0") // The kernel accepts, and nothing answers.
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	config, err := remote.NewConfig(&clusterfile.File{CAFile: pkitest.NewAuthority(t).File})
	require.NoError(t, err)
	config.Client.Timeout = time.Minute
	_, err = config.Client.Get("https://" + listener.Addr().String())
	require.ErrorContains(t, err, "TLS handshake timeout")
}

func TestFollowerLeadsToTheLeaderAfterGuardsWereReplaced(t *testing.T) {
	directory := writeHistory(t, time.Second)
	leader := httptest.NewTLSServer(newGuard(t, directory, true))
	defer leader.Close()
	follower := httptest.NewTLSServer(
		newGuard(t, directory, false, catalog.Member{AdminAddress: leader.Listener.Addr().String()}),
	)
	defer follower.Close()
	source := remote.NewSource(
		remote.Config{URLs: []string{follower.URL}, Client: follower.Client(), LeaderTimeout: time.Nanosecond},
	)
	segments, err := source.ListSegments(t.Context(), protocol.ControlGroup)
	require.NoError(t, err)
	require.NotEmpty(t, segments)
}
