package main

import (
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store/storepb"
	"github.com/wilvane/tidemark/internal/version"
)

// storedMessages are those in logs, checkpoints, system rows and state files.
// The baseline is built with this file too, so a message is added once the baseline has it.
var storedMessages = []proto.Message{
	&shardpb.Command{}, &shardpb.Metadata{}, &manifestpb.Edit{}, &directorypb.CacheFile{}, &directorypb.Founding{}, &directorypb.Seed{},
	&purgepb.Claim{}, &recoverypb.NodeState{}, &storepb.DataLoss{}, &storepb.SkippedSplits{}, &shardpb.Receipt{},
	&directorypb.Watermarks{}, &pb.PurgeSettings{}, &pb.RateLimitList{}, &pb.RoleList{},
}

// printStoredFields prints a line for each field and enum value: its path of numbers, which no rename changes, and its name.
func printStoredFields(output io.Writer, clusterVersion uint32) {
	printIfEnabled := func(path string, declared protoreflect.Descriptor) bool {
		isEnabled := version.GatedFields[string(declared.FullName())].IsEnabled(clusterVersion)
		if isEnabled {
			fmt.Fprintln(output, path, declared.FullName())
		}
		return isEnabled
	}
	var printMessage func(path string, message protoreflect.MessageDescriptor, ancestors []protoreflect.MessageDescriptor)
	printMessage = func(path string, message protoreflect.MessageDescriptor, ancestors []protoreflect.MessageDescriptor) {
		for index := range message.Fields().Len() {
			field := message.Fields().Get(index)
			fieldPath := fmt.Sprint(path, ".", field.Number())
			switch {
			case !printIfEnabled(fieldPath, field):
			case field.Message() != nil && !slices.Contains(ancestors, field.Message()):
				printMessage(fieldPath, field.Message(), append(ancestors, message))
			case field.Enum() != nil:
				for valueIndex := range field.Enum().Values().Len() {
					value := field.Enum().Values().Get(valueIndex)
					printIfEnabled(fmt.Sprint(fieldPath, "=", value.Number()), value)
				}
			}
		}
	}
	for _, message := range storedMessages {
		descriptor := message.ProtoReflect().Descriptor()
		printMessage(string(descriptor.Name()), descriptor, nil)
	}
}
