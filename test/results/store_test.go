package results_test

import (
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/testing/s3server"
)

// settingDelay is several times what a setting needs to reach every node.
const settingDelay = time.Second

func (c cluster) applySettings(settings config.Settings) {
	client, err := admin.NewClientFromFile(c.GetFile())
	require.NoError(c, err)
	defer client.Close()
	_, err = client.Apply(c.Context(), admin.ApplyRequest{TenantsFile: config.TenantsFile{Settings: settings}})
	require.NoError(c, err)
	time.Sleep(settingDelay)
}

func (c cluster) setResultStore(value string) { c.applySettings(config.Settings{ResultStore: value}) }

// requireResult requires that the first lookup has the embeddings.
func (c cluster) requireResult(key string, inputCount int) {
	lookup := c.send(newLookup(second, assured, key), nil)
	require.EqualValues(c, inputCount, lookup.get("response.data.#").Int(), lookup)
}

func (c cluster) requireUsage(billedCount, creditedCount int) {
	usage := c.send(call{gateway: second, tenant: assured, method: http.MethodGet, path: "/v1/usage"}, nil)
	require.EqualValues(c, billedCount, usage.get("billed_requests").Int(), usage)
	require.EqualValues(c, creditedCount, usage.get("credited_requests").Int(), usage)
}

// submitUnawaitedResults leaves two asynchronous responses, and a stream and a response whose clients have left.
// It returns the function that fetches them.
func (c cluster) submitUnawaitedResults() (fetchResults func()) {
	c.submitAsync(newEmbeddings(assured, "small", 1))
	c.submitAsync(newEmbeddings(assured, "large", 500))
	stream := newStream(first, "stream", 1000)
	// The prompt delays the first token beyond the client's timeout.
	stream.body = strings.Replace(stream.body, `"a"`, `"`+strings.Repeat("word ", 40_000)+`"`, 1)
	abandoned := stream
	abandoned.key, abandoned.body = "abandoned", strings.Replace(stream.body, `"stream":true,`, "", 1)
	for _, request := range []call{stream, abandoned} {
		ctx, cancel := context.WithTimeout(c.Context(), 250*time.Millisecond)
		_, err := c.open(ctx, request) //nolint:bodyclose // There is no response.
		cancel()
		require.ErrorIs(c, err, context.DeadlineExceeded)
		c.waitUntilClosed(assured, request.key)
	}
	return func() {
		c.requireResult("small", 1)
		c.requireResult("large", 500)
		replay := c.send(stream, nil)
		require.True(c, replay.isWholeStream(), replay)
		retry := c.send(abandoned, nil)
		require.EqualValues(c, 1000, retry.get("usage.completion_tokens").Int(), retry)
		c.requireUsage(4, 0)
	}
}

func listObjects(directory string) (paths []string) {
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && entry.Name() != "marker" {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func (c cluster) waitUntilEmpty(directory string) {
	require.Eventually(c, func() bool { return len(listObjects(directory)) == 0 }, waitTimeout, 20*time.Millisecond)
}

func TestCrashLosesNoResultInTheDataDirectory(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	c := startCluster(t, 1, 5, "--data-dir", directory)
	fetchResults := c.submitUnawaitedResults()
	require.NoError(t, c.KillNode(worker))
	require.NoError(t, c.RestartNode(worker))
	require.Eventually(t, func() bool {
		paths := listObjects(directory)
		return len(paths) == 4 && !strings.Contains(strings.Join(paths, " "), "/log/")
	}, waitTimeout, 20*time.Millisecond, "the new process turns the logged results into objects")
	require.Eventually(t, func() bool {
		return c.send(newLookup(second, assured, "small"), nil).get("response").Exists()
	}, waitTimeout, 20*time.Millisecond)
	fetchResults()
	c.waitUntilEmpty(directory)
}

func TestS3ServesResultsWithoutAnyWorkerAndItsOutageDelaysNoWaitingClient(t *testing.T) {
	server := s3server.Start(t)
	c := startCluster(t, 1, 5, "--data-dir=", "--slots=4")
	c.setResultStore(server.URL)
	fetchResults := c.submitUnawaitedResults()
	require.NoError(t, c.KillNode(worker))
	fetchResults()

	require.NoError(t, c.RestartNode(worker))
	require.Eventually(t, func() bool { return c.send(newEmbeddings(assured, "", 1), nil).status == http.StatusOK },
		waitTimeout, 20*time.Millisecond)
	server.Pause()
	const asyncCount = 50 // They exceed the slots, and the worker's concurrent writes.
	for index := range asyncCount {
		request := newEmbeddings(assured, fmt.Sprint(index), 1)
		request.isAsync = true
		require.Equal(t, http.StatusAccepted, c.send(request, nil).status)
		response := c.send(newEmbeddings(assured, fmt.Sprint("awaited-", index), 1), nil)
		require.Equal(t, http.StatusOK, response.status, response)
	}
	require.Equal(t, http.StatusOK, c.send(newEmbeddings(assured, "0", 1), nil).status, "a duplicate waits")
	c.requireUsage(4+1+asyncCount+1, 0)
	server.Resume()
	for index := range asyncCount {
		c.waitUntilClosed(assured, fmt.Sprint(index))
	}
	require.NoError(t, c.SignalNode(worker, syscall.SIGTERM))
	require.Eventually(t, func() bool { return !c.IsNodeRunning(worker) }, waitTimeout, 20*time.Millisecond)
	for index := 1; index < asyncCount; index++ {
		c.requireResult(fmt.Sprint(index), 1)
	}
}

func TestSlowClientContinuesFromTheSharedStoreAfterItsWorkerHasExited(t *testing.T) {
	c := startCluster(t, 1, 5, "--data-dir=")
	c.setResultStore("file://" + t.TempDir())
	response := c.send(newEmbeddings(assured, "", 1000), func() { require.NoError(t, c.StopNode(worker, waitTimeout)) })
	require.EqualValues(t, 1000, response.get("data.#").Int(), response)
	c.requireUsage(1, 0)
}

func TestChangesOfTheStoreLoseNoResult(t *testing.T) {
	local, firstStore := t.TempDir(), t.TempDir()
	c := startCluster(t, 1, 5, "--data-dir", local)
	fetchResults := c.submitUnawaitedResults()
	c.setResultStore("file://" + firstStore)
	c.waitUntilEmpty(local)
	require.Len(t, listObjects(firstStore), 4)
	require.NoError(t, c.KillNode(worker))
	c.setResultStore("file://" + t.TempDir())
	c.setResultStore("data-dir")
	fetchResults()
}

func TestStatusShowsAFailingStoreUntilItIsRepaired(t *testing.T) {
	c, shared := startCluster(t, 1, 5), t.TempDir()
	client, err := admin.NewClientFromFile(c.GetFile())
	require.NoError(t, err)
	defer client.Close()
	waitForProblem := func(isExpected bool) {
		t.Helper()
		require.Eventually(t, func() bool {
			status, err := client.GetStatus(t.Context())
			return err == nil && isExpected == strings.Contains(fmt.Sprint(status.Problems), "cannot write to the result store")
		}, waitTimeout, 20*time.Millisecond)
	}
	directory := filepath.Join(shared, "results")
	c.setResultStore("file://" + directory)
	waitForProblem(true) // No request is needed.
	require.NoError(t, os.Mkdir(directory, 0o700))
	waitForProblem(false)

	require.NoError(t, os.Rename(directory, directory+"-moved"))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	request := newEmbeddings(assured, "async", 1)
	request.isAsync = true
	require.Equal(t, http.StatusAccepted, c.send(request, nil).status)
	waitForProblem(true)
	require.NoError(t, os.Remove(directory))
	require.NoError(t, os.Rename(directory+"-moved", directory))
	waitForProblem(false)
	c.waitUntilClosed(assured, "async")
	c.requireResult("async", 1)
}

func TestDamagedObjectIsCreditedAndExpiredOnesAreRemoved(t *testing.T) {
	t.Parallel()
	shared := t.TempDir()
	c := startCluster(t, 1, 5)
	c.setResultStore("file://" + shared)
	c.submitAsync(newEmbeddings(assured, "async", 1))
	require.NoError(t, c.KillNode(worker))
	require.NoError(t, os.Truncate(listObjects(shared)[0], 1000))
	require.NoError(t, c.RestartNode(worker))
	require.Eventually(t, func() bool {
		lookup := c.send(newLookup(second, assured, "async"), nil)
		return !lookup.get("response").Exists() && lookup.get("response_error.code").Str == "result_lost"
	}, waitTimeout, 20*time.Millisecond)
	c.requireUsage(0, 1)

	require.NoError(t, c.KillNode(worker))
	require.Len(t, listObjects(shared), 1)
	c.applySettings(config.Settings{RequestTimeout: 9 * time.Second, RequestIDRetention: 9 * time.Second})
	c.waitUntilEmpty(shared)
}
