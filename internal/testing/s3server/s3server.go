// Package s3server runs SeaweedFS on loopback, as a real S3 server for tests.
package s3server

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/testenv"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

const (
	accessKey, secretKey = "test-access-key", "test-secret-key"
	// identities admits unsigned requests only to create the bucket and to check the server.
	identities = `{"identities": [{"name": "anonymous", "actions": ["Admin"]},
		{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Read", "Write", "List"]}]}`
)

// Server is a running S3 server with one bucket.
type Server struct {
	// URL is a value for the setting result_store.
	URL     string
	t       *testing.T
	process *os.Process
}

// Start skips the test without the program weed. It puts static credentials in the environment, which child processes
// inherit, and disables every other source of the AWS SDK.
func Start(t *testing.T) *Server {
	executable, directory := testenv.RequireProgram(t, "weed"), t.TempDir()
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_SESSION_TOKEN": "", "AWS_PROFILE": "",
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	configPath := filepath.Join(directory, "s3.json")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, identities, accessKey, secretKey), 0o600))
	arguments := []string{
		"server", "-s3", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=256", "-volume.max=64", "-s3.config=" + configPath, "-s3.port.iceberg=0",
	}
	portFlags := []string{
		"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc",
		"filer.port", "filer.port.grpc",
	}
	addresses := testsupport.FindFreeAddresses(t, len(portFlags))
	for index, flag := range portFlags {
		_, port, _ := net.SplitHostPort(addresses[index])
		arguments = append(arguments, "-"+flag+"="+port)
	}
	command := exec.Command(executable, arguments...)
	command.Dir, command.Env = directory, []string{"HOME=" + directory}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	endpoint := "http://" + addresses[0]
	testsupport.WaitUntil(t, time.Minute, 100*time.Millisecond, "the S3 server stores an object", func() bool {
		sendPut(t, endpoint+"/results", "")
		return sendPut(t, endpoint+"/results/probe", "probe")
	})
	return &Server{
		URL:     "s3://results/prefix?region=us-east-1&use_path_style=true&endpoint=" + endpoint,
		t:       t,
		process: command.Process,
	}
}

func sendPut(t *testing.T, url, body string) (isAccepted bool) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, url, strings.NewReader(body))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// Pause makes the server accept connections and answer nothing, until Resume.
func (s *Server) Pause() { require.NoError(s.t, s.process.Signal(syscall.SIGSTOP)) }

// Resume ends Pause.
func (s *Server) Resume() { require.NoError(s.t, s.process.Signal(syscall.SIGCONT)) }
