package main

import (
	"archive/tar"
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
)

const (
	pollInterval        = 100 * time.Millisecond
	attemptFilesPattern = "attempts-*.bin"
)

// The subdirectories of the work directory. Each is also the name of an archive that a machine publishes.
const (
	initialDirectory = "initial"
	planDirectory    = "plan"
	hopsDirectory    = "hops"
	recordsDirectory = "records"
	// These are empty, and mark the progress of the run.
	started   = "started"
	connected = "connected"
	loadEnded = "load-ended"
	drained   = "drained"

	// These are not published. clusterDirectory starts as initialDirectory.
	clusterDirectory = "cluster"
	// runDirectory holds the plan and this machine's records. The coordinator adds those of the others.
	runDirectory = "run"
)

// tenantAPIDirectory, within clusterDirectory, has the certificate that the gateways present to clients.
const tenantAPIDirectory = "tenant-api"

// getReleasedMarker returns the marker with which the coordinator lets host exit.
func getReleasedMarker(host string) string { return "released-" + host }

// publication is the state of one archive of this machine.
type publication struct {
	// published is closed once the directory is complete, and downloaded once a machine has received it.
	published, downloaded chan struct{}
	markDownloaded        func()
}

func (m *machine) getPublication(name string) *publication {
	created := &publication{published: make(chan struct{}), downloaded: make(chan struct{})}
	created.markDownloaded = sync.OnceFunc(func() { close(created.downloaded) })
	stored, _ := m.publications.LoadOrStore(name, created)
	return stored.(*publication)
}

func (m *machine) getPath(elements ...string) string {
	return filepath.Join(append([]string{m.workDirectory}, elements...)...)
}

func (m *machine) getURL(host, name string) string {
	return fmt.Sprintf("http://%s/%s/%s", joinHostPort(host, filePort), m.runName, name)
}

// publishDirectory makes a subdirectory available to downloadDirectory. It must not change afterwards.
func (m *machine) publishDirectory(name string) error {
	if err := os.MkdirAll(m.getPath(name), 0o700); err != nil {
		return err
	}
	close(m.getPublication(name).published)
	return nil
}

// serveDirectory waits until the directory is published, and streams it as an archive.
func (m *machine) serveDirectory(writer http.ResponseWriter, request *http.Request) {
	if request.PathValue("run") != m.runName {
		http.NotFound(writer, request)
		return
	}
	name := request.PathValue("name")
	publication := m.getPublication(name)
	select {
	case <-publication.published:
	case <-request.Context().Done():
		panic(http.ErrAbortHandler)
	}
	archive := tar.NewWriter(writer)
	err := archive.AddFS(os.DirFS(m.getPath(name)))
	if err == nil {
		err = archive.Close()
	}
	if err != nil {
		log.Printf("serve %s: %v", name, err)
		panic(http.ErrAbortHandler)
	}
	publication.markDownloaded()
}

// downloadDirectory waits until host has published name, and extracts it into the subdirectory target.
func (m *machine) downloadDirectory(ctx context.Context, host, name, target string) error {
	if err := os.MkdirAll(m.getPath(target), 0o700); err != nil {
		return err
	}
	response := openURL(ctx, m.getURL(host, name))
	for response == nil {
		if !wait.Sleep(ctx, pollInterval) {
			return fmt.Errorf("wait for %s of %s: %w", name, host, ctx.Err())
		}
		response = openURL(ctx, m.getURL(host, name))
	}
	defer func() { _ = response.Close() }()
	command := exec.CommandContext(ctx, "tar", "-C", m.getPath(target), "--skip-old-files", "-xf", "-")
	command.Stdin = response
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("extract %s of %s: %w: %s", name, host, err, output)
	}
	return nil
}

// openURL returns the body of a response with status 200, and otherwise nil.
func openURL(ctx context.Context, url string) io.ReadCloser {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	if response.StatusCode != http.StatusOK {
		_ = response.Body.Close()
		return nil
	}
	return response.Body
}

func isServed(ctx context.Context, url string) bool {
	body := openURL(ctx, url)
	return body != nil && body.Close() == nil
}
