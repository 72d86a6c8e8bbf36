package deploy_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

type container struct {
	Command, Args []string
	VolumeMounts  []struct {
		Name      string
		MountPath string `yaml:"mountPath"`
		ReadOnly  bool   `yaml:"readOnly"`
	} `yaml:"volumeMounts"`
}

type podSpec struct {
	InitContainers []container `yaml:"initContainers"`
	Containers     []container
	Volumes        []struct {
		Name   string
		Secret *struct{ Items []struct{ Key, Path string } }
	}
}

func readGuardPod(t *testing.T) podSpec {
	var statefulSet struct {
		Spec struct{ Template struct{ Spec podSpec } }
	}
	documents := strings.Split(string(readFile(t, "kubernetes/guard.yaml")), "\n---\n")
	require.NoError(t, yaml.Unmarshal([]byte(documents[1]), &statefulSet))
	return statefulSet.Spec.Template.Spec
}

// It runs the sidecar's command, with a directory for each volume.
func TestKubernetesGivesAGuardOnlyItsOwnKey(t *testing.T) {
	pod, root := readGuardPod(t), t.TempDir()
	writeSecret := func(version string) {
		for _, volume := range pod.Volumes {
			require.NoError(t, os.MkdirAll(filepath.Join(root, volume.Name), 0o700))
			if volume.Secret == nil {
				continue
			}
			for _, item := range volume.Secret.Items {
				path := filepath.Join(root, volume.Name, item.Path)
				require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
				require.NoError(t, os.WriteFile(path, []byte(item.Key+version), 0o600))
			}
		}
	}
	writeSecret("")
	guard := pod.Containers[0]
	var credentialsDirectory string
	for _, mount := range guard.VolumeMounts {
		for _, volume := range pod.Volumes {
			require.False(t, volume.Name == mount.Name && volume.Secret != nil, "the guard mounts all guards' keys")
		}
		if mount.Name == "credentials" {
			require.Contains(t, guard.Args, "--credentials="+mount.MountPath)
			require.True(t, mount.ReadOnly, "a link in that volume could redirect the sidecar")
			credentialsDirectory = filepath.Join(root, mount.Name)
		}
	}

	sidecar := pod.InitContainers[0]
	replacements := []string{"$(POD_NAME)", "guard-1"}
	for _, mount := range sidecar.VolumeMounts {
		replacements = append(replacements, mount.MountPath, filepath.Join(root, mount.Name))
	}
	command := exec.CommandContext(t.Context(), sidecar.Command[0], sidecar.Command[1:]...)
	for _, argument := range sidecar.Args {
		command.Args = append(command.Args, strings.NewReplacer(replacements...).Replace(argument))
	}
	require.NoError(t, command.Start())
	for _, version := range []string{"", " renewed"} {
		writeSecret(version)
		require.Eventually(t, func() bool {
			entries, _ := os.ReadDir(credentialsDirectory)
			for _, entry := range entries {
				content, _ := os.ReadFile(filepath.Join(credentialsDirectory, entry.Name()))
				if string(content) != "guard-1-"+entry.Name()+version {
					return false
				}
			}
			return len(entries) == 3
		}, time.Minute, 10*time.Millisecond, "the guard's three files of version %q", version)
	}
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
}
