// Package formation decides which cluster a node belongs to. It owns the identity file and the recovery state, and
// implements the Formation and Recovery services.
package formation

import (
	"sync"
	"sync/atomic"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/recipient"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/guard"
)

// Options holds the flags and callbacks that only formation needs.
type Options struct {
	DataDirectory string
	// JoinAddresses are sorted and distinct.
	JoinAddresses []string
	// SplitKeys are used only by the node that creates a cluster.
	SplitKeys  [][]byte
	MaxVersion uint32
	// BackupKeys may be nil.
	BackupKeys *objectstore.Keyring
	// Fail ends the node with an error, or restarts it if that is ErrRestart.
	Fail func(error)
}

// Server is one node's membership in its cluster. It is safe for concurrent use.
type Server struct {
	*backend.Backend
	options  Options
	identity atomic.Pointer[NodeIdentity]
	// identityMutex serializes the writes of identity.
	identityMutex sync.Mutex
	// formationMutex lets one attempt at a time found or join a cluster.
	formationMutex sync.Mutex
	// contacts holds the members that have called while the node had no cluster.
	contacts        contactList
	memberAddresses addressTable
	recovery        recoveryService
}

// Open reads the identity and the recovery state in options.DataDirectory.
func Open(shared *backend.Backend, options Options) (*Server, error) {
	if err := directory.CheckPinnedVersion(osfs.NewReadOnly(), options.DataDirectory, options.MaxVersion); err != nil {
		return nil, err
	}
	stored, err := openIdentity(options.DataDirectory)
	if err != nil {
		return nil, err
	}
	server := &Server{Backend: shared, options: options}
	server.identity.Store(&stored)
	server.recovery.server = server
	return server, server.LoadRecoveryState()
}

// RegisterServices registers Formation and Recovery. hasNode is false for the server that runs before the node has started.
func (server *Server) RegisterServices(grpcServer *guard.Server, hasNode bool) {
	pb.RegisterFormationServer(grpcServer.NewRegistrar(formationMethods), &formationService{server: server, hasNode: hasNode})
	recoverypb.RegisterRecoveryServer(grpcServer.NewRegistrar(recoveryMethods), &server.recovery)
}

// GetStoredIdentity returns a copy of the node's identity.
func (server *Server) GetStoredIdentity() NodeIdentity { return *server.identity.Load() }

// GetRecipient returns the IDs by which clients address the node.
func (server *Server) GetRecipient() recipient.Identity {
	stored := server.identity.Load()
	return recipient.Identity{ClusterID: stored.ClusterID, NodeID: stored.NodeID}
}
