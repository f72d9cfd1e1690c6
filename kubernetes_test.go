package tidemark_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/wilvane/tidemark/internal/local"
)

type kubernetesProbe struct {
	Exec struct{ Command []string }
}

type kubernetesContainer struct {
	Args      []string
	Liveness  kubernetesProbe `yaml:"livenessProbe"`
	Readiness kubernetesProbe `yaml:"readinessProbe"`
}

type statefulSetSpec struct {
	Replicas       int
	UpdateStrategy struct{ Type string } `yaml:"updateStrategy"`
	Template       struct {
		Spec struct{ Containers []kubernetesContainer }
	}
}

func readStatefulSet(t *testing.T) statefulSetSpec {
	content, err := os.ReadFile("packaging/kubernetes.yaml")
	require.NoError(t, err)
	var statefulSet struct{ Spec statefulSetSpec }
	documents := strings.Split(string(content), "\n---\n")
	require.NoError(t, yaml.Unmarshal([]byte(documents[len(documents)-1]), &statefulSet))
	return statefulSet.Spec
}

// Each pod is a process, whose DNS name and mount paths are replaced by a loopback port and temporary directories.
func TestStatefulSetArgumentsFormAClusterThatPassesItsProbes(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not on PATH, so the probes were not tested")
	}
	spec := readStatefulSet(t)
	container, podCount := spec.Template.Spec.Containers[0], spec.Replicas
	binary, certsDirectory := filepath.Join(t.TempDir(), "tidemark"), t.TempDir()
	runCommand := func(arguments ...string) (string, error) {
		output, err := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...).CombinedOutput()
		return string(output), err
	}
	for _, arguments := range [][]string{
		{"go", "build", "-o", binary, "./cmd/tidemark"},
		{binary, "cert", "create-ca", "--certs-dir", certsDirectory},
		{binary, "cert", "create-node", "localhost", "*.tidemark.tidemark.svc", "--certs-dir", certsDirectory},
		{binary, "cert", "create-client", "admin", "--certs-dir", certsDirectory},
		{"chmod", "0440", filepath.Join(certsDirectory, "node.key")},
	} {
		output, err := runCommand(arguments...)
		require.NoError(t, err, output)
	}

	reserved, err := local.Open(local.Options{Directory: t.TempDir(), NodeCount: podCount}) // It only reserves the ports.
	require.NoError(t, err)
	addresses := make([]string, podCount)
	replacements := []string{"/etc/tidemark/certs", certsDirectory, "$(POD_ZONE)", ""}
	for index := range podCount {
		addresses[index] = strings.Replace(reserved.Nodes[index].Address, "127.0.0.1", "localhost", 1)
		replacements = append(replacements, fmt.Sprintf("tidemark-%d.tidemark.tidemark.svc:7420", index), addresses[index])
	}
	expandArguments := func(index int, arguments []string, volumeDirectory string) (expanded []string) {
		replacer := strings.NewReplacer(append([]string{"0.0.0.0:7420", reserved.Nodes[index].Address,
			"localhost:7420", addresses[index], "/var/lib/tidemark", volumeDirectory}, replacements...)...)
		for _, argument := range arguments {
			expanded = append(expanded, replacer.Replace(strings.ReplaceAll(argument, "$(POD_NAME)", fmt.Sprint("tidemark-", index))))
		}
		return expanded
	}
	waitForProbe := func(index int, probe kubernetesProbe) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			output, err := runCommand(expandArguments(index, probe.Exec.Command, "")...)
			require.NoError(collect, err, output)
		}, time.Minute, 100*time.Millisecond)
	}
	for index := range podCount {
		pod := exec.CommandContext(t.Context(), binary, append(expandArguments(index, container.Args, t.TempDir()), "--memory=256MiB")...)
		pod.Stderr = t.Output()
		require.NoError(t, pod.Start())
		t.Cleanup(func() { _ = pod.Wait() })
		waitForProbe(index, container.Liveness)
		if index == 0 {
			output, err := runCommand(expandArguments(index, container.Readiness.Exec.Command, "")...)
			require.Error(t, err)
			require.Contains(t, output, "503")
		}
	}
	output, err := runCommand(binary, "init", "--certs-dir", certsDirectory, "--endpoints", addresses[0])
	require.NoError(t, err, output)
	for index := range podCount {
		waitForProbe(index, container.Readiness)
	}
}

func TestStatefulSetReplacesOnlyDeletedPods(t *testing.T) {
	require.Equal(t, "OnDelete", readStatefulSet(t).UpdateStrategy.Type)
}
