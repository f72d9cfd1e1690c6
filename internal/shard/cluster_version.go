package shard

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
	"github.com/wilvane/tidemark/internal/version/schema"
)

var (
	commandSchema  = schema.New(new(shardpb.Command).ProtoReflect().Descriptor(), version.GatedFields)
	metadataSchema = schema.New(new(shardpb.Metadata).ProtoReflect().Descriptor(), version.GatedFields)
)

// AddCheckedWrite is AddWrite with the check of AddCheckedCommand.
func (builder *EntryBuilder) AddCheckedWrite(request *pb.WriteRequest, clusterVersion uint32) error {
	if !hasPlainEncoding(request) {
		return builder.AddCheckedCommand(&shardpb.Command{Kind: &shardpb.Command_Write{Write: request}}, clusterVersion)
	}
	builder.AddWrite(request)
	return nil
}

// AddCheckedCommand is AddCommand, except that it adds nothing if the replicas of a shard at clusterVersion would stop at command.
func (builder *EntryBuilder) AddCheckedCommand(command *shardpb.Command, clusterVersion uint32) error {
	previous := *builder
	builder.AddCommand(command)
	err := commandSchema.CheckFields(builder.data[entryHeaderBytes+previous.GetSize()+commandHeaderBytes:], clusterVersion)
	if err != nil {
		*builder = previous
	}
	return err
}

// EncodeVersionEntry returns the entry that follows the state at firstTimestamp, and raises it to clusterVersion. It also logs
// the gaps that the present version cannot store, including the one that it ends, so no checkpoint has the version without them.
func (state *State) EncodeVersionEntry(clusterVersion uint32, firstTimestamp hlc.Timestamp) (data []byte, lastTimestamp hlc.Timestamp) {
	next := *state
	next.recordLogGap(firstTimestamp)
	var builder EntryBuilder
	for _, gaps := range []LogGaps{nil, next.UnloggedGaps} { // That field needs the version of the first command.
		change := &shardpb.SetClusterVersion{Version: clusterVersion, LogGaps: gaps}
		builder.AddCommand(&shardpb.Command{Kind: &shardpb.Command_SetClusterVersion{SetClusterVersion: change}})
	}
	return builder.Finish(firstTimestamp), firstTimestamp + 1
}

// checkStoredFields fails unless clusterVersion has every field of encoded, the encoding of decoded.
//
// Early releases stored the unknown fields that a client had sent, and ignored them. Below StrictClientFields, it removes those
// from decoded, so a shard that has reached that gate has none.
func checkStoredFields(fields *schema.Schema, encoded []byte, decoded proto.Message, clusterVersion uint32) error {
	err := fields.CheckFields(encoded, clusterVersion)
	if err == nil || version.StrictClientFields.IsEnabled(clusterVersion) {
		return err
	}
	if err := protorange.Range(decoded.ProtoReflect(), discardUnknownClientFields); err != nil {
		return err
	}
	encoded, err = proto.Marshal(decoded)
	if err != nil {
		return err
	}
	return fields.CheckFields(encoded, clusterVersion)
}

func discardUnknownClientFields(path protopath.Values) error {
	if message, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
		switch message.Interface().(type) {
		case *pb.WriteRequest, *pb.RequestId, *pb.Span, *pb.Hold:
			pb.DiscardUnknownFields(message)
		}
	}
	return nil
}

func checkClusterVersion(clusterVersion uint32) error {
	return version.CheckSupport(clusterVersion, version.LatestClusterVersion)
}
