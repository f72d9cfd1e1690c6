package transport

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/wilvane/tidemark/internal/security"
)

func createCredentials(t *testing.T) (directory string, credentials *security.NodeCredentials) {
	directory = t.TempDir()
	makeOptions := func(output security.KeyPair) security.IssueOptions {
		return security.IssueOptions{Authority: security.GetAuthorityFiles(directory), Output: output, Lifetime: time.Hour}
	}
	_, authorityErr := security.CreateAuthority(makeOptions(security.GetAuthorityFiles(directory)))
	_, nodeErr := security.CreateNodeCertificate(makeOptions(security.GetNodeFiles(directory)), []string{"127.0.0.1"})
	_, clientErr := security.CreateClientCertificate(makeOptions(security.GetClientFiles(directory, "admin")), "admin")
	credentials, err := security.LoadNodeCredentials(directory)
	require.NoError(t, errors.Join(authorityErr, nodeErr, clientErr, err))
	return directory, credentials
}

func TestMessagesOfEverySizeArriveOverTLS(t *testing.T) {
	_, credentials := createCredentials(t)
	checkMessageSizes(t, credentials.NewPeerConfig())
}

func TestClientCertificateCannotActAsNode(t *testing.T) {
	directory, credentials := createCredentials(t)
	clientConfig, err := security.LoadClientConfig(directory, "admin")
	require.NoError(t, err)
	client := startNode(t, 1, func(options *TCPOptions) { options.TLS = clientConfig })
	node := startNode(t, 2, func(options *TCPOptions) { options.TLS = credentials.NewPeerConfig() })
	client.sendTo(node, ChannelReplica, nil)
	client.waitUntil("refusal", func() bool { return client.disconnectCount == 1 && node.log.containsText("common name") })
	node.waitForMessages(0)
}
