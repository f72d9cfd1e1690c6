package security

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// Level orders callers by the methods that they may use. Each level includes the lower ones.
type Level uint8

// The levels.
const (
	LevelAuthenticated Level = iota // Has a valid certificate.
	LevelUser                       // Has a role.
	LevelMonitor                    // Has MonitorRole.
	LevelAdmin                      // Has AdminRole.
	LevelNode                       // Is a node.
)

var levelRequirements = map[Level]string{
	LevelUser: "a role", LevelMonitor: "the role monitor or admin", LevelAdmin: "the role admin", LevelNode: "a node certificate",
}

// rights is the union of one user's roles.
type rights struct {
	level                                                                   Level
	read, write, rangeDelete, allowLarge, hold, seal, readHeld, sessionRead spanUnion
	// visible holds the keys whose routes the user needs.
	visible spanUnion
}

// addRole adds the spans of role, sorted once for all of users.
func addRole(role *pb.Role, users ...*rights) {
	visible := slices.Concat(role.ReadSpans, role.WriteSpans, role.RangeDeleteSpans, role.SealSpans)
	for index, spans := range [...][]*pb.Span{
		role.ReadSpans, role.WriteSpans, role.RangeDeleteSpans, role.AllowLargeSpans, role.HoldSpans, role.SealSpans, role.ReadHeldSpans,
		role.SessionReadSpans, visible,
	} {
		if len(spans) == 0 {
			continue
		}
		set := newSpanSet(spans)
		for _, user := range users {
			union := [...]*spanUnion{
				&user.read, &user.write, &user.rangeDelete, &user.allowLarge, &user.hold, &user.seal, &user.readHeld, &user.sessionRead, &user.visible,
			}[index]
			*union = append(*union, set)
		}
	}
}

// maxCopyFactor bounds a policy's size relative to its roles. The spans of a role with at most that many users
// or spans are merged for each user, so that a user of many roles needs one search. The users of any other role share its spans.
const maxCopyFactor = 4

// Policy answers authorization questions for one version of the roles. It is immutable.
type Policy struct {
	users map[string]rights
}

// NewPolicy indexes list, which may be nil, by user.
func NewPolicy(list *pb.RoleList) *Policy {
	users, unions := map[string]*rights{}, map[string]*pb.Role{}
	for _, role := range list.GetRoles() {
		level, spanCount := max(LevelUser, map[string]Level{MonitorRole: LevelMonitor, AdminRole: LevelAdmin}[role.Name]), 0
		for _, spans := range getSpanLists(role) {
			spanCount += len(*spans)
		}
		var sharers []*rights
		for _, user := range role.Users {
			if users[user] == nil {
				users[user], unions[user] = &rights{}, &pb.Role{}
			}
			users[user].level = max(users[user].level, level)
			if min(spanCount, len(role.Users)) > maxCopyFactor {
				sharers = append(sharers, users[user])
				continue
			}
			for permission, spans := range getSpanLists(unions[user]) {
				*spans = append(*spans, *getSpanLists(role)[permission]...)
			}
		}
		if len(sharers) > 0 {
			addRole(role, sharers...)
		}
	}
	policy := &Policy{users: make(map[string]rights, len(users)+2)}
	for user, granted := range users {
		addRole(unions[user], granted)
		policy.users[user] = *granted
	}
	policy.users[AdminUser], policy.users[NodeUser] = rights{level: LevelAdmin}, rights{level: LevelNode}
	return policy
}

// IsReserved reports whether user's rights are the same under all roles.
func IsReserved(user string) bool { return user == AdminUser || user == NodeUser }

// AuthorizeLevel returns PERMISSION_DENIED, naming operation, if user is below required.
func (policy *Policy) AuthorizeLevel(user string, required Level, operation string) *pb.Error {
	if policy.users[user].level >= required {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "user %q may not use %s, which needs %s", user, operation, levelRequirements[required])
}

// AuthorizeRequest returns PERMISSION_DENIED unless user may do all of the valid request.
func (policy *Policy) AuthorizeRequest(user string, request *pb.Request) *pb.Error {
	granted := policy.users[user]
	if request.GetSession() != nil && !IsReserved(user) { // AdminRole lacks the permission, so that its removal needs no particular node.
		if span := ListReadSpans(request)[0]; !granted.sessionRead.containsSpan(span) {
			return newSpanDenial(user, "session-read", span)
		}
	}
	if granted.level >= LevelAdmin {
		return nil
	}
	if get := request.Get; get != nil && !granted.read.containsKey(get.Key) {
		return newKeyDenial(user, "read", get.Key)
	}
	if request.GetRoute != nil && granted.level < LevelMonitor && len(granted.visible) == 0 {
		return newKeyDenial(user, "read or write", request.GetRoute.Key)
	}
	if scan := request.Scan; scan != nil && !granted.read.containsSpan(scan.Span.GetKeySpan()) {
		return newSpanDenial(user, "read", scan.Span.GetKeySpan())
	}
	for _, key := range request.MultiGet.GetKeys() {
		if !granted.read.containsKey(key) {
			return newKeyDenial(user, "read", key)
		}
	}
	for _, span := range request.MultiScan.GetSpans() {
		if !granted.read.containsSpan(span.GetKeySpan()) {
			return newSpanDenial(user, "read", span.GetKeySpan())
		}
	}
	if usage := request.GetUsage; usage != nil && !granted.read.containsSpan(usage.Span.GetKeySpan()) {
		return newSpanDenial(user, "read", usage.Span.GetKeySpan())
	}
	for _, message := range request.GetTimestamp.GetSpans() {
		if span := message.GetKeySpan(); !granted.read.containsSpan(span) && !granted.rangeDelete.containsSpan(span) {
			return newSpanDenial(user, "read or range-delete", span)
		}
	}
	for _, mutation := range request.Write.GetMutations() {
		if !granted.write.containsKey(mutation.Key) || mutation.HasStampedKey() && !granted.write.containsSpan(mutation.GetKeySpan(0)) {
			return newKeyDenial(user, "write", mutation.Key)
		}
	}
	for _, span := range request.Write.GetRangeDeletes() {
		if !granted.rangeDelete.containsSpan(span.GetKeySpan()) {
			return newSpanDenial(user, "range-delete", span.GetKeySpan())
		}
		if request.Write.Purge.GetSeal() && !granted.seal.containsSpan(span.GetKeySpan()) {
			return newSpanDenial(user, "seal", span.GetKeySpan())
		}
		if request.Write.Purge.GetAllowLarge() && !granted.allowLarge.containsSpan(span.GetKeySpan()) {
			return newSpanDenial(user, "allow-large", span.GetKeySpan())
		}
	}
	if change := request.Write.GetSealChange(); change != nil {
		switch span := change.Span.GetKeySpan(); {
		case change.Retention == nil && !granted.seal.containsSpan(span):
			return newSpanDenial(user, "seal", span)
		case request.Write.Purge.GetAllowLarge() && !granted.allowLarge.containsSpan(span):
			return newSpanDenial(user, "allow-large", span)
		case change.Retention == nil || granted.rangeDelete.containsSpan(span):
		case change.Retention.IsShortening:
			return newSpanDenial(user, "range-delete", span)
		case !granted.hold.containsSpan(span):
			return newSpanDenial(user, "range-delete or hold", span)
		}
	}
	if request.Write == nil {
		return nil
	}
	for _, key := range request.Write.ListReadKeys() { // The outcome reveals the key's existence and timestamp, or bounds its total.
		if !granted.read.containsKey(key) {
			return newKeyDenial(user, "read", key)
		}
	}
	return nil
}

// AuthorizeHold returns PERMISSION_DENIED unless user may create and release holds of span.
func (policy *Policy) AuthorizeHold(user string, span keyspan.Span) *pb.Error {
	if granted := policy.users[user]; granted.level < LevelAdmin && !granted.hold.containsSpan(span) {
		return newSpanDenial(user, "hold", span)
	}
	return nil
}

// AuthorizeHeldRead returns PERMISSION_DENIED unless user may make the valid get, multi-get or scan before the history.
func (policy *Policy) AuthorizeHeldRead(user string, request *pb.Request, hasOwnHold func(keyspan.Span) bool) *pb.Error {
	granted := policy.users[user]
	if granted.level >= LevelAdmin {
		return nil
	}
	for _, span := range ListReadSpans(request) {
		if !granted.readHeld.containsSpan(span) && !hasOwnHold(span) {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "user %q has no read-held permission on all of the requested keys", user)
		}
	}
	return nil
}

// ListReadSpans returns the keys of a get, multi-get or scan.
func ListReadSpans(request *pb.Request) (spans []keyspan.Span) {
	if request.Get != nil {
		spans = append(spans, keyspan.FromKey(request.Get.Key))
	}
	if request.Scan != nil {
		spans = append(spans, request.Scan.Span.GetKeySpan())
	}
	for _, key := range request.MultiGet.GetKeys() {
		spans = append(spans, keyspan.FromKey(key))
	}
	return spans
}

// AuthorizeSeal returns PERMISSION_DENIED unless user may seal and unseal span.
func (policy *Policy) AuthorizeSeal(user string, span keyspan.Span) *pb.Error {
	if granted := policy.users[user]; granted.level < LevelAdmin && !granted.seal.containsSpan(span) {
		return newSpanDenial(user, "seal", span)
	}
	return nil
}

func newKeyDenial(user, permission string, key []byte) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "user %q has no %s permission on the key %.64q", user, permission, key)
}

// AuthorizeUndo requires read, write and range-delete on all of spans. Its denial names no key, which could be another tenant's.
func (policy *Policy) AuthorizeUndo(user string, spans []*pb.Span) *pb.Error {
	granted := policy.users[user]
	for _, message := range spans {
		span := message.GetKeySpan()
		if granted.level < LevelAdmin && (!granted.read.containsSpan(span) || !granted.write.containsSpan(span) || !granted.rangeDelete.containsSpan(span)) {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
				"user %q lacks read, write or range-delete on a span or key of the purge", user)
		}
	}
	return nil
}

func newSpanDenial(user, permission string, span keyspan.Span) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "user %q has no %s permission on all of %.256s", user, permission, span)
}
