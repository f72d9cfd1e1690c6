package tidemarkpb

// SourceTimestampFlag is the bit of Precondition.source_timestamp that no version's timestamp has. On a put, it marks a row
// that an import may undo. On the delete of an undo, it says that all earlier versions are undone, purged or deleted.
const SourceTimestampFlag = 1 << 63
