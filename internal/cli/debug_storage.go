package cli

import (
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/manifest"
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

func init() {
	registerDebugCommand(newDebugTableCommand)
	registerDebugCommand(newDebugManifestCommand)
}

type tableDump struct {
	Span         string        `json:"span"`
	EntryCount   uint64        `json:"entry_count"`
	RawBytes     uint64        `json:"raw_bytes"`
	FileBytes    int64         `json:"file_bytes"`
	MinTimestamp hlc.Timestamp `json:"min_timestamp,string"`
	MaxTimestamp hlc.Timestamp `json:"max_timestamp,string"`
	Entries      []entryDump   `json:"entries,omitempty"`
}

type entryDump struct {
	Key       string        `json:"key"`
	Timestamp hlc.Timestamp `json:"timestamp,string"`
	// Origin is set for a loaded version.
	Origin    hlc.Timestamp `json:"origin,string,omitempty"`
	Operation string        `json:"op"`
	Value     string        `json:"value"`
}

func newDebugTableCommand(app *app) *cobra.Command {
	var entryLimit uint64
	command := &cobra.Command{
		Use:     "table FILE",
		Short:   "Verify the checksums of a table file and describe it",
		Example: "  tidemark debug table data/tables/00000042.table --entries 100",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			dump, err := app.dumpTable(arguments[0], entryLimit)
			if err != nil {
				return err
			}
			return app.printResult(dump, func(writer io.Writer) {
				printRow(writer, "Span", dump.Span)
				printRow(writer, "Entries", dump.EntryCount)
				printRow(writer, "Keys and values", formatByteCount(dump.RawBytes))
				printRow(writer, "File size", formatByteCount(uint64(dump.FileBytes)))
				printRow(writer, "Oldest version", formatTimestamp(dump.MinTimestamp))
				printRow(writer, "Newest version", formatTimestamp(dump.MaxTimestamp))
				if len(dump.Entries) > 0 {
					printRow(writer, "\nKEY", "TIMESTAMP", "OP", "VALUE")
				}
				for _, entry := range dump.Entries {
					printRow(writer, entry.Key, entry.Timestamp, entry.Operation, entry.Value)
				}
			})
		},
	}
	command.Flags().Uint64Var(&entryLimit, "entries", 0, "also print the first N versions, including deleted ones")
	return command
}

func (app *app) dumpTable(path string, entryLimit uint64) (*tableDump, error) {
	number, isTable := table.ParseFileName(filepath.Base(path))
	if !isTable {
		return nil, newInputError("%s is not a table: expected a name such as %s", path, table.Number(42).GetFileName())
	}
	store := table.NewStore(table.Options{FS: osfs.NewReadOnly(), Directory: filepath.Dir(path), MaxOpenFiles: 1})
	defer store.Close()
	opened, err := store.OpenTable(number)
	if err != nil {
		return nil, err
	}
	if err := opened.VerifyMetadata(); err != nil {
		return nil, err
	}
	dump := &tableDump{app.formatRawSpan(opened.Span), opened.EntryCount, opened.RawBytes, opened.FileBytes, opened.MinTimestamp, opened.MaxTimestamp, nil}
	var cursor table.Cursor
	cursor.Open(opened, keyspan.Span{}, table.ModeBulk)
	defer cursor.Close()
	for entry := cursor.Next(); entry != nil; entry = cursor.Next() {
		switch {
		case uint64(len(dump.Entries)) == entryLimit:
		case entry.IsDelete:
			dump.Entries = append(dump.Entries, entryDump{app.formatData(entry.Key), entry.Timestamp, 0, "delete", ""})
		default:
			put := entryDump{app.formatData(entry.Key), entry.Timestamp, entry.LoadedOrigin, "put", app.formatData(entry.Value)}
			dump.Entries = append(dump.Entries, put)
		}
	}
	return dump, cursor.GetError()
}

type checkpointDump struct {
	ShardID       uint64          `json:"shard_id"`
	ReplicaID     uint64          `json:"replica_id,string"`
	Span          string          `json:"span"`
	GCThreshold   uint64          `json:"gc_threshold,string"`
	ErasedThrough uint64          `json:"erased_through,string"`
	Tables        []string        `json:"tables"`
	Tombstones    []tombstoneDump `json:"tombstones"`
}

type tombstoneDump struct {
	Span   string        `json:"span"`
	Cutoff hlc.Timestamp `json:"cutoff,string"`
	Commit hlc.Timestamp `json:"commit_timestamp,string"`
}

func newDebugManifestCommand(app *app) *cobra.Command {
	return &cobra.Command{
		Use:     "manifest FILE",
		Short:   "Print the checkpoint of each replica in a manifest; JSON output lists the tombstones",
		Example: "  tidemark debug manifest data/tables/MANIFEST",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			checkpoints, err := manifest.ReadFile(osfs.NewReadOnly(), arguments[0])
			if err != nil {
				return err
			}
			dumps := make([]checkpointDump, len(checkpoints))
			for index, checkpoint := range checkpoints {
				if dumps[index], err = app.dumpCheckpoint(checkpoint); err != nil {
					return err
				}
			}
			return app.printResult(map[string]any{"checkpoints": dumps}, func(writer io.Writer) {
				printRow(writer, "SHARD", "SPAN", "GC THRESHOLD", "ERASED THROUGH", "TOMBSTONES", "TABLES")
				for _, dump := range dumps {
					printRow(writer, dump.ShardID, dump.Span, dump.GCThreshold, dump.ErasedThrough, len(dump.Tombstones), dump.Tables)
				}
			})
		},
	}
}

func (app *app) dumpCheckpoint(checkpoint *manifestpb.Checkpoint) (checkpointDump, error) {
	dump := checkpointDump{
		checkpoint.ShardId, checkpoint.ReplicaId, app.formatRawSpan(keyspan.Span{Start: checkpoint.Start, End: checkpoint.End}),
		checkpoint.GcThreshold, checkpoint.ErasedThrough, []string{}, []tombstoneDump{},
	}
	for _, reference := range checkpoint.Tables {
		dump.Tables = append(dump.Tables, table.Number(reference.Number).GetFileName())
	}
	for _, batch := range checkpoint.TombstoneBatches {
		tombstones, err := tombstone.Decode(batch.Encoded)
		if err != nil {
			return dump, fmt.Errorf("shard %d: %w", checkpoint.ShardId, err)
		}
		for _, decoded := range tombstones {
			dump.Tombstones = append(dump.Tombstones, tombstoneDump{app.formatRawSpan(decoded.Span), decoded.Cutoff, decoded.Commit})
		}
	}
	return dump, nil
}
