package security

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// The built-in roles.
const (
	// AdminRole may do anything except act as a node.
	AdminRole = "admin"
	// MonitorRole may read status and metrics, but no rows.
	MonitorRole = "monitor"
)

// RolesSetting names the replicated setting that holds the encoded pb.RoleList.
const RolesSetting = "roles"

func getSpanLists(role *pb.Role) [8]*[]*pb.Span {
	return [...]*[]*pb.Span{
		&role.ReadSpans, &role.WriteSpans, &role.RangeDeleteSpans, &role.AllowLargeSpans, &role.HoldSpans, &role.SealSpans,
		&role.ReadHeldSpans, &role.SessionReadSpans,
	}
}

// ApplyChange updates list, whose roles and users stay sorted. After an error it is unchanged.
func ApplyChange(list *pb.RoleList, change *pb.ChangeRoleRequest) error {
	spanCount, err := validateChange(change)
	if err != nil {
		return err
	}
	name := change.Role.Name
	isBuiltIn := name == AdminRole || name == MonitorRole
	if isBuiltIn && (spanCount > 0 || change.Action == pb.ChangeRoleRequest_ACTION_DELETE) {
		return fmt.Errorf("role %q is built in; only its users can change", name)
	}
	index, found := slices.BinarySearchFunc(list.Roles, name, func(role *pb.Role, name string) int { return strings.Compare(role.Name, name) })
	if !found {
		if !isBuiltIn && (spanCount == 0 || change.Action != pb.ChangeRoleRequest_ACTION_ADD) {
			return fmt.Errorf("role %q does not exist; granting a permission creates a role", name)
		}
		list.Roles = slices.Insert(list.Roles, index, &pb.Role{Name: name})
	}
	if revokesSessionReads(list, list.Roles[index], change) {
		countSessionRevocation(list)
	}
	if change.Action == pb.ChangeRoleRequest_ACTION_DELETE {
		list.Roles = slices.Delete(list.Roles, index, index+1)
		return nil
	}

	role, isAddition := list.Roles[index], change.Action == pb.ChangeRoleRequest_ACTION_ADD
	changedUsers := slices.Sorted(slices.Values(change.Role.Users))
	role.Users = slices.DeleteFunc(role.Users, func(user string) bool {
		_, isChanged := slices.BinarySearch(changedUsers, user)
		return isChanged
	})
	if isAddition {
		role.Users = slices.Compact(slices.Sorted(slices.Values(append(role.Users, change.Role.Users...))))
	}
	for permission, spans := range getSpanLists(role) {
		if changed := *getSpanLists(change.Role)[permission]; isAddition {
			*spans = newSpanSet(append(*spans, changed...)).toMessages()
		} else {
			*spans = newSpanSet(*spans).subtract(newSpanSet(changed)).toMessages()
		}
	}
	return nil
}

// IntersectRoles removes from list each role, user and key that other lacks, so that it permits nothing that either forbids.
func IntersectRoles(list, other *pb.RoleList) {
	list.Roles = slices.DeleteFunc(list.Roles, func(role *pb.Role) bool {
		index := slices.IndexFunc(other.Roles, func(candidate *pb.Role) bool { return candidate.Name == role.Name })
		if index < 0 {
			return true
		}
		role.Users = slices.DeleteFunc(role.Users, func(user string) bool {
			_, isFound := slices.BinarySearch(other.Roles[index].Users, user)
			return !isFound
		})
		for permission, spans := range getSpanLists(role) {
			own := newSpanSet(*spans)
			*spans = own.subtract(own.subtract(newSpanSet(*getSpanLists(other.Roles[index])[permission]))).toMessages()
		}
		return false
	})
}

func validateChange(change *pb.ChangeRoleRequest) (spanCount int, err error) {
	if change.Action < pb.ChangeRoleRequest_ACTION_ADD || change.Action > pb.ChangeRoleRequest_ACTION_DELETE {
		return 0, fmt.Errorf("action is %v, expected ACTION_ADD, ACTION_REMOVE or ACTION_DELETE", change.Action)
	}
	if err := validateName("role", change.Role.GetName()); err != nil {
		return 0, err
	}
	for _, user := range change.Role.Users {
		if user == AdminUser {
			return 0, errors.New(`user "admin" always has every permission, so its roles cannot change`)
		} else if err := validateUser(user); err != nil {
			return 0, err
		}
	}
	for _, spans := range getSpanLists(change.Role) {
		for _, span := range *spans {
			if failure := span.Validate("span"); failure != nil {
				return 0, failure
			}
			spanCount++
		}
	}
	return spanCount, nil
}
