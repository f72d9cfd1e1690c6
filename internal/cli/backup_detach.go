package cli

import (
	"context"
	"io"
	"slices"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/cli/importer"
)

// maxMissingPurgeCount is how many of the newest purges "backup detach" examines.
const maxMissingPurgeCount = 1000

func newBackupDetachCommand(app *app) *cobra.Command {
	var isDeleted bool
	command := newRepositoryCommand(app, "detach URL", "Stop writing to the repository, for good",
		func(ctx context.Context, cluster *client.Client, url string) error {
			if !isDeleted {
				return app.detachRepository(ctx, cluster, url)
			}
			if err := cluster.DetachDeletedRepository(ctx, url); err != nil {
				return err
			}
			return app.printResult(map[string]any{"url": url}, func(writer io.Writer) { printRow(writer, "Receipts no longer list "+url+".") })
		})
	command.Flags().BoolVar(&isDeleted, "deleted", false, "confirm that its files are gone, so that receipts stop listing it")
	return command
}

func (app *app) detachRepository(ctx context.Context, cluster *client.Client, url string) error {
	if err := cluster.DetachRepository(ctx, url); err != nil {
		return err
	}
	purgeIDs, err := listMissingPurges(ctx, cluster, url)
	if err != nil { // The detachment has succeeded.
		app.printProgress("Cannot list the purges that the repository lacks; see 'tidemark purge list': %v", err)
	}
	return app.printResult(map[string]any{"url": url, "missing_purge_ids": purgeIDs}, func(writer io.Writer) {
		printRow(writer, "The files of "+url+" no longer expire, and later purges do not apply to them.")
		if len(purgeIDs) > 0 {
			printRow(writer, "A restore from it may also return the rows of these purges: "+importer.FormatIDs(purgeIDs)+".")
		}
		printRow(writer, "Receipts list it until you delete its files, and repeat this command with --deleted.")
	})
}

// listMissingPurges returns the IDs of the newest purges that the detached repository at url may lack.
func listMissingPurges(ctx context.Context, cluster *client.Client, url string) (purgeIDs []string, _ error) {
	if canonical, err := objectstore.ParseURL(url); err == nil {
		url = canonical.String()
	}
	page, err := cluster.ListPurges(ctx, client.ListPurgesOptions{Limit: maxMissingPurgeCount})
	for _, purge := range page.GetPurges() {
		if slices.ContainsFunc(purge.Backups, func(backup *pb.PurgeBackup) bool { return backup.Url == url && backup.LacksPurge }) {
			purgeIDs = append(purgeIDs, purge.Id)
		}
	}
	return purgeIDs, err
}

// describePurgeBackup returns what follows the repository's URL in a receipt.
func describePurgeBackup(backup *pb.PurgeBackup, ledgerState string) string {
	if backup.IsDetached {
		return backup.DescribeDetachment()
	}
	until := "--keep after the release of their holds"
	if backup.ExpirationTimestamp != 0 {
		until = formatTime(backup.ExpirationTimestamp)
	}
	return "may hold the rows until " + until + " (ledger: " + ledgerState + ")"
}
