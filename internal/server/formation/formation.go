package formation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/recipient"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/guard"
	"github.com/wilvane/tidemark/internal/transport"
)

const (
	probeTimeout = 3 * time.Second
	joinTimeout  = 15 * time.Second
)

var formationMethods = guard.Methods{
	pb.Formation_GetFounders_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.CheapCallCount,
	},
	pb.Formation_CreateCluster_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.CheapCallCount,
	},
	pb.Formation_Probe_FullMethodName: {
		Level: security.LevelNode, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.CheapCallCount,
	},
	pb.Formation_Join_FullMethodName: {
		Level: security.LevelNode, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.CheapCallCount,
	},
}

// formationService answers the nodes that look for a cluster, and "tidemark init".
type formationService struct {
	pb.UnimplementedFormationServer
	server *Server
	// hasNode is false for the service that runs before the node has started.
	hasNode bool
}

func (service *formationService) Probe(ctx context.Context, request *pb.ProbeRequest) (*pb.ProbeResponse, error) {
	server := service.server
	if err := checkProtocolVersions(request.MinProtocolVersion, request.ProtocolVersion); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	if request.StoresToken {
		if err := server.storeToken(); err != nil {
			return nil, err
		}
	}
	stored := server.identity.Load()
	response := &pb.ProbeResponse{
		Token: stored.Token, Address: server.AdvertiseAddress, Zone: server.Zone, JoinAddresses: server.options.JoinAddresses,
		ClusterId: uint64(stored.ClusterID), Founding: stored.Founding, NodeId: uint32(stored.NodeID), MaxVersion: server.options.MaxVersion,
		MinProtocolVersion: transport.MinProtocolVersion, ProtocolVersion: transport.ProtocolVersion,
	}
	if stored.ClusterID == 0 {
		if request.MemberAddress != "" {
			server.contacts.addAddress(request.MemberAddress)
		}
		response.FoundingRefusal = server.describeFoundingRefusal()
	} else if request.ClusterId == uint64(stored.ClusterID) {
		response.MemberAddresses = server.memberAddresses.addAddress(request.NodeId, request.MemberAddress)
	} else if service.hasNode && slices.Contains(server.Node.Directory.GetRecoveries().ListPredecessorIDs(), request.ClusterId) {
		// The successor of an abandoned run of the command has never reached its directory, and must stop no node.
		response.IsSuccessor, _ = backend.ReadOnLoop(ctx, server.Loop, server.Node.Directory.IsSynced)
	}
	return response, nil
}

// checkProtocolVersions fails unless this node speaks a version of another node's range. minVersion is zero if that has only one.
func checkProtocolVersions(minVersion, maxVersion uint32) error {
	_, err := transport.GetSupportedVersions().NegotiateVersion(transport.VersionRange{Min: cmp.Or(minVersion, maxVersion), Max: maxVersion})
	return err
}

func (service *formationService) Join(ctx context.Context, request *pb.JoinRequest) (*pb.JoinResponse, error) {
	if !service.hasNode {
		return nil, status.Error(codes.Unavailable, "the node is starting")
	}
	registration, err := guard.CallOnLoop(ctx, service.server.Loop, func(done func(*directory.Registration, *pb.Error)) {
		service.server.Node.Directory.Register(request.Token, request.Address, request.Zone, request.MaxVersion, done)
	})
	if err != nil {
		return nil, err
	}
	encoded, err := registration.MarshalVT()
	return &pb.JoinResponse{Registration: encoded, ReplicationFactor: uint32(service.server.identity.Load().ReplicationFactor)}, err
}

// probeResult is the answer of one --join address.
type probeResult struct {
	address  string
	response *pb.ProbeResponse
	err      error
}

// callFormation runs call on a connection of its own, so that no reconnection backoff delays it.
func callFormation[T any](ctx context.Context, credentials *security.NodeCredentials, address string, timeout time.Duration,
	call func(context.Context, pb.FormationClient) (*T, error)) (*T, error) {
	connection, err := recipient.NewChannel(address, credentials.NewPeerConfig(),
		grpc.WithNoProxy(), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(pb.MaxMessageBytes)))
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return call(ctx, pb.NewFormationClient(connection))
}

// probeAddresses adds this node's version and membership to request, and sends it to each address.
func (server *Server) probeAddresses(ctx context.Context, addresses []string, request *pb.ProbeRequest) []probeResult {
	request.MinProtocolVersion, request.ProtocolVersion = transport.MinProtocolVersion, transport.ProtocolVersion
	if server.identity.Load().ClusterID != 0 {
		request.MemberAddress = server.AdvertiseAddress
	}
	results := make([]probeResult, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		group.Go(func() {
			response, err := callFormation(ctx, server.Credentials, address, probeTimeout,
				func(ctx context.Context, client pb.FormationClient) (*pb.ProbeResponse, error) {
					return client.Probe(ctx, request)
				})
			if err == nil {
				err = checkProtocolVersions(response.MinProtocolVersion, response.ProtocolVersion)
			}
			if err != nil {
				response = nil
			}
			results[index] = probeResult{address, response, err}
		})
	}
	group.Wait()
	return results
}

// errNotYet marks a reason why the node cannot found or join a cluster at the moment.
var errNotYet = errors.New("waiting")

// FindCluster polls the --join addresses until the node is a founder or has registered, and
// stores its identity. It never creates a cluster: empty disks do not show that none exists.
func (server *Server) FindCluster(ctx context.Context) error {
	if len(server.options.JoinAddresses) == 0 {
		return fmt.Errorf("a new node needs --join: the addresses of a cluster's first five nodes, or %s alone for a cluster of one",
			server.AdvertiseAddress)
	}
	const minDelay, maxDelay, logInterval = 20 * time.Millisecond, time.Second, 10 * time.Second
	nextLogTime := time.Second
	for {
		err := server.assignIdentity(func(stored *NodeIdentity) error { return server.tryFindCluster(ctx, stored) })
		if !errors.Is(err, errNotYet) {
			return err
		}
		reason := err.Error()
		server.SetStartupReason(reason)
		if server.GetUptime() >= nextLogTime {
			server.Logger.Info("the node has no cluster yet", "reason", reason)
			nextLogTime = server.GetUptime() + logInterval
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(min(max(server.GetUptime()/20, minDelay), maxDelay)):
		}
	}
}

// assignIdentity stores the identity that assign completes, unless the node already belongs to a cluster.
func (server *Server) assignIdentity(assign func(*NodeIdentity) error) error {
	server.formationMutex.Lock()
	defer server.formationMutex.Unlock()
	stored := *server.identity.Load()
	if stored.ClusterID != 0 {
		return nil
	}
	if err := assign(&stored); err != nil {
		return err
	}
	return server.StoreIdentity(stored)
}

func (server *Server) tryFindCluster(ctx context.Context, stored *NodeIdentity) error {
	results := server.probeAddresses(ctx, server.options.JoinAddresses, &pb.ProbeRequest{})
	members := slices.DeleteFunc(slices.Clone(results), func(result probeResult) bool { return result.response.GetClusterId() == 0 })
	if len(members) == 0 {
		if members = server.probeContacts(ctx); len(members) == 0 {
			if _, err := planFounding(server.options.JoinAddresses, results); err != nil {
				return err
			}
			return fmt.Errorf("%w for a member of its cluster or, only if the cluster is new, for 'tidemark init'", errNotYet)
		}
	}
	for _, member := range members {
		if member.response.ClusterId != members[0].response.ClusterId {
			return fmt.Errorf("--join names two clusters: %s belongs to %d, and %s to %d",
				members[0].address, members[0].response.ClusterId, member.address, member.response.ClusterId)
		}
	}
	for _, member := range members {
		if isFounder, err := stored.adoptFounding(member.response.Founding); isFounder || err != nil {
			return err
		}
	}
	// A stored token keeps the registration idempotent across a crash.
	if err := server.storeToken(); err != nil {
		return err
	}
	address := members[rand.IntN(len(members))].address
	response, err := requestJoin(ctx, server.Credentials, address,
		&pb.JoinRequest{Token: stored.Token, Address: server.AdvertiseAddress, Zone: server.Zone, MaxVersion: server.options.MaxVersion})
	if code := status.Code(err); code == codes.InvalidArgument || code == codes.PermissionDenied {
		return fmt.Errorf("%s refuses this node: %s", address, status.Convert(err).Message())
	} else if err != nil {
		return fmt.Errorf("%w to register through %s: %s", errNotYet, address, status.Convert(err).Message())
	}
	return stored.adoptRegistration(response)
}

// requestJoin accepts an answer of any size that gRPC can send, because the node must keep the plans of all recoveries, which it contains.
func requestJoin(ctx context.Context, credentials *security.NodeCredentials, address string, request *pb.JoinRequest) (*pb.JoinResponse, error) {
	return callFormation(ctx, credentials, address, joinTimeout, func(ctx context.Context, client pb.FormationClient) (*pb.JoinResponse, error) {
		return client.Join(ctx, request, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	})
}

// storeToken makes the token of a node without a cluster durable.
func (server *Server) storeToken() error {
	server.identityMutex.Lock()
	defer server.identityMutex.Unlock()
	if stored := server.identity.Load(); stored.ClusterID == 0 {
		return stored.write(server.options.DataDirectory)
	}
	return nil
}

// StoreIdentity replaces the identity file durably, and then the identity in memory.
func (server *Server) StoreIdentity(stored NodeIdentity) error {
	server.identityMutex.Lock()
	defer server.identityMutex.Unlock()
	if err := stored.write(server.options.DataDirectory); err != nil {
		return err
	}
	server.identity.Store(&stored)
	return nil
}
