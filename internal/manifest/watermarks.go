package manifest

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
	"github.com/wilvane/tidemark/internal/watermark"
)

// MetadataInspector returns the erasure watermark of the values in a checkpoint's metadata, whose keys
// may lie outside the checkpoint's span, and the checkpoint's highest timestamp.
type MetadataInspector func(metadata []byte) (erasedThrough, highestTimestamp hlc.Timestamp)

// SetMetadataInspector is called before the first commit. Without an inspector, both of its results are
// taken to be the checkpoint's GC threshold.
func (manifest *Manifest) SetMetadataInspector(inspector MetadataInspector) {
	manifest.inspector = inspector
}

func (manifest *Manifest) inspectCheckpoint(checkpoint *manifestpb.Checkpoint) (erasedThrough, highestTimestamp hlc.Timestamp) {
	if manifest.inspector != nil {
		erasedThrough, highestTimestamp = manifest.inspector(checkpoint.Metadata)
	}
	threshold := hlc.Timestamp(checkpoint.GcThreshold)
	return max(erasedThrough, threshold), max(highestTimestamp, threshold)
}

// supersededSet describes the superseded checkpoints in the file.
type supersededSet struct {
	// erasedThrough is the watermark of their metadata.
	erasedThrough hlc.Timestamp
	// oldestTimestamp is at most that, and at most the highest timestamp of each.
	oldestTimestamp hlc.Timestamp
}

func (manifest *Manifest) addSuperseded(checkpoint *manifestpb.Checkpoint) {
	erasedThrough, highestTimestamp := manifest.inspectCheckpoint(checkpoint)
	set := &manifest.superseded
	set.erasedThrough, set.oldestTimestamp = min(set.erasedThrough, erasedThrough), min(set.oldestTimestamp, erasedThrough, highestTimestamp)
}

// GetSupersededTimestamp returns the age of the superseded checkpoints, which Rewrite removes, or
// MaxTimestamp. It is at most their watermark.
func (manifest *Manifest) GetSupersededTimestamp() hlc.Timestamp {
	manifest.stateMutex.Lock()
	defer manifest.stateMutex.Unlock()
	return manifest.superseded.oldestTimestamp
}

// AddWatermarks adds those of the file and of its checkpoints' tables to builder. It does no I/O.
func (manifest *Manifest) AddWatermarks(builder *watermark.Builder) {
	manifest.stateMutex.Lock()
	defer manifest.stateMutex.Unlock()
	builder.AddAllKeys(manifest.superseded.erasedThrough)
	for _, shardID := range manifest.watermarks.AddToBuilder(builder) {
		metadataErasedThrough, _ := manifest.inspectCheckpoint(manifest.checkpoints[shardID])
		builder.AddAllKeys(metadataErasedThrough)
	}
}

// indexWatermark follows each change of a shard's checkpoint. The caller holds stateMutex.
func (manifest *Manifest) indexWatermark(shardID uint64) {
	if checkpoint := manifest.checkpoints[shardID]; checkpoint == nil {
		manifest.watermarks.RemoveFile(shardID)
	} else {
		span := keyspan.Span{Start: checkpoint.Start, End: checkpoint.End}
		manifest.watermarks.SetFile(shardID, span, hlc.Timestamp(checkpoint.ErasedThrough))
	}
}
