package cli

import (
	"context"
	"crypto/tls"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	"github.com/wilvane/tidemark/client"
)

// maxAdminResponseBytes fits the status of the largest cluster.
const maxAdminResponseBytes = 1 << 30

// dialClient returns a client of the cluster at --endpoints. It is closed when the command ends.
func (app *app) dialClient(ctx context.Context) (*client.Client, error) {
	ctx, cancel := app.newRequestContext(ctx)
	defer cancel()
	tlsConfig, err := app.loadTLSConfig()
	if err != nil {
		return nil, err
	}
	cluster, err := client.Dial(ctx, client.Options{Endpoints: app.endpoints, TLS: tlsConfig, Timeout: app.timeout})
	if err == nil {
		app.cleanups = append(app.cleanups, func() { _ = cluster.Close() })
	}
	return cluster, err
}

// connect returns a gRPC connection to one of --endpoints that answers, for the administration
// services. It is closed when the command ends.
func (app *app) connect() (*grpc.ClientConn, error) {
	tlsConfig, err := app.loadTLSConfig()
	if err != nil {
		return nil, err
	}
	var state resolver.State
	for _, endpoint := range app.endpoints {
		state.Addresses = append(state.Addresses, resolver.Address{Addr: endpoint, ServerName: endpoint})
	}
	endpoints := manual.NewBuilderWithScheme("tidemark")
	endpoints.InitialState(state)
	connection, err := grpc.NewClient("tidemark:///cluster", grpc.WithResolvers(endpoints),
		grpc.WithTransportCredentials(getCredentials(tlsConfig)),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxAdminResponseBytes)))
	if err == nil {
		app.cleanups = append(app.cleanups, func() { _ = connection.Close() })
	}
	return connection, err
}

func getCredentials(config *tls.Config) credentials.TransportCredentials {
	if config == nil {
		return insecure.NewCredentials()
	}
	return credentials.NewTLS(config)
}
