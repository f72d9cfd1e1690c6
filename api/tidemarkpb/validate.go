package tidemarkpb

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
)

// The limits of one request.
const (
	MaxKeyBytes   = 8 << 10
	MaxValueBytes = 4 << 20
	// MaxBatchBytes limits the keys, values and span bounds of a write, plus
	// OperationOverheadBytes for each mutation, computation, range delete and element of preconditions.
	MaxBatchBytes          = 16 << 20
	OperationOverheadBytes = 16
	MaxPurgeNameBytes      = 256
	// MaxMessageBytes exceeds the encoded size of every valid request.
	MaxMessageBytes = MaxBatchBytes + 1<<20
)

// DefaultCutoffArgument is the cutoff_argument of a named write with the default cutoff.
const DefaultCutoffArgument = "default"

// The size of a scan page.
const (
	// DefaultPageRows applies to a ScanRequest whose limit is zero.
	DefaultPageRows = 1000
	// MaxPageBytes is the size at which a page ends. Its last row may exceed it.
	MaxPageBytes = 1 << 20
)

// maxQuotedKeyBytes limits the part of a key that an error message shows.
const maxQuotedKeyBytes = 64

// Validate returns an INVALID_ARGUMENT error if the request breaks a limit, or nil. It checks
// everything that does not depend on a clock or on stored state.
func (request *Request) Validate() *Error {
	var operationCount int
	var failure *Error
	if request.Write != nil {
		operationCount, failure = operationCount+1, request.Write.Validate()
	}
	if request.Get != nil {
		operationCount, failure = operationCount+1, request.Get.Validate()
	}
	if request.Scan != nil {
		operationCount, failure = operationCount+1, request.Scan.Validate()
	}
	if request.GetTimestamp != nil {
		operationCount, failure = operationCount+1, request.GetTimestamp.Validate()
	}
	if request.MultiGet != nil {
		operationCount, failure = operationCount+1, request.MultiGet.Validate()
	}
	if request.MultiScan != nil {
		operationCount, failure = operationCount+1, request.MultiScan.Validate()
	}
	if request.GetUsage != nil {
		operationCount, failure = operationCount+1, request.GetUsage.Span.Validate("span")
	}
	if request.GetRoute != nil {
		operationCount++
	}
	switch {
	case operationCount != 1:
		return NewInvalidError("request has %d operations, expected 1", operationCount)
	case failure != nil || !request.Direct:
		return failure
	case request.GetTimestamp != nil:
		return NewInvalidError("direct is set, but get_timestamp needs several replicas")
	case request.MultiGet != nil || request.MultiScan != nil || request.GetUsage != nil:
		return NewInvalidError("direct is set, but multi_get, multi_scan and get_usage may need several shards")
	case request.Write != nil && request.Write.Id == nil:
		return NewInvalidError("id is unset, but a direct write needs one")
	case len(request.Write.GetRangeDeletes()) > 0 && request.Write.Cutoff == 0 && request.Write.Purge.GetName() == "" &&
		!request.Write.Purge.GetSeal():
		return NewInvalidError("cutoff is 0, but a direct range delete needs one")
	}
	return nil
}

// Validate returns an INVALID_ARGUMENT error if the write breaks a limit, or nil.
func (request *WriteRequest) Validate() *Error {
	if request.SealChange != nil {
		return NewInvalidError("seal_change is set, but only nodes may set it; call CreateSeal or RemoveSeal")
	}
	if len(request.Mutations)+len(request.RangeDeletes) == 0 {
		return NewInvalidError("write has 0 mutations and 0 range_deletes, expected at least 1 of either")
	}
	if size := request.GetBatchBytes(); size > MaxBatchBytes {
		return NewInvalidError("batch has %d bytes, above the limit of %d", size, MaxBatchBytes)
	}
	for index, mutation := range request.Mutations {
		if failure := mutation.validate(); failure != nil {
			return NewInvalidError("mutations[%d].%s", index, failure.Message)
		}
	}
	if key := findDuplicateKey(request.Mutations); key != nil {
		return NewInvalidError("mutations has the key %s more than once", quoteKey(key))
	}
	if int64(request.HomePosition) > int64(len(request.Mutations)) {
		return NewInvalidError("home_position is %d, expected at most %d, the number of mutations", request.HomePosition, len(request.Mutations))
	}
	if failure := request.validateRangeDeletes(); failure != nil {
		return failure
	}
	if failure := request.Precondition.validate(); failure != nil {
		return failure
	}
	if request.IsExtended() {
		return cmp.Or(request.validateExtended(), request.validateID())
	}
	return request.validateID()
}

// GetBatchBytes returns the size that MaxBatchBytes limits.
func (request *WriteRequest) GetBatchBytes() int {
	size := getSpanBytes(request.RangeDeletes)
	for _, precondition := range request.Preconditions {
		size += len(precondition.GetKey()) + OperationOverheadBytes
	}
	for _, mutation := range request.Mutations {
		size += len(mutation.GetKey()) + len(mutation.GetValue()) + OperationOverheadBytes
		if mutation.GetComputation() != nil {
			size += OperationOverheadBytes
		}
	}
	return size
}

// Validate returns an INVALID_ARGUMENT error if the get breaks a limit, or nil.
func (request *GetRequest) Validate() *Error {
	if failure := validateKey("key", request.Key); failure != nil {
		return failure
	}
	return cmp.Or(validateTimestamp("read_timestamp", request.ReadTimestamp), request.Session.validate(request.ReadTimestamp, request.ReplicaNodeId, false))
}

// Validate returns an INVALID_ARGUMENT error if the scan breaks a limit, or nil.
func (request *ScanRequest) Validate() *Error {
	if request.KeysOnly && request.CountOnly {
		return NewInvalidError("keys_only and count_only are both set, expected at most one")
	}
	if failure := request.Span.Validate("span"); failure != nil {
		return failure
	}
	return cmp.Or(validateTimestamp("read_timestamp", request.ReadTimestamp), validateOrigin("written_after", request.WrittenAfter),
		request.Session.validate(request.ReadTimestamp, request.ReplicaNodeId, request.Strict))
}

// Validate returns an INVALID_ARGUMENT error if the spans break a limit, or nil.
func (request *GetTimestampRequest) Validate() *Error {
	if len(request.Spans) == 0 {
		return NewInvalidError("spans has 0 elements, expected at least 1")
	}
	if size := getSpanBytes(request.Spans); size > MaxBatchBytes {
		return NewInvalidError("spans has %d bytes, above the limit of %d", size, MaxBatchBytes)
	}
	if failure := validateCutoffTimeout("cutoff_timeout_nanoseconds", request.CutoffTimeoutNanoseconds); failure != nil {
		return failure
	}
	return validateSpans("spans", request.Spans)
}

// Validate returns an INVALID_ARGUMENT error that names parameter if the span is unset, empty,
// inverted or unbounded without its flag, or nil.
func (span *Span) Validate(parameter string) *Error {
	if span == nil {
		return NewInvalidError("%s is unset", parameter)
	}
	if failure := validateBound(parameter, "start", span.Start, span.UnboundedStart); failure != nil {
		return failure
	}
	if failure := validateBound(parameter, "end", span.End, span.UnboundedEnd); failure != nil {
		return failure
	}
	if span.GetKeySpan().IsEmpty() {
		return NewInvalidError("%s is empty or inverted: start %s is not below end %s",
			parameter, quoteKey(span.Start), quoteKey(span.End))
	}
	return nil
}

func validateBound(parameter, name string, bound []byte, isUnbounded bool) *Error {
	switch {
	case isUnbounded && len(bound) > 0:
		return NewInvalidError("%s.%s is %s, but unbounded_%s is set", parameter, name, quoteKey(bound), name)
	case !isUnbounded && len(bound) == 0:
		return NewInvalidError("%s.%s is empty; set unbounded_%s for a span without that bound", parameter, name, name)
	case len(bound) > MaxKeyBytes+1: // The successor of the longest key is a valid bound.
		return NewInvalidError("%s.%s has %d bytes, above the limit of %d", parameter, name, len(bound), MaxKeyBytes+1)
	}
	return nil
}

func validateSpans(parameter string, spans []*Span) *Error {
	for index, span := range spans {
		if span.Validate(parameter) != nil {
			return span.Validate(fmt.Sprintf("%s[%d]", parameter, index))
		}
	}
	return nil
}

func getSpanBytes(spans []*Span) int {
	size := 0
	for _, span := range spans {
		size += len(span.GetStart()) + len(span.GetEnd()) + OperationOverheadBytes
	}
	return size
}

func (mutation *Mutation) validate() *Error {
	switch size := len(mutation.GetValue()); {
	case size > MaxValueBytes:
		return NewInvalidError("value has %d bytes, above the limit of %d", size, MaxValueBytes)
	case size > 0 && mutation.Delete:
		return NewInvalidError("value has %d bytes, but delete is set", size)
	}
	return validateKey("key", mutation.GetKey())
}

// findDuplicateKey returns a key that two mutations share, or nil.
func findDuplicateKey(mutations []*Mutation) []byte {
	var stackKeys [8][]byte
	keys := stackKeys[:0]
	for _, mutation := range mutations {
		keys = append(keys, mutation.Key)
	}
	slices.SortFunc(keys, bytes.Compare)
	for index := 1; index < len(keys); index++ {
		if bytes.Equal(keys[index-1], keys[index]) {
			return keys[index]
		}
	}
	return nil
}

func (request *WriteRequest) validateRangeDeletes() *Error {
	name, argument := request.Purge.GetName(), request.Purge.GetCutoffArgument()
	switch {
	case len(request.RangeDeletes) == 0 && request.Cutoff != 0:
		return NewInvalidError("cutoff is %d, but the write has no range_deletes", request.Cutoff)
	case len(name) > MaxPurgeNameBytes:
		return NewInvalidError("purge.name has %d bytes, above the limit of %d", len(name), MaxPurgeNameBytes)
	case request.Purge.GetClaimsOnly() && (name == "" || request.Purge.Seal):
		return NewInvalidError("purge.claims_only is set, but needs purge.name and excludes purge.seal")
	case request.Purge.GetKeepsClaim() && (name == "" || request.Purge.Seal):
		return NewInvalidError("purge.keeps_claim is set, but needs purge.name and excludes purge.seal")
	case request.Purge != nil && request.Purge.SealName != nil:
		return NewInvalidError("purge.seal_name is set, but a seal takes its name from purge.name")
	case request.Purge.GetPolicyId() != "":
		return NewInvalidError("purge.policy_id is set, but only nodes may set it; call SetRetention")
	case request.Purge.GetReleasesClaim() && !request.Purge.ClaimsOnly:
		return NewInvalidError("purge.releases_claim is set, but needs purge.claims_only")
	case len(argument) > MaxPurgeNameBytes:
		return NewInvalidError("purge.cutoff_argument has %d bytes, above the limit of %d", len(argument), MaxPurgeNameBytes)
	}
	if failure := cmp.Or(ValidateText("purge.name", name), ValidateText("purge.cutoff_argument", argument)); failure != nil {
		return failure
	}
	if failure := validateCutoffTimeout("purge.cutoff_timeout_nanoseconds", request.Purge.GetCutoffTimeoutNanoseconds()); failure != nil {
		return failure
	}
	if failure := cmp.Or(validateSpans("range_deletes", request.RangeDeletes), request.validatePurgeKeys()); failure != nil {
		return failure
	}
	if request.Purge.GetSeal() {
		return request.validateSeal()
	}
	return validateOrigin("cutoff", request.Cutoff)
}

func (precondition *Precondition) validate() *Error {
	if precondition == nil {
		return nil
	}
	if precondition.IfNotPurged != nil || precondition.SourceTimestamp != 0 {
		return NewInvalidError("precondition has if_not_purged or source_timestamp, which could restore deleted rows; " +
			"use Loads.LoadRows, or the import command of this release")
	}
	if precondition.IfAbsent == (precondition.IfTimestamp != 0) {
		return NewInvalidError("precondition has if_absent %t and if_timestamp %d, expected exactly one of them",
			precondition.IfAbsent, precondition.IfTimestamp)
	}
	if failure := validateKey("precondition.key", precondition.Key); failure != nil {
		return failure
	}
	return validateOrigin("precondition.if_timestamp", precondition.IfTimestamp)
}

func (request *WriteRequest) validateID() *Error {
	id := request.Id
	switch {
	case id == nil:
		return nil
	case id.ClientId == 0 || id.Sequence == 0 || id.Timestamp == 0:
		return NewInvalidError("id has client_id %d, sequence %d and timestamp %d, expected none to be 0",
			id.ClientId, id.Sequence, id.Timestamp)
	case request.LowestUnansweredSequence > id.Sequence:
		return NewInvalidError("lowest_unanswered_sequence is %d, above id.sequence %d",
			request.LowestUnansweredSequence, id.Sequence)
	}
	return validateTimestamp("id.timestamp", id.Timestamp)
}

func validateKey(parameter string, key []byte) *Error {
	if len(key) == 0 {
		return NewInvalidError("%s has 0 bytes, expected at least 1", parameter)
	}
	if len(key) > MaxKeyBytes {
		return NewInvalidError("%s has %d bytes, above the limit of %d", parameter, len(key), MaxKeyBytes)
	}
	return nil
}

// validateTimestamp accepts zero, which means none.
func validateTimestamp(parameter string, timestamp uint64) *Error {
	if timestamp != 0 && hlc.Timestamp(timestamp) < hlc.MinValidTimestamp {
		return NewInvalidError("%s is %d, below the limit of %d (2020-01-01); timestamps are Unix nanoseconds",
			parameter, timestamp, uint64(hlc.MinValidTimestamp))
	}
	return nil
}

func quoteKey(key []byte) string {
	if len(key) > maxQuotedKeyBytes {
		return fmt.Sprintf("%q... (%d bytes)", key[:maxQuotedKeyBytes], len(key))
	}
	return fmt.Sprintf("%q", key)
}
