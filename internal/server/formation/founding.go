package formation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/dustin/go-humanize/english"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/version"
)

const maxFounderCount = pb.DefaultReplicationFactor

func (service *formationService) GetFounders(ctx context.Context, request *pb.GetFoundersRequest) (*pb.GetFoundersResponse, error) {
	founderCount := int(cmp.Or(request.ReplicationFactor, pb.DefaultReplicationFactor))
	if err := pb.ValidateReplicationFactor("replication_factor", founderCount); err != nil {
		return nil, err
	}
	founding, err := service.server.findFounders(ctx, founderCount, nil, &pb.ProbeRequest{})
	return &pb.GetFoundersResponse{Tokens: listTokens(founding)}, err
}

// CreateCluster runs on the first founder, so that concurrent calls create one cluster. Other nodes forward it.
func (service *formationService) CreateCluster(ctx context.Context, request *pb.CreateClusterRequest) (*pb.CreateClusterResponse, error) {
	server := service.server
	if err := pb.ValidateReplicationFactor("the number of tokens", len(request.Tokens)); err != nil {
		return nil, err
	}
	if request.Tokens[0] == server.identity.Load().Token {
		if err := server.assignIdentity(func(stored *NodeIdentity) error { return server.foundCluster(ctx, stored, request.Tokens) }); err != nil {
			return nil, err
		}
	}
	founding, err := server.findFounders(ctx, len(request.Tokens), request.Tokens, &pb.ProbeRequest{})
	if err != nil || founding.ClusterId != 0 {
		return &pb.CreateClusterResponse{ClusterId: founding.GetClusterId()}, err
	}
	return callFormation(ctx, server.Credentials, server.options.JoinAddresses[0], joinTimeout,
		func(ctx context.Context, client pb.FormationClient) (*pb.CreateClusterResponse, error) {
			return client.CreateCluster(ctx, request)
		})
}

// foundCluster makes this node the first founder. A founding record names only durable tokens, so a
// founder that crashes before it has adopted the record is still one afterwards.
func (server *Server) foundCluster(ctx context.Context, stored *NodeIdentity, tokens []string) error {
	founding, err := server.findFounders(ctx, len(tokens), tokens, &pb.ProbeRequest{StoresToken: true})
	if err != nil {
		return err
	}
	if founding.ClusterId == 0 {
		founding.ClusterId, founding.SplitKeys = rand.Uint64()|1, server.options.SplitKeys
	}
	encoded, err := founding.MarshalVT()
	if err == nil {
		_, err = stored.adoptFounding(encoded)
	}
	return err
}

// findFounders returns the record of a cluster that does not exist yet, without a cluster ID. Unless
// expectedTokens is nil, the founders must have those tokens, and may already have created their cluster.
// Only founders receive request. An error has a gRPC status.
func (server *Server) findFounders(ctx context.Context, founderCount int, expectedTokens []string,
	request *pb.ProbeRequest) (*directory.Founding, error) {
	if stored := server.identity.Load(); stored.ClusterID != 0 {
		return matchFounding(server.AdvertiseAddress, uint64(stored.ClusterID), stored.Founding, expectedTokens)
	}
	addresses := server.options.JoinAddresses
	if len(addresses) == 0 {
		return nil, status.Errorf(codes.FailedPrecondition, "%s has no --join", server.AdvertiseAddress)
	}
	listedCount := min(len(addresses), founderCount)
	results := slices.Concat(server.probeAddresses(ctx, addresses[:listedCount], request),
		server.probeAddresses(ctx, addresses[listedCount:], &pb.ProbeRequest{}))
	for _, result := range results {
		if clusterID := result.response.GetClusterId(); clusterID != 0 {
			return matchFounding(result.address, clusterID, result.response.Founding, expectedTokens)
		}
	}
	if len(addresses) < founderCount || founderCount == 1 && len(addresses) > 1 {
		return nil, status.Errorf(codes.FailedPrecondition, "--replicas is %d, but the --join of %s has %s: "+
			"--replicas 1 needs exactly one, and 3 or 5 at least that many", founderCount, server.AdvertiseAddress,
			english.Plural(len(addresses), "address", "addresses"))
	}
	founding, err := planFounding(addresses, results)
	switch {
	case errors.Is(err, errNotYet):
		return nil, status.Error(codes.Unavailable, err.Error())
	case err != nil:
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	founding.Founders = founding.Founders[:founderCount]
	if expectedTokens != nil && !slices.Equal(listTokens(founding), expectedTokens) {
		return nil, status.Error(codes.FailedPrecondition, "a founder was restarted or emptied after 'tidemark init' began; no cluster was created")
	}
	return founding, nil
}

// matchFounding returns the founding record of the member at address, if it names expectedTokens.
func matchFounding(address string, clusterID uint64, encodedFounding []byte, expectedTokens []string) (*directory.Founding, error) {
	founding := &directory.Founding{}
	if err := founding.UnmarshalVT(encodedFounding); err != nil {
		return nil, status.Errorf(codes.Internal, "decode the founding record of %s: %v", address, err)
	}
	if expectedTokens == nil || !slices.Equal(listTokens(founding), expectedTokens) {
		return nil, status.Errorf(codes.AlreadyExists, "%s already belongs to cluster %d", address, clusterID)
	}
	return founding, nil
}

func listTokens(founding *directory.Founding) (tokens []string) {
	for _, founder := range founding.GetFounders() {
		tokens = append(tokens, founder.Token)
	}
	return tokens
}

// planFounding names the possible founders: the first five addresses, which all answer and have the same
// joinAddresses. No node in results belongs to a cluster.
func planFounding(joinAddresses []string, results []probeResult) (*directory.Founding, error) {
	founding := &directory.Founding{}
	for index, result := range results[:min(len(results), maxFounderCount)] {
		response := result.response
		if result.err != nil {
			return nil, fmt.Errorf("%w for %s: %s", errNotYet, result.address, status.Convert(result.err).Message())
		}
		if !slices.Equal(response.JoinAddresses, joinAddresses) {
			return nil, fmt.Errorf("%w for %s, whose --join is %v instead of %v", errNotYet, result.address, response.JoinAddresses, joinAddresses)
		}
		if response.MaxVersion < version.BaselineClusterVersion {
			return nil, fmt.Errorf("%w for %s, whose release is older than %s", errNotYet, result.address, version.BaselineRelease)
		}
		if response.FoundingRefusal != "" {
			return nil, fmt.Errorf("%w for %s: %s", errNotYet, result.address, response.FoundingRefusal)
		}
		for earlierIndex, founder := range founding.Founders {
			if founder.Token == response.Token || founder.Address == response.Address {
				return nil, fmt.Errorf("the --join addresses %s and %s are the same node, advertise the same address or have copies of one data directory",
					results[earlierIndex].address, result.address)
			}
		}
		founding.Founders = append(founding.Founders, &directory.Founder{
			NodeId: uint32(index + 1), Token: response.Token, Address: response.Address, Zone: response.Zone, MaxVersion: response.MaxVersion,
		})
	}
	return founding, nil
}
