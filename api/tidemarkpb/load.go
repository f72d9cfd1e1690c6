package tidemarkpb

import (
	"bytes"
	"cmp"
	"time"
	"unicode/utf8"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// The limits of loads. MaxBatchBytes applies too.
const (
	MaxLoadRowCount        = 10_000
	MaxUndonePurgeCount    = 1000
	MaxLoadJobNameBytes    = 128
	DefaultLoadJobDuration = 24 * time.Hour
	MaxLoadJobDuration     = 30 * 24 * time.Hour
)

// Validate returns an INVALID_ARGUMENT error if the chunk breaks a limit, or nil.
func (request *LoadRequest) Validate() *Error {
	switch {
	case len(request.Rows) == 0 || len(request.Rows) > MaxLoadRowCount:
		return NewInvalidError("rows has %d elements, expected 1 to %d", len(request.Rows), MaxLoadRowCount)
	case request.GetBatchBytes() > MaxBatchBytes:
		return NewInvalidError("rows has %d bytes, above the limit of %d", request.GetBatchBytes(), MaxBatchBytes)
	case len(request.UndonePurgeIds) > MaxUndonePurgeCount:
		return NewInvalidError("undone_purge_ids has %d elements, above the limit of %d", len(request.UndonePurgeIds), MaxUndonePurgeCount)
	case request.AsOf == 0:
		return NewInvalidError("as_of is 0, expected the timestamp at which the rows were current")
	}
	for index, row := range request.Rows {
		failure := cmp.Or(validateKey("key", row.GetKey()), validateOrigin("timestamp", row.GetTimestamp()))
		origin, _ := request.GetOrigin(row)
		switch {
		case failure != nil:
			return NewInvalidError("rows[%d].%s", index, failure.Message)
		case origin == hlc.MinOrigin: // Clients raise earlier cutoffs to this one, so it must cover no row.
			return NewInvalidError("rows[%d] has the origin %d (1971-01-01), expected a later one", index, origin)
		case len(row.Value) > MaxValueBytes:
			return NewInvalidError("rows[%d].value has %d bytes, above the limit of %d", index, len(row.Value), MaxValueBytes)
		case index > 0 && bytes.Compare(request.Rows[index-1].Key, row.Key) >= 0:
			return NewInvalidError("rows[%d].key is %s, expected a key above %s",
				index, quoteKey(row.Key), quoteKey(request.Rows[index-1].Key))
		}
	}
	return cmp.Or(validateOrigin("as_of", request.AsOf), validateOrigin("default_origin", request.DefaultOrigin))
}

// GetBatchBytes returns the size that MaxBatchBytes limits.
func (request *LoadRequest) GetBatchBytes() (size int) {
	for _, row := range request.Rows {
		size += len(row.GetKey()) + len(row.GetValue()) + OperationOverheadBytes
	}
	return size
}

// GetOrigin returns the origin with which row is loaded, and whether that was lowered to as_of.
func (request *LoadRequest) GetOrigin(row *Row) (origin hlc.Timestamp, isLowered bool) {
	requested := cmp.Or(row.GetTimestamp(), request.DefaultOrigin, request.AsOf)
	return hlc.Timestamp(min(requested, request.AsOf)), requested > request.AsOf
}

// CopyWithRows returns a request with the same options and other rows.
func (request *LoadRequest) CopyWithRows(rows []*Row) *LoadRequest {
	return &LoadRequest{
		Rows: rows, AsOf: request.AsOf, DefaultOrigin: request.DefaultOrigin, FillsAbsentKeys: request.FillsAbsentKeys,
		AllowLostDeletes: request.AllowLostDeletes, UndonePurgeIds: request.UndonePurgeIds, OmitsCoveredRows: request.OmitsCoveredRows,
		IsDryRun: request.IsDryRun, FenceTimestamp: request.FenceTimestamp, IsRestore: request.IsRestore,
	}
}

// NewRunningPolicyError refuses the undo of a purge whose retention policy is current.
func NewRunningPolicyError(purgeID, policyID string) *Error {
	return NewInvalidError("the current retention policy %s has made purge %s, and would remove its rows again; "+
		"undo the policy by its ID, which stops it, or change the policy first", policyID, purgeID)
}

// ListKeys returns the key of each row.
func ListKeys(rows []*Row) [][]byte {
	keys := make([][]byte, len(rows))
	for index, row := range rows {
		keys[index] = row.Key
	}
	return keys
}

// NewEquivalentRequest returns a request that needs the same permissions on keys as the load: write, and read because
// a result reveals the key's state. An undo also needs range-delete.
func (request *LoadRequest) NewEquivalentRequest() *Request {
	write := &WriteRequest{Mutations: make([]*Mutation, len(request.Rows))}
	for index, row := range request.Rows {
		write.Mutations[index] = &Mutation{Key: row.Key}
		if len(request.UndonePurgeIds) > 0 {
			write.RangeDeletes = append(write.RangeDeletes, NewSpan(keyspan.FromKey(row.Key)))
		}
	}
	return &Request{MultiGet: &MultiGetRequest{Keys: ListKeys(request.Rows)}, Write: write}
}

// Validate returns an INVALID_ARGUMENT error if the job breaks a limit, or nil.
func (request *CreateLoadJobRequest) Validate() *Error {
	switch {
	case request.Name == "" || len(request.Name) > MaxLoadJobNameBytes || !utf8.ValidString(request.Name):
		return NewInvalidError("the job's name is %.200q, expected 1 to %d bytes of UTF-8", request.Name, MaxLoadJobNameBytes)
	case request.GetDuration() > MaxLoadJobDuration:
		return NewInvalidError("the job's duration is %d seconds, above the limit of %d",
			request.DurationSeconds, MaxLoadJobDuration/time.Second)
	}
	return cmp.Or(request.Span.Validate("span"), validateOrigin("as_of", request.AsOf))
}

// GetDuration returns how long the job lasts.
func (request *CreateLoadJobRequest) GetDuration() time.Duration {
	return cmp.Or(time.Duration(request.DurationSeconds)*time.Second, DefaultLoadJobDuration)
}

// validateOrigin checks an origin, or a timestamp that is compared with origins. It accepts zero, which means none.
func validateOrigin(parameter string, timestamp uint64) *Error {
	if timestamp != 0 && hlc.Timestamp(timestamp) < hlc.MinOrigin {
		return NewInvalidError("%s is %d, below the limit of %d (1971-01-01); timestamps are Unix nanoseconds",
			parameter, timestamp, uint64(hlc.MinOrigin))
	}
	return nil
}
