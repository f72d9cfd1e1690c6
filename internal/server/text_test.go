package server

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/server/guard"
)

const latin1Text = "caf\xe9"

func TestTextThatIsNotUTF8IsRefused(t *testing.T) {
	for expected, request := range map[string]proto.Message{
		"hold_id":       &pb.ChangePurgeSettingsRequest{HoldId: latin1Text},
		"role.users[1]": &pb.ChangeRoleRequest{Role: &pb.Role{Users: []string{"valid", latin1Text}}},
	} {
		_, err := guard.HandleWithValidText(t.Context(), request, guard.Method{}, nil)
		require.ErrorContains(t, err, expected+` is "caf\xe9", expected UTF-8 text`)
	}
	write := &pb.WriteRequest{RangeDeletes: []*pb.Span{{Start: []byte("a"), End: []byte("b")}}, Purge: &pb.PurgeOptions{Name: latin1Text}}
	require.ErrorContains(t, write.Validate(), "purge.name")
	require.ErrorContains(t, (&Config{AdvertiseAddress: "host:1", Zone: latin1Text}).Validate(), "--zone")
	require.ErrorContains(t, (&Config{AdvertiseAddress: latin1Text + ":1"}).Validate(), "--advertise")
}

func TestStoredTextThatIsNotUTF8StaysListable(t *testing.T) {
	stored := &pb.ListPurgesResponse{Purges: []*pb.Purge{{Name: "café"}, {Name: latin1Text}}}
	actual, err := guard.HandleWithValidText(t.Context(), &pb.ListPurgesRequest{}, guard.Method{}, func(context.Context, any) (any, error) {
		return stored, nil
	})
	require.NoError(t, err)
	require.True(t, proto.Equal(&pb.ListPurgesResponse{Purges: []*pb.Purge{{Name: "café"}, {Name: "caf\ufffd"}}}, actual.(proto.Message)))
	require.Equal(t, latin1Text, stored.Purges[1].Name)
}
