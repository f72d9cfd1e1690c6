package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/wilvane/tidemark/client"
)

var sessionCommandNames = []string{"get", "scan", "put", "delete", "batch", "delete-range"}

// addSessionFlag gives a top-level command --session, if it reads or writes rows.
func (app *app) addSessionFlag(command *cobra.Command) {
	if !slices.Contains(sessionCommandNames, command.Name()) {
		return
	}
	command.Flags().StringVar(&app.sessionPath, "session", "", "continue the session whose token this `file` keeps; a read is then a session read")
	for _, name := range []string{"at", "replica", "strict"} {
		if command.Flags().Lookup(name) != nil {
			command.MarkFlagsMutuallyExclusive("session", name)
		}
	}
}

// joinSession binds ctx to the session of --session, if there is one. The caller saves the token before it prints a result.
func (app *app) joinSession(ctx context.Context, cluster *client.Client) (_ context.Context, saveToken func() error, _ error) {
	if app.sessionPath == "" {
		return ctx, func() error { return nil }, nil
	}
	session := cluster.NewSession()
	content, err := os.ReadFile(app.sessionPath)
	if token := strings.TrimSpace(string(content)); token != "" {
		err = session.MergeToken(token)
	}
	saveToken = func() error { return renameio.WriteFile(app.sessionPath, []byte(session.GetToken()+"\n"), 0o600) }
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = saveToken() // A write must not apply if its token cannot be saved.
	}
	if errors.Is(err, client.ErrPreconditionFailed) { // A predecessor's token also matches ErrClusterReplaced, but nothing was sent.
		return nil, nil, newExitError(exitPreconditionFailed, "--session %s: %w; remove the file to start a new session", app.sessionPath, err)
	} else if _, isClientError := errors.AsType[*client.Error](err); isClientError {
		return nil, nil, fmt.Errorf("--session %s: %w", app.sessionPath, err)
	} else if err != nil {
		return nil, nil, newInputError("--session %s: %w", app.sessionPath, err)
	}
	return session.BindContext(ctx), saveToken, nil
}
