package security

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"
)

// credentialSet is one consistent version of a directory's files.
type credentialSet struct {
	certificate tls.Certificate
	authorities *x509.CertPool
	// expiryTime is set only for a node.
	expiryTime time.Time
}

// readPEM drops a byte-order mark, which would hide the first block.
func readPEM(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	return bytes.TrimPrefix(content, []byte("\ufeff")), err
}

func loadCredentialSet(directory string, files KeyPair) (*credentialSet, error) {
	authorities, err := ReadCertificates(GetAuthorityFiles(directory).CertificatePath)
	if err != nil {
		return nil, err
	}
	set := &credentialSet{authorities: x509.NewCertPool()}
	for _, authority := range authorities {
		set.authorities.AddCert(authority)
	}
	certificate, certificateErr := readPEM(files.CertificatePath)
	key, keyErr := readPEM(files.KeyPath)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return nil, err
	}
	if set.certificate, err = tls.X509KeyPair(certificate, key); err != nil {
		return nil, fmt.Errorf("%s and %s: %w", files.CertificatePath, files.KeyPath, err)
	}
	return set, nil
}

// verifyChain checks a leaf and its intermediates, for every usage.
func (set *credentialSet) verifyChain(chain []*x509.Certificate, usages ...x509.ExtKeyUsage) error {
	for _, usage := range usages {
		if _, err := set.findPaths(chain, usage); err != nil {
			return err
		}
	}
	return nil
}

// findPaths returns each valid path from the leaf of chain to an authority.
func (set *credentialSet) findPaths(chain []*x509.Certificate, usage x509.ExtKeyUsage) ([][]*x509.Certificate, error) {
	if len(chain) == 0 {
		return nil, errors.New("no certificate was presented")
	}
	options := x509.VerifyOptions{Roots: set.authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	return chain[0].Verify(options)
}

// findExpiryTime returns when the last valid path of chain ends.
func (set *credentialSet) findExpiryTime(chain []*x509.Certificate) (expiryTime time.Time, err error) {
	paths, err := set.findPaths(chain, x509.ExtKeyUsageServerAuth)
	for _, path := range paths {
		first := slices.MinFunc(path, func(left, right *x509.Certificate) int { return left.NotAfter.Compare(right.NotAfter) })
		if first.NotAfter.After(expiryTime) {
			expiryTime = first.NotAfter
		}
	}
	return expiryTime, err
}

func verifyNodeName(chain []*x509.Certificate) error {
	if len(chain) > 0 && chain[0].Subject.CommonName != NodeUser {
		return fmt.Errorf("certificate has the common name %q, expected %q", chain[0].Subject.CommonName, NodeUser)
	}
	return nil
}

// RequireNodeName returns a copy of a client's config that also refuses a server without the common name NodeUser.
// It returns nil if config is nil.
func RequireNodeName(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	strict, verify := config.Clone(), config.VerifyConnection
	strict.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verifyNodeName(state.PeerCertificates); err != nil || verify == nil {
			return err
		}
		return verify(state)
	}
	return strict
}

func (set *credentialSet) verifyNode(chain []*x509.Certificate) error {
	if err := verifyNodeName(chain); err != nil {
		return err
	}
	return set.verifyChain(chain, x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth)
}

// LoadClientConfig returns the TLS configuration of user, from the files in directory.
func LoadClientConfig(directory, user string) (*tls.Config, error) {
	if err := validateUser(user); err != nil {
		return nil, err
	}
	set, err := loadCredentialSet(directory, GetClientFiles(directory, user))
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: set.authorities, Certificates: []tls.Certificate{set.certificate},
		VerifyConnection: func(state tls.ConnectionState) error { return set.verifyNode(state.PeerCertificates) },
	}, nil
}

// NodeCredentials holds a node's certificate and the authorities that it trusts. It is safe for
// concurrent use. A Reload affects the later handshakes of every configuration that it returned.
// A nil value returns nil configurations, which select plaintext.
type NodeCredentials struct {
	directory string
	current   atomic.Pointer[credentialSet]
}

// LoadNodeCredentials reads ca.crt, node.crt and node.key from directory.
func LoadNodeCredentials(directory string) (*NodeCredentials, error) {
	credentials := &NodeCredentials{directory: directory}
	if _, err := credentials.Reload(); err != nil {
		return nil, err
	}
	return credentials, nil
}

// Reload reads the files again. Unless they are valid together, the earlier ones stay in use.
func (credentials *NodeCredentials) Reload() (hasChanged bool, err error) {
	files := GetNodeFiles(credentials.directory)
	set, err := loadCredentialSet(credentials.directory, files)
	if err != nil {
		return false, err
	}
	chain, err := x509.ParseCertificates(slices.Concat(set.certificate.Certificate...))
	if err == nil {
		err = set.verifyNode(chain)
	}
	if err == nil {
		set.expiryTime, err = set.findExpiryTime(chain)
	}
	if err != nil {
		return false, fmt.Errorf("%s: %w", files.CertificatePath, err)
	}
	previous := credentials.current.Swap(set)
	return previous == nil || !previous.certificate.Leaf.Equal(set.certificate.Leaf) || !previous.authorities.Equal(set.authorities), nil
}

// WatchFiles reloads at each interval until done is closed. It reports an error only when it
// occurs twice in a row, because replacing several files is not atomic.
func (credentials *NodeCredentials) WatchFiles(done <-chan struct{}, interval time.Duration, logger *slog.Logger) {
	for failureCount, ticks := 0, time.Tick(interval); ; {
		select {
		case <-done:
			return
		case <-ticks:
		}
		hasChanged, err := credentials.Reload()
		if failureCount++; err == nil {
			failureCount = 0
		}
		if failureCount == 2 {
			logger.Error("certificate files are invalid; the earlier ones stay in use", "error", err)
		} else if hasChanged {
			logger.Info("reloaded certificates", "expires", credentials.GetExpiryTime())
		}
	}
}

// GetExpiryTime returns when the node's certificate, or an authority that it needs, expires.
func (credentials *NodeCredentials) GetExpiryTime() time.Time {
	return credentials.current.Load().expiryTime
}

// NewServerConfig returns a configuration that accepts the certificates of clients and nodes.
func (credentials *NodeCredentials) NewServerConfig() *tls.Config {
	return credentials.newConfig(func(set *credentialSet, chain []*x509.Certificate) error {
		if len(chain) > 0 && chain[0].Subject.CommonName == NodeUser {
			return set.verifyNode(chain)
		}
		return set.verifyChain(chain, x509.ExtKeyUsageClientAuth)
	})
}

// NewPeerConfig returns a configuration, for either side, that accepts only the certificates of
// nodes. It ignores host names: all nodes have the same rights.
func (credentials *NodeCredentials) NewPeerConfig() *tls.Config {
	return credentials.newConfig((*credentialSet).verifyNode)
}

func (credentials *NodeCredentials) newConfig(verify func(*credentialSet, []*x509.Certificate) error) *tls.Config {
	if credentials == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// crypto/tls cannot replace its trusted authorities, so VerifyConnection verifies instead.
		ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true, //nolint:gosec
		VerifyConnection: func(state tls.ConnectionState) error {
			return verify(credentials.current.Load(), state.PeerCertificates)
		},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &credentials.current.Load().certificate, nil
		},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &credentials.current.Load().certificate, nil
		},
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
}
