package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/recipient"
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
	cluster, err := client.Dial(ctx, client.Options{
		Endpoints: app.endpoints, ClusterID: app.clusterID.Load(), TLS: tlsConfig, Timeout: app.timeout, CutoffTimeout: app.cutoffTimeout,
		StopsAtSuccessor: true, Zone: app.zone,
	})
	if err == nil {
		app.clusterID.CompareAndSwap(0, cluster.GetClusterID())
		app.cleanups = append(app.cleanups, func() { _ = cluster.Close() })
	}
	return cluster, err
}

// connect returns a gRPC connection to whichever of --endpoints answers, for the administration
// services. It is closed when the command ends.
func (app *app) connect() (*failoverConnection, error) {
	channels, err := app.openChannels()
	if err != nil {
		return nil, err
	}
	return &failoverConnection{addresses: app.endpoints, endpoints: channels, clusterID: &app.clusterID, mayHaveChanged: &app.mayHaveChanged,
		observed: &app.observedClusters}, nil
}

// openChannels returns a channel to each of --endpoints. They are closed when the command ends.
func (app *app) openChannels() (channels []*grpc.ClientConn, err error) {
	tlsConfig, err := app.loadTLSConfig()
	if err != nil {
		return nil, err
	}
	for _, address := range app.endpoints {
		// Like the Go client, commands connect directly, whatever HTTPS_PROXY says.
		channel, err := recipient.NewChannel(address, tlsConfig, grpc.WithNoProxy(),
			grpc.WithChainUnaryInterceptor(app.observedClusters.interceptMismatch),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxAdminResponseBytes)))
		if err != nil {
			return nil, err
		}
		app.cleanups = append(app.cleanups, func() { _ = channel.Close() })
		channels = append(channels, channel)
	}
	return channels, nil
}

// getRoutesAndTime is GetRoutes for a caller that uses ClockTimestamp. It asks until a node has checked its clock.
func (app *app) getRoutesAndTime(ctx context.Context, cluster *client.Client) (*pb.GetRoutesResponse, error) {
	const retryDelay = 20 * time.Millisecond
	for deadline := time.Now().Add(app.timeout); ; time.Sleep(retryDelay) {
		routes, err := cluster.GetRoutes(ctx)
		if err != nil || !routes.IsClockUnchecked {
			return routes, err
		}
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("get the cluster's time: %w", pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"node %d has not reached enough other nodes to check its clock", routes.NodeId))
		}
	}
}

// addEndpoints lets the later connections of a long command outlast the nodes in --endpoints.
func (app *app) addEndpoints(routes *pb.GetRoutesResponse) {
	for _, node := range routes.Nodes {
		if !slices.Contains(app.endpoints, node.Address) {
			app.endpoints = append(app.endpoints, node.Address)
		}
	}
}
