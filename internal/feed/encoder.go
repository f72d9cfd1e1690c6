package feed

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// changesField is the number of pb.WatchResponse.Changes.
const changesField = 1

// changeEncoder is an lsm.ChangeVisitor that appends to an encoded pb.WatchResponse.
type changeEncoder struct {
	encoded []byte
}

func (encoder *changeEncoder) VisitVersion(entry *table.Entry) {
	change := pb.Change{Timestamp: uint64(entry.Timestamp), Key: entry.Key, Value: entry.Value, Delete: entry.IsDelete}
	if !entry.IsDelete {
		change.Origin = uint64(entry.GetOrigin())
	}
	encoder.appendChange(&change)
}

func (encoder *changeEncoder) VisitTombstone(part tombstone.Tombstone) {
	encoder.appendChange(&pb.Change{
		Timestamp: uint64(part.Commit), Span: pb.NewSpan(part.Span), Cutoff: uint64(part.Cutoff),
		PurgeId: shardpb.MakePurgeID(part.ID, part.Commit),
	})
}

func (encoder *changeEncoder) appendChange(change *pb.Change) {
	const maxHeaderBytes = 6
	size, encoded := change.SizeVT(), encoder.encoded
	if cap(encoded)-len(encoded) < maxHeaderBytes+size {
		encoded = slices.Grow(encoded, len(encoded)+maxHeaderBytes+size)
	}
	encoded = protowire.AppendVarint(protowire.AppendTag(encoded, changesField, protowire.BytesType), uint64(size))
	encoder.encoded = encoded[:len(encoded)+size]
	_, _ = change.MarshalToSizedBufferVT(encoder.encoded) // It fills the end of the buffer, which is large enough.
}
