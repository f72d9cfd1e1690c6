package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
)

const (
	backupPollInterval, backupProgressInterval = 100 * time.Millisecond, 5 * time.Second
	// repositoryTimeout is the least timeout of a call that reads a repository.
	repositoryTimeout = 10 * time.Minute

	urlHelp = `URL is file:///PATH, a directory that every node mounts, or s3://BUCKET/PREFIX[?endpoint=URL&region=NAME].
The nodes take S3 credentials from their environment.`
)

func init() { registerCommand(groupOps, newBackupCommand) }

func newBackupCommand(app *app) *cobra.Command {
	command := &cobra.Command{
		Use: "backup", Short: "Back the cluster up, and restore it without its purged rows",
		Long:    "Back the cluster up, and restore it without its purged rows.\n\n" + urlHelp,
		Example: "  tidemark backup schedule s3://backups/chat\n  tidemark backup restore s3://backups/chat --take-over",
	}
	command.AddCommand(newBackupScheduleCommand(app), newBackupRestoreCommand(app), newListKeysCommand(app),
		newRepositoryCommand(app, "create URL", "Write a base of all keys, and keep the repository's ledger current", app.createBackup),
		newRepositoryCommand(app, "list URL", "Show the times that a repository can restore", app.listBackups),
		newRepositoryCommand(app, "verify URL", "Read and check every file of a repository", app.verifyBackups),
		newBackupDetachCommand(app))
	return command
}

func newRepositoryCommand(app *app, use, short string, run func(context.Context, *client.Client, string) error) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Long: short + ".\n\n" + urlHelp, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := app.dialClient(command.Context())
			if err != nil {
				return err
			}
			return run(command.Context(), cluster, arguments[0])
		},
	}
}

func newBackupScheduleCommand(app *app) *cobra.Command {
	var every, keep durationFlag
	command := newRepositoryCommand(app, "schedule URL", "Write bases and every change to a repository",
		func(ctx context.Context, cluster *client.Client, url string) error {
			status, err := cluster.ScheduleBackups(ctx, url, time.Duration(every), time.Duration(keep))
			if err != nil {
				return err
			}
			return app.printRepository(status.Repository)
		})
	command.PreRunE = func(*cobra.Command, []string) error {
		if command.Flags().Changed("every") && every == 0 || command.Flags().Changed("keep") && keep == 0 {
			return newInputError("--every and --keep must be positive")
		}
		return nil
	}
	command.Flags().Var(retentionFlag{&every}, "every", "the age at which a span gets a new base; at first 7d, and at most half of --keep")
	command.Flags().Var(retentionFlag{&keep}, "keep", "the age at which a file is deleted, even the last base; at first 30d")
	return command
}

// makeProgressLimiter returns a printProgress that prints at most once in backupProgressInterval.
func (app *app) makeProgressLimiter() func(format string, arguments ...any) {
	nextTime := time.Now().Add(backupProgressInterval)
	return func(format string, arguments ...any) {
		if now := time.Now(); now.After(nextTime) {
			nextTime = now.Add(backupProgressInterval)
			app.printProgress(format, arguments...)
		}
	}
}

// waitForBackupStatus returns the first status for which isFinal is true. It outlasts outages.
func (app *app) waitForBackupStatus(ctx context.Context, cluster *client.Client, isFinal func(*pb.BackupStatus) bool,
) (*pb.BackupStatus, error) {
	for ; ctx.Err() == nil; time.Sleep(backupPollInterval) {
		status, err := cluster.GetBackupStatus(ctx)
		switch {
		case ctx.Err() != nil:
		case errors.Is(err, client.ErrClusterReplaced): // It matches ErrUnavailable too, but is final.
			return nil, err
		case errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded):
			app.printProgress("Waiting for the cluster: %v", err)
		case err != nil || isFinal(status):
			return status, err
		}
	}
	return nil, fmt.Errorf("the cluster continues without this command: %w", ctx.Err())
}

func (app *app) createBackup(ctx context.Context, cluster *client.Client, url string) error {
	requested, err := cluster.CreateBackup(ctx, url)
	if err != nil {
		return err
	}
	printProgress := app.makeProgressLimiter()
	isWriter := func(status *pb.BackupStatus) bool {
		return status.AttachedTimestamp == requested.AttachedTimestamp && !status.IsFenced
	}
	status, err := app.waitForBackupStatus(ctx, cluster, func(status *pb.BackupStatus) bool {
		printProgress("%d of %s have their base. %s", status.ShardCount-status.DueShardCount, formatCount(status.ShardCount, "shard"), status.Error)
		return !isWriter(status) || status.BaseTimestamp >= requested.RequestedTimestamp
	})
	if err != nil {
		return err
	} else if !isWriter(status) {
		return fmt.Errorf("%s was detached or taken over before the base was complete", requested.Repository.GetUrl())
	}
	return app.printRepository(status.Repository)
}

func (app *app) listBackups(ctx context.Context, cluster *client.Client, url string) error {
	ctx, cancel := context.WithTimeout(ctx, max(app.timeout, repositoryTimeout))
	defer cancel()
	repository, err := cluster.ListBackups(ctx, url)
	if err != nil {
		return err
	}
	return app.printRepository(repository)
}

func (app *app) printRepository(repository *pb.Repository) error {
	formatSeconds := func(seconds uint64) string { return new(durationFlag(seconds * uint64(time.Second))).String() }
	return app.printResult(repository, func(writer io.Writer) {
		schedule := "bases on request"
		if every := repository.Schedule.GetEverySeconds(); every > 0 {
			schedule = "all changes, and a base every " + formatSeconds(every)
		}
		printRow(writer, "Repository:", repository.Url)
		printRow(writer, "Writer:", fmt.Sprint("cluster ", repository.WriterClusterId))
		printRow(writer, "Schedule:", schedule+", kept for "+formatSeconds(repository.Schedule.GetKeepSeconds()))
		printRow(writer, "Encrypted:", map[bool]string{true: "yes", false: "no"}[repository.IsEncrypted])
		if repository.LedgerTimestamp != 0 {
			printRow(writer, "Ledger:", "complete through "+formatTimestamp(repository.LedgerTimestamp))
		}
		printRow(writer, "Files:", fmt.Sprintf("%s of bases with %s (%s), and %s", formatByteCount(repository.BaseFileBytes),
			formatCount(repository.BaseRowCount, "row"), formatByteCount(repository.BaseRowBytes),
			formatCount(repository.ChangeFileCount, "change file")))
		for _, period := range repository.Periods {
			if period.StartTimestamp == period.EndTimestamp {
				printRow(writer, "Restorable:", "at "+formatTimestamp(period.EndTimestamp))
			} else {
				printRow(writer, "Restorable:", "from "+formatTimestamp(period.StartTimestamp)+" to "+formatTimestamp(period.EndTimestamp))
			}
		}
		if len(repository.Periods) == 0 {
			printRow(writer, "Restorable:", "at no time, until all keys have a base")
		}
		app.printStaleSpans(writer, repository.StaleSpans)
	})
}

func (app *app) printStaleSpans(writer io.Writer, spans []*pb.StaleSpan) {
	for _, stale := range spans {
		if stale.Timestamp == 0 {
			printRow(writer, "No base:", app.formatSpan(stale.Span.GetKeySpan()))
		} else {
			printRow(writer, "Stale:", app.formatSpan(stale.Span.GetKeySpan())+" at "+formatTimestamp(stale.Timestamp))
		}
	}
}

func (app *app) verifyBackups(ctx context.Context, cluster *client.Client, url string) error {
	printProgress := app.makeProgressLimiter()
	keyIDs := []string{}
	for fileCount, pageToken := uint64(0), ""; ; {
		pageContext, cancel := context.WithTimeout(ctx, max(app.timeout, repositoryTimeout))
		page, err := cluster.VerifyBackups(pageContext, url, pageToken)
		cancel()
		if err != nil {
			return err
		}
		fileCount, pageToken = fileCount+page.VerifiedFileCount, page.NextPageToken
		keyIDs = append(keyIDs, page.KeyIds...)
		slices.Sort(keyIDs)
		if keyIDs = slices.Compact(keyIDs); pageToken == "" {
			return app.printResult(map[string]any{"verified_file_count": fileCount, "key_ids": keyIDs}, func(writer io.Writer) {
				printRow(writer, "The ledger and "+formatCount(fileCount, "file")+" are intact.")
				if len(keyIDs) > 0 {
					printRow(writer, "A restore needs the keys "+strings.Join(keyIDs, ", ")+".")
				}
			})
		}
		printProgress("%d of %s are verified.", fileCount, formatCount(fileCount+page.RemainingFileCount, "file"))
	}
}
