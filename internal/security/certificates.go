// Package security authenticates nodes and clients by their certificates, and authorizes their
// requests by role.
//
// A certificate's common name is its identity: NodeUser for every node, or else a user name.
package security

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// The reserved identities.
const (
	// NodeUser is the common name of every node. It may do anything.
	NodeUser = "node"
	// AdminUser always has AdminRole, so that the roles can be set up and repaired.
	AdminUser = "admin"
)

// clockTolerance backdates a certificate for machines whose clocks are behind.
const clockTolerance = time.Hour

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[\w.-]+$`)

func validateName(kind, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s name is %q, expected 1 to 64 letters, digits, '.', '_', '@' or '-' that begin with a letter or digit", kind, name)
	}
	return nil
}

func validateUser(user string) error {
	if user == NodeUser {
		return fmt.Errorf("user name %q is reserved for nodes", user)
	}
	return validateName("user", user)
}

// KeyPair names the files of a certificate and its private key.
type KeyPair struct {
	CertificatePath, KeyPath string
}

func getKeyPair(directory, baseName string) KeyPair {
	return KeyPair{filepath.Join(directory, baseName+".crt"), filepath.Join(directory, baseName+".key")}
}

// GetAuthorityFiles returns the files of the certificate authority in directory.
func GetAuthorityFiles(directory string) KeyPair { return getKeyPair(directory, "ca") }

// GetNodeFiles returns the files of the node certificate in directory.
func GetNodeFiles(directory string) KeyPair { return getKeyPair(directory, "node") }

// GetClientFiles returns the files of user's certificate in directory.
func GetClientFiles(directory, user string) KeyPair { return getKeyPair(directory, "client."+user) }

// IssueOptions applies to one new certificate.
type IssueOptions struct {
	// Authority signs the certificate. CreateAuthority ignores it.
	Authority KeyPair
	Output    KeyPair
	Lifetime  time.Duration
	// Overwrite permits replacing the output files. Otherwise the error matches fs.ErrExist.
	Overwrite bool
}

// CreateAuthority writes a self-signed certificate authority.
func CreateAuthority(options IssueOptions) (*x509.Certificate, error) {
	return issueCertificate(options, &x509.Certificate{
		Subject: pkix.Name{CommonName: "Tidemark CA", SerialNumber: rand.Text()},
		IsCA:    true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	})
}

// CreateNodeCertificate writes a certificate for a node that clients reach at hosts, which are
// DNS names and IP addresses. An IPv6 address may have brackets and a zone, which the certificate omits.
func CreateNodeCertificate(options IssueOptions, hosts []string) (*x509.Certificate, error) {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: NodeUser}, KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if address, err := netip.ParseAddr(strings.Trim(host, "[]")); err == nil {
			template.IPAddresses = append(template.IPAddresses, address.AsSlice())
		} else if !hostNamePattern.MatchString(host) {
			return nil, fmt.Errorf("host is %q, expected a DNS name or an IP address without a port", host)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return issueCertificate(options, template)
}

// CreateClientCertificate writes a certificate for user.
func CreateClientCertificate(options IssueOptions, user string) (*x509.Certificate, error) {
	if err := validateUser(user); err != nil {
		return nil, err
	}
	return issueCertificate(options, &x509.Certificate{
		Subject: pkix.Name{CommonName: user}, KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
}

func issueCertificate(options IssueOptions, template *x509.Certificate) (*x509.Certificate, error) {
	for _, path := range []string{options.Output.KeyPath, options.Output.CertificatePath} {
		if _, err := os.Lstat(path); err == nil && !options.Overwrite {
			return nil, fmt.Errorf("%s: %w", path, fs.ErrExist)
		}
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template.BasicConstraintsValid = true
	template.NotBefore, template.NotAfter = time.Now().Add(-clockTolerance), time.Now().Add(options.Lifetime)
	issuer, issuerKey := template, crypto.PrivateKey(key)
	if !template.IsCA {
		authority, err := loadAuthority(options.Authority)
		if err != nil {
			return nil, fmt.Errorf("load the certificate authority: %w", err)
		}
		issuer, issuerKey = authority.Leaf, authority.PrivateKey
		if template.NotAfter.After(issuer.NotAfter) {
			template.NotAfter = issuer.NotAfter
		}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), issuerKey)
	if err != nil {
		return nil, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	if err := writePEM(options.Output.KeyPath, "PRIVATE KEY", encodedKey, 0o600); err != nil {
		return nil, err
	}
	if err := writePEM(options.Output.CertificatePath, "CERTIFICATE", encoded, 0o644); err != nil {
		return nil, err
	}
	return x509.ParseCertificate(encoded)
}

// loadAuthority returns the authority that the key belongs to. During a rotation the file has several.
func loadAuthority(files KeyPair) (authority tls.Certificate, err error) {
	certificates, certificateErr := ReadCertificates(files.CertificatePath)
	key, keyErr := readPEM(files.KeyPath)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return authority, err
	}
	for _, certificate := range certificates {
		if authority, err = tls.X509KeyPair(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw}), key); err == nil {
			return authority, nil
		}
	}
	return authority, fmt.Errorf("%s matches no authority in %s: %w", files.KeyPath, files.CertificatePath, err)
}

// writePEM replaces path atomically, because a running node may read it.
func writePEM(path, blockType string, content []byte, mode fs.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".pem-*")
	if err != nil {
		return err
	}
	err = errors.Join(pem.Encode(file, &pem.Block{Type: blockType, Bytes: content}), file.Chmod(mode), file.Sync(), file.Close())
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), path)
}

// ReadCertificates returns the certificates in a PEM file, of which there is at least one.
func ReadCertificates(path string) ([]*x509.Certificate, error) {
	content, err := readPEM(path)
	if err != nil {
		return nil, err
	}
	var encoded []byte
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			encoded = append(encoded, block.Bytes...)
		}
	}
	certificates, err := x509.ParseCertificates(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(certificates) == 0 {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return certificates, nil
}
