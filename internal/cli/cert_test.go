package cli

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/security"
)

func TestAuthorityRotation(t *testing.T) {
	directory, next := t.TempDir(), t.TempDir()
	runner := commandRunner{t, []string{"--certs-dir", directory}}
	runner.requireExit(exitSuccess, "cert", "create-ca")
	commandRunner{t, []string{"--certs-dir", next}}.requireExit(exitSuccess, "cert", "create-ca")
	readAuthority := func(directory string) []byte {
		content, err := os.ReadFile(filepath.Join(directory, "ca.crt"))
		require.NoError(t, err)
		return content
	}
	trust := func(authorities ...[]byte) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "ca.crt"), slices.Concat(authorities...), 0o600))
	}
	oldAuthority, newAuthority, newKey := readAuthority(directory), readAuthority(next), "--ca-key="+filepath.Join(next, "ca.key")
	require.Contains(t, runner.requireExit(exitInvalidInput, "cert", "create-node", "localhost", newKey).stderr, "matches no authority")

	trust(oldAuthority, newAuthority)
	runner.requireExit(exitSuccess, "cert", "create-client", "admin")
	runner.requireExit(exitSuccess, "cert", "create-client", "admin", newKey, "--overwrite")
	runner.requireExit(exitSuccess, "cert", "create-node", "localhost", newKey)
	trust(newAuthority)
	_, err := security.LoadNodeCredentials(directory)
	require.NoError(t, err)
}

func TestNodeCertificateHosts(t *testing.T) {
	directory := t.TempDir()
	runner := commandRunner{t, []string{"--certs-dir", directory}}
	runner.requireExit(exitSuccess, "cert", "create-ca")
	for _, host := range []string{"", "[::1]:7420", "db:7420", "[db]", "a,b", "a b", "10.0.0.0/8", "::g"} {
		runner.requireExit(exitInvalidInput, "cert", "create-node", host)
	}
	runner.requireExit(exitSuccess, "cert", "create-node", "*.db.test", "[::1]", "fe80::1%eth0", "[fe80::2%eth0]", "10.0.0.1")
	certificates, err := security.ReadCertificates(filepath.Join(directory, "node.crt"))
	require.NoError(t, err)
	require.Equal(t, []string{"*.db.test", "::1", "fe80::1", "fe80::2", "10.0.0.1"}, summarizeCertificate("", certificates[0]).Hosts)
}

func TestSecureNodeAtAnAddressWithAZone(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "[::1%lo]:0")
	if err != nil {
		t.Skip("the machine has no IPv6 loopback address: ", err)
	}
	address := fmt.Sprintf("[::1%%lo]:%d", listener.Addr().(*net.TCPAddr).Port)
	require.NoError(t, listener.Close())
	directory := t.TempDir()
	runner := commandRunner{t, []string{"--certs-dir", directory, "--endpoints", address}}
	runner.requireExit(exitSuccess, "cert", "create-ca")
	runner.requireExit(exitSuccess, "cert", "create-node", "[::1%lo]")
	runner.requireExit(exitSuccess, "cert", "create-client", "admin")
	useAddress := func(node *local.Node, process *local.Process) {
		for index, argument := range process.Arguments {
			process.Arguments[index] = strings.ReplaceAll(argument, node.Address, address)
		}
		node.Address = address
	}
	localtest.StartCluster(t, local.Options{NodeCount: 1, CertsDirectory: directory, ConfigureProcess: useAddress})
	runner.requireExit(exitSuccess, "put", "key", "value")
	runner.requireExit(exitSuccess, "status")
}
