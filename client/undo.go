package client

import (
	"context"
	"crypto/rand"
	"encoding/hex"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// NewUndoID returns a random value for UndoRequest.Id.
func NewUndoID() string {
	var id [8]byte
	_, _ = rand.Read(id[:]) // It never fails.
	return hex.EncodeToString(id[:])
}

// CheckUndo changes nothing, and fails if the permissions, a policy or the ledger would refuse the undo. Undos need cluster version 7.
func (client *Client) CheckUndo(ctx context.Context, request *pb.UndoRequest) (*pb.Undo, error) {
	return callUndos(ctx, client, pb.UndosClient.CheckUndo, request)
}

// PrepareUndo holds the history for an undo until its timeout. Repeating it renews that.
func (client *Client) PrepareUndo(ctx context.Context, request *pb.UndoRequest) (*pb.Undo, error) {
	return callUndos(ctx, client, pb.UndosClient.PrepareUndo, request)
}

// CommitUndo marks the purges, which is final, and stops the policies. The cluster then loads the rows, unless the caller has them.
func (client *Client) CommitUndo(ctx context.Context, request *pb.UndoRequest) (*pb.Undo, error) {
	return callUndos(ctx, client, pb.UndosClient.CommitUndo, request)
}

// GetUndo returns an undo, or nil if the caller sees none with that ID.
func (client *Client) GetUndo(ctx context.Context, id string) (*pb.Undo, error) {
	return callUndos(ctx, client, pb.UndosClient.GetUndo, &pb.GetUndoRequest{Id: id})
}

// ListUndos returns the undos that have holds, and that the caller may see.
func (client *Client) ListUndos(ctx context.Context) ([]*pb.Undo, error) {
	response, err := callUndos(ctx, client, pb.UndosClient.ListUndos, &pb.ListUndosRequest{})
	return response.GetUndos(), err
}

// EndUndo releases the holds of an undo, whose remaining rows can then be lost. It returns the undo, or nil as GetUndo does.
func (client *Client) EndUndo(ctx context.Context, id string) (*pb.Undo, error) {
	return callUndos(ctx, client, pb.UndosClient.EndUndo, &pb.GetUndoRequest{Id: id})
}

func callUndos[Request proto.Message, Response any](ctx context.Context, client *Client,
	method serviceMethod[pb.UndosClient, Request, Response], request Request,
) (*Response, error) {
	return callService(ctx, client, client.listRouteAddresses(), pb.NewUndosClient, method, request)
}
