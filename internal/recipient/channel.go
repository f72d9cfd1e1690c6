package recipient

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/url"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// NewTLSConfig returns a copy of config that expects the host of address, unless config names a server.
// A certificate's IPv6 addresses have no zone.
func NewTLSConfig(config *tls.Config, address string) *tls.Config {
	host, _, _ := net.SplitHostPort(address) // A malformed address fails when it is dialed.
	host, _, _ = strings.Cut(host, "%")
	config = config.Clone()
	config.ServerName = cmp.Or(config.ServerName, host)
	return config
}

// NewCredentials returns the transport credentials of a channel to address. tlsConfig may be nil.
func NewCredentials(address string, tlsConfig *tls.Config) credentials.TransportCredentials {
	if tlsConfig == nil {
		return insecure.NewCredentials()
	}
	if strings.Contains(address, "%") { // gRPC derives any other server name itself.
		tlsConfig = NewTLSConfig(tlsConfig, address)
	}
	return credentials.NewTLS(tlsConfig)
}

// NewChannel returns a gRPC channel to address that has not connected yet. tlsConfig may be nil.
func NewChannel(address string, tlsConfig *tls.Config, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	options = append([]grpc.DialOption{grpc.WithTransportCredentials(NewCredentials(address, tlsConfig))}, options...)
	options = append(options, grpc.WithChainUnaryInterceptor(pb.InterceptWithFence))
	return grpc.NewClient("passthrough:///"+url.PathEscape(address), options...)
}

// WaitForHandshake returns once the first handshake of channel has succeeded or failed, or ctx has ended. A paused node completes none.
func WaitForHandshake(ctx context.Context, channel *grpc.ClientConn) {
	channel.Connect()
	for _, state := range [...]connectivity.State{connectivity.Idle, connectivity.Connecting} {
		channel.WaitForStateChange(ctx, state)
	}
}
