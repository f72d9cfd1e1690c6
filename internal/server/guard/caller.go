package guard

import (
	"context"
	"crypto/tls"
	"crypto/x509"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

// Caller identifies a client. It is zero on a plaintext connection.
type Caller struct {
	// Name is the certificate's common name.
	Name        string
	Certificate *x509.Certificate
}

// NewCaller returns the caller of a connection. state is nil for plaintext.
func NewCaller(state *tls.ConnectionState) Caller {
	if state == nil || len(state.PeerCertificates) == 0 {
		return Caller{}
	}
	certificate := state.PeerCertificates[0]
	return Caller{Name: certificate.Subject.CommonName, Certificate: certificate}
}

// GetCaller returns the caller of a gRPC method.
func GetCaller(ctx context.Context) Caller {
	if remote, found := peer.FromContext(ctx); found {
		if info, isTLS := remote.AuthInfo.(credentials.TLSInfo); isTLS {
			return NewCaller(&info.State)
		}
	}
	return Caller{}
}
