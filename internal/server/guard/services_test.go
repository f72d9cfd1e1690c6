package guard_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/osenv"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/recipient"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/server/admin"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/data"
	"github.com/wilvane/tidemark/internal/server/formation"
	"github.com/wilvane/tidemark/internal/server/guard"
)

type denyingAuthorizer struct{ backend.Authorizer }

func (denyingAuthorizer) AdmitMethod(_ context.Context, _ guard.Caller, method string) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "denied %s", method)
}

func init() { guard.StartNodeServer = startNodeServer }

func startNodeServer(t *testing.T, routes *routing.Cache, deniesCalls bool) *guard.Server {
	loop, err := osenv.NewLoop()
	require.NoError(t, err)
	shared := backend.New(4 << 20)
	shared.Loop, shared.Node = loop, &node.Node{Routes: routes}
	shared.GetIdentity = func() recipient.Identity { return recipient.Identity{ClusterID: 1, NodeID: 1} }
	if deniesCalls {
		shared.Authorizer = denyingAuthorizer{}
	}
	shared.CreateGRPCServer()
	(&formation.Server{Backend: shared}).RegisterServices(shared.GRPCServer, true)
	(&admin.Server{Backend: shared}).RegisterServices()
	data.NewServer(shared).RegisterService(nil, nil)
	go loop.Run()
	t.Cleanup(loop.Stop)
	return shared.GRPCServer
}
