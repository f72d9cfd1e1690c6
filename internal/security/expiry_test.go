package security

import (
	"crypto/rand"
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExpiryTimeCoversTheAuthority(t *testing.T) {
	directory := createFiles(t, t.TempDir())
	files := GetAuthorityFiles(directory)
	authority, err := loadAuthority(files)
	require.NoError(t, err)
	// An external authority may sign certificates that outlast it.
	shortened := *authority.Leaf
	shortened.NotAfter = shortened.NotAfter.Add(-10 * time.Minute)
	encoded, err := x509.CreateCertificate(rand.Reader, &shortened, &shortened, shortened.PublicKey, authority.PrivateKey)
	require.NoError(t, err)
	require.NoError(t, writePEM(files.CertificatePath, "CERTIFICATE", encoded, 0o644))
	credentials, err := LoadNodeCredentials(directory)
	require.NoError(t, err)
	require.Equal(t, shortened.NotAfter, credentials.GetExpiryTime())
}
