package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/floorguard/floorguard/internal/base/wait"
)

const pollInterval = 250 * time.Millisecond

// The subdirectories of the work directory. Each is also the name of an archive that a machine publishes.
const (
	clusterDirectory = "cluster"
	runDirectory     = "run"
	recordsDirectory = "records"
	// started, connected, loadEnded, drained and checked are empty, and mark the progress of the run.
	started   = "started"
	connected = "connected"
	loadEnded = "load-ended"
	drained   = "drained"
	checked   = "checked"

	publicDirectory = "public"
)

func (m *machine) getPath(elements ...string) string {
	return filepath.Join(append([]string{m.workDirectory}, elements...)...)
}

func (m *machine) getURL(host, name string) string {
	return fmt.Sprintf("http://%s/%s/%s", joinHostPort(host, filePort), m.runName, name)
}

// publishDirectory makes a subdirectory available to downloadDirectory, atomically.
func (m *machine) publishDirectory(ctx context.Context, name string) error {
	if err := os.MkdirAll(m.getPath(name), 0o700); err != nil {
		return err
	}
	archive := m.getPath(name + ".tar")
	if output, err := exec.CommandContext(ctx, "tar", "-C", m.getPath(name), "-cf", archive, ".").
		CombinedOutput(); err != nil {
		return fmt.Errorf("archive %s: %w: %s", name, err, output)
	}
	return os.Rename(archive, m.getPath(publicDirectory, name))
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

// compressFile writes source to target.zst.
func compressFile(source, target string) error {
	input, err := os.Open(source)
	if err != nil {
		return err
	}
	defer func() { _ = input.Close() }()
	if err := os.MkdirAll(filepath.Dir(target), 0o700); err != nil {
		return err
	}
	output, err := os.Create(target + ".zst")
	if err != nil {
		return err
	}
	encoder, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err == nil {
		_, err = encoder.ReadFrom(input)
		err = errors.Join(err, encoder.Close())
	}
	return errors.Join(err, output.Close())
}
