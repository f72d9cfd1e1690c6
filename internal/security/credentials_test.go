package security

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io/fs"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func makeOptions(directory string, output KeyPair) IssueOptions {
	return IssueOptions{Authority: GetAuthorityFiles(directory), Output: output, Lifetime: time.Hour, Overwrite: true}
}

// createFiles writes a new authority, a node certificate and a certificate for the user "app".
func createFiles(t *testing.T, directory string) string {
	_, authorityErr := CreateAuthority(makeOptions(directory, GetAuthorityFiles(directory)))
	_, nodeErr := CreateNodeCertificate(makeOptions(directory, GetNodeFiles(directory)), []string{"127.0.0.1", "localhost"})
	_, clientErr := CreateClientCertificate(makeOptions(directory, GetClientFiles(directory, "app")), "app")
	require.NoError(t, errors.Join(authorityErr, nodeErr, clientErr))
	return directory
}

func loadAll(t *testing.T, directory string) (*NodeCredentials, *tls.Config) {
	node, err := LoadNodeCredentials(directory)
	require.NoError(t, err)
	client, err := LoadClientConfig(directory, "app")
	require.NoError(t, err)
	client.ServerName = "localhost"
	return node, client
}

func runHandshake(t *testing.T, client, server *tls.Config) error {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server)
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	serverErr := make(chan error)
	go func() {
		incoming, err := listener.Accept()
		if err == nil {
			err = incoming.(*tls.Conn).Handshake()
			_ = incoming.Close()
		}
		serverErr <- err
	}()
	outgoing, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer func() { _ = outgoing.Close() }()
	return errors.Join(tls.Client(outgoing, client).Handshake(), <-serverErr)
}

func TestWhoMayConnect(t *testing.T) {
	node, client := loadAll(t, createFiles(t, t.TempDir()))
	foreignNode, foreignClient := loadAll(t, createFiles(t, t.TempDir()))
	require.NoError(t, runHandshake(t, client, node.NewServerConfig()))
	require.NoError(t, runHandshake(t, node.NewPeerConfig(), node.NewServerConfig()))
	require.NoError(t, runHandshake(t, node.NewPeerConfig(), node.NewPeerConfig()))

	require.ErrorContains(t, runHandshake(t, client, node.NewPeerConfig()), `common name "app"`)
	require.ErrorContains(t, runHandshake(t, node.NewPeerConfig(), client), `common name "app"`)
	require.ErrorContains(t, runHandshake(t, node.NewPeerConfig(), foreignNode.NewPeerConfig()), "unknown authority")
	for expected, modify := range map[string]func(*tls.Config){
		"unknown authority":            func(config *tls.Config) { config.Certificates = foreignClient.Certificates },
		"didn't provide a certificate": func(config *tls.Config) { config.Certificates = nil },
		"not other.example":            func(config *tls.Config) { config.ServerName = "other.example" },
	} {
		modified := client.Clone()
		modify(modified)
		require.ErrorContains(t, runHandshake(t, modified, node.NewServerConfig()), expected)
	}
}

func TestReloadReplacesOnlyValidFiles(t *testing.T) {
	directory := createFiles(t, t.TempDir())
	node, oldClient := loadAll(t, directory)
	server := node.NewServerConfig()

	_, err := CreateAuthority(makeOptions(directory, GetAuthorityFiles(directory)))
	require.NoError(t, err)
	_, err = node.Reload()
	require.ErrorContains(t, err, "node.crt")
	require.NoError(t, runHandshake(t, oldClient, server))

	_, newClient := loadAll(t, createFiles(t, directory))
	for _, expected := range []bool{true, false} {
		hasChanged, err := node.Reload()
		require.NoError(t, err)
		require.Equal(t, expected, hasChanged)
	}
	require.NoError(t, runHandshake(t, newClient, server))
	require.Error(t, runHandshake(t, oldClient, server))
}

func TestExpiredClientIsRefused(t *testing.T) {
	directory := createFiles(t, t.TempDir())
	options := makeOptions(directory, GetClientFiles(directory, "app"))
	options.Lifetime = -time.Minute
	_, err := CreateClientCertificate(options, "app")
	require.NoError(t, err)
	node, client := loadAll(t, directory)
	require.ErrorContains(t, runHandshake(t, client, node.NewServerConfig()), "expired")
}

func TestFilesSavedOnWindowsLoad(t *testing.T) {
	directory := createFiles(t, t.TempDir())
	for _, path := range []string{GetAuthorityFiles(directory).CertificatePath, GetNodeFiles(directory).CertificatePath, GetNodeFiles(directory).KeyPath} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, append([]byte("\ufeff"), bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n"))...), 0o600))
	}
	node, client := loadAll(t, directory)
	require.NoError(t, runHandshake(t, client, node.NewServerConfig()))
}

func TestIssuingRefusesBadInput(t *testing.T) {
	directory := createFiles(t, t.TempDir())
	options := makeOptions(directory, GetNodeFiles(directory))
	_, err := CreateClientCertificate(options, NodeUser)
	require.ErrorContains(t, err, "reserved")
	_, err = CreateClientCertificate(options, "../app")
	require.ErrorContains(t, err, "user name")
	_, err = CreateNodeCertificate(options, []string{"localhost:7420"})
	require.ErrorContains(t, err, "without a port")
	options.Overwrite = false
	_, err = CreateNodeCertificate(options, []string{"localhost"})
	require.ErrorIs(t, err, fs.ErrExist)

	info, err := os.Stat(options.Output.KeyPath)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode().Perm())
}
