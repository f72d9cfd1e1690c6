package storepb

import "google.golang.org/protobuf/encoding/protowire"

// GetBulkField implements rpc.BulkMessage.
func (chunk *SnapshotChunk) GetBulkField() (protowire.Number, *[]byte) { return 6, &chunk.Data }

// GetBulkField implements rpc.BulkMessage.
func (piece *StagedPiece) GetBulkField() (protowire.Number, *[]byte) { return 3, &piece.Data }
