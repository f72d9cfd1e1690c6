package tidemarkpb

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"regexp"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// MaxKeepSeconds is the longest finite retention, 100 years.
const MaxKeepSeconds = 100 * 365 * 24 * 3600

var policyIDPattern = regexp.MustCompile(`^policy-([0-9a-f]{16})-[0-9a-f]{8}$`)

// MakePolicyID returns the ID of the retention policy of span that committed at commit.
func MakePolicyID(span keyspan.Span, commit hlc.Timestamp) string {
	return fmt.Sprintf("policy-%016x-%08x", uint64(commit), crc32.ChecksumIEEE(append(protowire.AppendBytes(nil, span.Start), span.End...)))
}

// ParsePolicyID returns the commit timestamp in policyID, and whether policyID is well formed.
func ParsePolicyID(policyID string) (hlc.Timestamp, bool) {
	match := policyIDPattern.FindStringSubmatch(policyID)
	if match == nil {
		return 0, false
	}
	commit, _ := strconv.ParseUint(match[1], 16, 64)
	return hlc.Timestamp(commit), true
}

// Validate returns an INVALID_ARGUMENT error if the request breaks a limit, or nil.
func (request *ChangeRetentionRequest) Validate(isRemoval bool) *Error {
	_, isPolicyID := ParsePolicyID(request.IfPolicyId)
	switch hasDuration := request.KeepSeconds != 0; {
	case isRemoval && (hasDuration || request.KeepsForever):
		return NewInvalidError("keep_seconds or keeps_forever is set, but RemoveRetention accepts neither")
	case !isRemoval && hasDuration == request.KeepsForever:
		return NewInvalidError("keep_seconds is %d and keeps_forever is %t, expected exactly one of them", request.KeepSeconds, request.KeepsForever)
	case request.KeepSeconds > MaxKeepSeconds:
		return NewInvalidError("keep_seconds is %d, above the limit of %d (100 years)", request.KeepSeconds, uint64(MaxKeepSeconds))
	case request.IfPolicyId != "" && !isPolicyID:
		return NewInvalidError("if_policy_id is %.60q, expected the ID of a policy", request.IfPolicyId)
	}
	return cmp.Or(request.Span.Validate("span"), (&WriteRequest{Id: request.Id}).validateID())
}
