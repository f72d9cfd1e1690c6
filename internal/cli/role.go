package cli

import (
	"context"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func init() { registerCommand(groupOps, newRoleCommand) }

var permissionNames = []string{"read", "write", "range-delete", "allow-large", "hold", "seal", "read-held", "session-read"}

// getPermissionSpans returns the field of role that holds the named permission, or nil.
func getPermissionSpans(role *pb.Role, permission string) *[]*pb.Span {
	return map[string]*[]*pb.Span{
		"read": &role.ReadSpans, "write": &role.WriteSpans, "range-delete": &role.RangeDeleteSpans, "allow-large": &role.AllowLargeSpans,
		"hold": &role.HoldSpans, "seal": &role.SealSpans, "read-held": &role.ReadHeldSpans, "session-read": &role.SessionReadSpans,
	}[permission]
}

func newRoleCommand(app *app) *cobra.Command {
	command := &cobra.Command{
		Use:   "role",
		Short: "Control what each client certificate may do",
		Long: `Control what each client certificate may do. Roles apply only to a cluster that uses TLS.

The role "admin" may do anything, and "monitor" may read status and metrics. Other roles hold the
permissions read, write, range-delete, allow-large, hold, seal, read-held and session-read on spans.
Only the user admin has session-read without a grant.

revoke, unassign and delete succeed once no node can still serve a request that the change forbids.
If a shard does not confirm that, they name it and fail. The change stays; "role wait" waits again.
Taking read or session-read from a user who has session-read also needs every node that is not destroyed.`,
		Example: `  tidemark role grant chat read,write --prefix messages/
  tidemark role assign chat chat-service`,
	}
	command.AddCommand(
		&cobra.Command{
			Use: "list", Short: "List the roles", Args: cobra.NoArgs,
			RunE: func(command *cobra.Command, _ []string) error {
				return callRoles(app, command, pb.RolesClient.ListRoles, &pb.ListRolesRequest{}, "")
			},
		},
		&cobra.Command{
			Use: "wait", Short: "Wait until every shard enforces the current roles, and list them", Args: cobra.NoArgs,
			RunE: func(command *cobra.Command, _ []string) error {
				return callRoles(app, command, pb.RolesClient.WaitForRoles, &pb.WaitForRolesRequest{}, "")
			},
		},
		newGrantCommand(app, "grant", "Give a role permissions on spans, creating the role if needed", pb.ChangeRoleRequest_ACTION_ADD),
		newGrantCommand(app, "revoke", "Remove a role's permissions on spans", pb.ChangeRoleRequest_ACTION_REMOVE),
		newAssignCommand(app, "assign ROLE USER...", "Give users a role", cobra.MinimumNArgs(2), pb.ChangeRoleRequest_ACTION_ADD),
		newAssignCommand(app, "unassign ROLE USER...", "Remove a role from users", cobra.MinimumNArgs(2), pb.ChangeRoleRequest_ACTION_REMOVE),
		newAssignCommand(app, "delete ROLE", "Delete a role", cobra.ExactArgs(1), pb.ChangeRoleRequest_ACTION_DELETE))
	return command
}

func newAssignCommand(app *app, usage, summary string, arguments cobra.PositionalArgs, action pb.ChangeRoleRequest_Action) *cobra.Command {
	return &cobra.Command{
		Use: usage, Short: summary, Args: arguments,
		RunE: func(command *cobra.Command, names []string) error {
			return app.changeRole(command, action, &pb.Role{Name: names[0], Users: names[1:]})
		},
	}
}

func newGrantCommand(app *app, name, summary string, action pb.ChangeRoleRequest_Action) *cobra.Command {
	flags := spanFlags{requiresSeparator: action == pb.ChangeRoleRequest_ACTION_ADD}
	command := &cobra.Command{
		Use: name + " ROLE PERMISSIONS SPAN...", Short: summary, Args: cobra.ExactArgs(2),
		Long: summary + ".\n\nPERMISSIONS is a comma-separated list of read, write, range-delete, allow-large, hold, seal, read-held and session-read.\n\n" +
			spanHelp,
		RunE: func(command *cobra.Command, arguments []string) error {
			spans, err := flags.getSpans(app)
			if err != nil {
				return err
			}
			role := &pb.Role{Name: arguments[0]}
			for permission := range strings.SplitSeq(arguments[1], ",") {
				field := getPermissionSpans(role, permission)
				if field == nil {
					return newInputError("permission is %q, expected one of %s", permission, strings.Join(permissionNames, ", "))
				}
				for _, span := range spans {
					*field = append(*field, pb.NewSpan(span))
				}
			}
			return app.changeRole(command, action, role)
		},
	}
	flags.addTo(command)
	return command
}

func (app *app) changeRole(command *cobra.Command, action pb.ChangeRoleRequest_Action, role *pb.Role) error {
	return callRoles(app, command, pb.RolesClient.ChangeRole, &pb.ChangeRoleRequest{Action: action, Role: role}, role.Name)
}

// callRoles calls method, and prints the role named roleName, or all roles if that is empty.
func callRoles[Request any](app *app, command *cobra.Command,
	method func(pb.RolesClient, context.Context, Request, ...grpc.CallOption) (*pb.RoleList, error), request Request, roleName string,
) error {
	connection, err := app.connect()
	if err != nil {
		return err
	}
	ctx, cancel := app.newRequestContext(command.Context())
	defer cancel()
	list, err := method(pb.NewRolesClient(connection), ctx, request)
	if err != nil {
		return err
	}
	if app.certsDirectory == "" {
		app.printProgress("Warning: this cluster does not use TLS, so it does not enforce roles.")
	}
	if list.IsUnconfirmed {
		app.printProgress(unconfirmedListWarning)
	}
	roles := []map[string]any{}
	var rows [][]any
	for _, role := range list.Roles {
		if roleName != "" && role.Name != roleName {
			continue
		}
		grants := []map[string]string{}
		rows = append(rows, []any{role.Name, strings.Join(role.Users, ","), "", ""})
		for _, permission := range permissionNames {
			for _, span := range *getPermissionSpans(role, permission) {
				grants = append(grants, app.encodeGrant(permission, span))
				rows = append(rows, []any{"", "", permission, app.formatSpan(span.GetKeySpan())})
			}
		}
		roles = append(roles, map[string]any{"name": role.Name, "users": append([]string{}, role.Users...), "grants": grants})
	}
	return app.printResult(map[string]any{"roles": roles}, func(writer io.Writer) {
		printRow(writer, "ROLE", "USERS", "PERMISSION", "SPAN")
		for _, row := range rows {
			printRow(writer, row...)
		}
	})
}

func (app *app) encodeGrant(permission string, span *pb.Span) map[string]string {
	grant := map[string]string{"permission": permission}
	for name, bound := range map[string][]byte{"start": span.Start, "end": span.End} {
		var exactHex string
		if grant[name], exactHex = app.encodeData(bound); exactHex != "" {
			grant[name+"_hex"] = exactHex
		}
	}
	return grant
}
