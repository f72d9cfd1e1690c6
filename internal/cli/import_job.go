package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/cli/importer"
)

func init() { registerCommand(groupData, newImportJobCommand) }

func newImportJobCommand(app *app) *cobra.Command {
	command := &cobra.Command{
		Use:   "import-job",
		Short: "Remember the point deletes of a span during a migration",
		Long: "Remember the point deletes of a span during a migration, beyond --history. Create the job before\n" +
			"the source's snapshot, and pass it to import as --job. It keeps keys, but no values.\n\n" + importJobDetails,
		Example: "  tidemark import-job create --prefix acme/ --name acme-migration\n  tidemark import --job acme-migration acme-*.jsonl\n" +
			"  tidemark import-job end acme-migration",
	}
	command.AddCommand(newJobCreateCommand(app), newJobRenewCommand(app), newJobListCommand(app), newJobEndCommand(app))
	return command
}

// jobRecord is the JSON form of an import job.
type jobRecord struct {
	Name                string     `json:"name"`
	Span                spanRecord `json:"span"`
	AsOf                uint64     `json:"as_of,string"`
	ExpirationTimestamp uint64     `json:"expiration_timestamp,string"`
	Principal           string     `json:"principal"`
}

func (app *app) makeJobRecord(job *pb.LoadJob) jobRecord {
	return jobRecord{job.Name, app.makeSpanRecord(job.Span), job.AsOf, job.ExpirationTimestamp, job.Principal}
}

func newJobCreateCommand(app *app) *cobra.Command {
	var spans spanFlags
	var name string
	var duration durationFlag
	command := &cobra.Command{
		Use:   "create SPAN --name NAME",
		Short: "Begin a job, whose creation is the as-of time of its files",
		Long: "Begin a job, whose creation is the as-of time of its files. Take the source's snapshot afterwards.\n" +
			"To extend a job, use renew: after its expiry, this command would give it a later as-of time.\n\n" +
			spanHelp,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			span, err := spans.getSpan(app)
			if err != nil {
				return err
			}
			if failure := (&pb.CreateLoadJobRequest{Name: name, Span: pb.NewSpan(span)}).Validate(); failure != nil {
				return newInputError("--name: %s", failure.Message)
			}
			cluster, err := app.dialClient(command.Context())
			if err != nil {
				return err
			}
			job, err := cluster.CreateLoadJob(command.Context(), name, toClientSpan(span), client.LoadJobOptions{Duration: time.Duration(duration)})
			if err != nil {
				return err
			}
			return app.printJob(job)
		},
	}
	spans.addTo(command)
	command.Flags().StringVar(&name, "name", "", "the job's name, for import --job")
	addJobDurationFlag(command, &duration)
	return command
}

// addJobDurationFlag adds --expires to command, and sets its PreRunE.
func addJobDurationFlag(command *cobra.Command, duration *durationFlag) {
	command.Flags().Var(duration, "expires", "how long the job lasts from now, up to 30d (default: at least 24h)")
	command.PreRunE = func(*cobra.Command, []string) error {
		if command.Flags().Changed("expires") && *duration == 0 {
			return newInputError("--expires is 0, expected 1s to 30d")
		}
		return nil
	}
}

func (app *app) printJob(job *pb.LoadJob) error {
	return app.printResult(app.makeJobRecord(job), func(writer io.Writer) {
		printRow(writer, "Job:", formatLabel(job.Name))
		printRow(writer, "Span:", app.formatSpan(job.Span.GetKeySpan()))
		printRow(writer, "As of:", formatTimestamp(job.AsOf))
		printRow(writer, "Expires:", formatTime(job.ExpirationTimestamp))
		printRow(writer, "Note:", "load only snapshots taken after the as-of time; no earlier deletion applies to them")
	})
}

func newJobRenewCommand(app *app) *cobra.Command {
	var duration durationFlag
	command := &cobra.Command{
		Use:   "renew NAME",
		Short: "Extend a job and keep its as-of time; fails if it has expired",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := app.dialClient(command.Context())
			if err != nil {
				return err
			}
			ctx := cluster.BindContext(command.Context())
			job, err := importer.FindJob(ctx, cluster, arguments[0])
			if err != nil {
				return err
			}
			// With AsOf, a job that expires meanwhile is created again with its time.
			options := client.LoadJobOptions{AsOf: client.Timestamp(job.AsOf), Duration: time.Duration(duration)}
			job, err = cluster.CreateLoadJob(ctx, job.Name, toClientSpan(job.Span.GetKeySpan()), options)
			if err != nil {
				return err
			}
			return app.printJob(job)
		},
	}
	addJobDurationFlag(command, &duration)
	return command
}

func newJobListCommand(app *app) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the jobs, the temporary ones of running imports included",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := app.dialClient(command.Context())
			if err != nil {
				return err
			}
			jobs, err := cluster.ListLoadJobs(command.Context())
			if err != nil {
				return err
			}
			records := make([]jobRecord, len(jobs))
			for index, job := range jobs {
				records[index] = app.makeJobRecord(job)
			}
			return app.printResult(map[string]any{"jobs": records}, func(writer io.Writer) {
				printRow(writer, "NAME", "AS OF", "EXPIRES", "BY", "SPAN")
				for _, job := range jobs {
					printRow(writer, formatLabel(job.Name), formatTime(job.AsOf), formatTime(job.ExpirationTimestamp),
						formatLabel(job.Principal), app.formatSpan(job.Span.GetKeySpan()))
				}
			})
		},
	}
}

func newJobEndCommand(app *app) *cobra.Command {
	return &cobra.Command{
		Use:   "end NAME",
		Short: "End a job, so that the keys of its point deletes are erased",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := app.dialClient(command.Context())
			if err != nil {
				return err
			}
			job, err := cluster.EndLoadJob(command.Context(), arguments[0])
			if err != nil {
				return err
			} else if job == nil {
				return fmt.Errorf("no job has the name %.200q", arguments[0])
			}
			return app.printResult(map[string]string{"name": job.Name}, func(writer io.Writer) {
				printRow(writer, "Ended the job "+formatLabel(job.Name)+".")
			})
		},
	}
}
