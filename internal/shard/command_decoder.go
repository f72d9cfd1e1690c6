package shard

import (
	"fmt"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// The protobuf tags of the commands of a two-phase commit.
const (
	tagPrepare = 2<<3 | byte(protowire.BytesType)
	tagDecide  = 3<<3 | byte(protowire.BytesType)
	tagResolve = 4<<3 | byte(protowire.BytesType)
	tagFinish  = 5<<3 | byte(protowire.BytesType)
	tagOrder   = 15<<3 | byte(protowire.BytesType)
)

// commandDecoder reuses the messages that applying a two-phase commit does not retain.
type commandDecoder struct {
	command     shardpb.Command
	id          pb.RequestId
	writeKind   shardpb.Command_Write
	prepareKind shardpb.Command_Prepare
	decideKind  shardpb.Command_Decide
	resolveKind shardpb.Command_Resolve
	finishKind  shardpb.Command_Finish
	orderKind   shardpb.Command_Order
	order       shardpb.Order
	prepare     shardpb.Prepare
	decide      shardpb.Decide
	resolve     shardpb.Resolve
	finish      shardpb.Finish
}

// unusedDecoders holds zeroed decoders.
var unusedDecoders = sync.Pool{New: func() any { return new(commandDecoder) }}

func (decoder *commandDecoder) release() {
	*decoder = commandDecoder{}
	unusedDecoders.Put(decoder)
}

// decodeCommand decodes a command of either encoding. The result does not alias body, and is valid
// until the next call, except that a write, and the fields of a Prepare, stay valid.
func (decoder *commandDecoder) decodeCommand(encoding byte, body []byte) (_ *shardpb.Command, err error) {
	command := &decoder.command
	*command, decoder.id = shardpb.Command{}, pb.RequestId{}
	switch {
	case encoding == encodingPlainWrite:
		decoder.writeKind.Write, err = decodePlainWrite(body)
		command.Kind = &decoder.writeKind
		return command, err
	case encoding != encodingProtobuf:
		return nil, fmt.Errorf("command encoding %d is not supported", encoding)
	case len(body) == 0:
	// The generated decoder merges into the message of the kind that it finds.
	case body[0] == tagPrepare:
		decoder.prepare, decoder.prepareKind.Prepare, command.Kind = shardpb.Prepare{}, &decoder.prepare, &decoder.prepareKind
	case body[0] == tagDecide:
		decoder.decide, decoder.decideKind.Decide, command.Kind = shardpb.Decide{Id: &decoder.id}, &decoder.decide, &decoder.decideKind
	case body[0] == tagResolve:
		decoder.resolve, decoder.resolveKind.Resolve, command.Kind = shardpb.Resolve{Id: &decoder.id}, &decoder.resolve, &decoder.resolveKind
	case body[0] == tagOrder:
		decoder.resolve, decoder.order = shardpb.Resolve{Id: &decoder.id}, shardpb.Order{Resolve: &decoder.resolve}
		decoder.orderKind.Order, command.Kind = &decoder.order, &decoder.orderKind
	case body[0] == tagFinish:
		decoder.finish, decoder.finishKind.Finish, command.Kind = shardpb.Finish{Id: &decoder.id}, &decoder.finish, &decoder.finishKind
	}
	return command, command.UnmarshalVT(body)
}
