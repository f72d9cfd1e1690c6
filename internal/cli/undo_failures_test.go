package cli

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/cli/importer"
	"github.com/wilvane/tidemark/internal/local"
)

// policyUndo has the rows of two shards under "a/" that a policy has removed, in an export and in a backup. The user "app" may undo that.
type policyUndo struct {
	undoSetup
	// target gets the rows.
	target       commandRunner
	command      string
	arguments    []string
	lastValue    string
	expectedRows []string
	// repairFile, unless it is nil, ends the failure. A job may then finish, and release its holds, at any time.
	repairFile func()
}

func startPolicyUndo(t *testing.T, command string) *policyUndo {
	undo := &policyUndo{command: command, lastValue: rand.Text()}
	undo.commandRunner = startSecureClusterWithOptions(t, local.Options{NodeCount: 1, SplitKeys: [][]byte{[]byte("a/m/")}}).commandRunner
	undo.directory, undo.target = filepath.Join(t.TempDir(), "repository"), undo.commandRunner
	undo.url = "file://" + undo.directory
	undo.exportRows("a/", 600) // Under a rate limit, the load of that many rows waits.
	undo.exportRows("a/m/", 600)
	undo.putRow("a/m/last", undo.lastValue)
	undo.exportPath, undo.expectedRows = undo.exportPrefix("a/"), undo.readRows("scan", "--prefix", "a/")
	undo.requireExit(exitSuccess, "backup", "create", undo.url)
	undo.reference = undo.startPolicy("a/").PolicyID
	undo.waitUntil(func() bool { return len(undo.listPurgeRecords("a/0")) > 0 && len(undo.listPurgeRecords("a/m/")) > 0 })
	switch command {
	case "purge", "import":
		undo.requireExit(exitSuccess, "role", "grant", "tenant", "read,write,range-delete", "--prefix", "a/")
		undo.requireExit(exitSuccess, "role", "assign", "tenant", "app")
		undo.requireExit(exitSuccess, "role", "assign", "monitor", "app")
		undo.arguments = undo.listArguments(command)
	case "backup":
		undo.requireExit(exitSuccess, "role", "assign", "admin", "app")
		undo.arguments = undo.listArguments(command)
	default:
		undo.waitUntil(func() bool {
			return !slices.ContainsFunc(undo.listPurgeRecords("a/"), func(purge purgeRecord) bool {
				return runJSON[purgeRecord](undo.commandRunner, "purge", "status", purge.PurgeID).LedgerState != "recorded"
			})
		})
		undo.target = startSecureClusterWithOptions(t, local.Options{NodeCount: 1}).commandRunner
		undo.target.requireExit(exitSuccess, "role", "assign", "admin", "app")
		undo.arguments = append([]string{"backup", "restore", undo.url, "--undo", undo.reference}, strings.Fields(command)...)
	}
	if command != "import" {
		undo.arguments = append(undo.arguments, "--yes")
	}
	undo.target.requireExit(exitSuccess, "role", "wait")
	return undo
}

// revokeWrite keeps "app" from marking and loading the purges of span.
func (undo *policyUndo) revokeWrite(span ...string) {
	if undo.command == "purge" || undo.command == "import" {
		undo.requireExit(exitSuccess, append([]string{"role", "revoke", "tenant", "write"}, span...)...)
	} else {
		undo.target.requireExit(exitSuccess, "role", "unassign", "admin", "app")
	}
}

// runAsTenant calls onPolicyStop between the stop of the policy and the first mark.
func (undo *policyUndo) runAsTenant(onPolicyStop func()) commandResult {
	var stderr bytes.Buffer
	arguments := slices.Concat(undo.arguments, []string{"--user", "app"}, undo.target.globalArguments)
	exitCode := Run(arguments, nil, io.Discard, io.MultiWriter(&stderr, afterPolicyStop(onPolicyStop)))
	return commandResult{exitCode: exitCode, stderr: stderr.String()}
}

func (undo *policyUndo) listUndoneIDs() (purgeIDs []string) {
	for _, purge := range undo.target.listPurgeRecords("a/") {
		if purge.State == "undone" {
			purgeIDs = append(purgeIDs, purge.PurgeID)
		}
	}
	return purgeIDs
}

// Each of these runs the command with one failure, and then removes what would also fail an administrator's rerun, or sets repairFile.

func (undo *policyUndo) failCheck() commandResult {
	undo.revokeWrite("--prefix", "a/")
	return undo.runAsTenant(func() {})
}

func (undo *policyUndo) failFirstMark() commandResult {
	return undo.runAsTenant(func() { undo.revokeWrite("--prefix", "a/") })
}

func (undo *policyUndo) failLaterMark() commandResult {
	return undo.runAsTenant(func() {
		if purges := undo.listPurgeRecords("a/"); purges[0].PurgeID == undo.listPurgeRecords("a/m/")[0].PurgeID { // The newest is marked first.
			undo.revokeWrite("--prefix", "a/0")
		} else {
			undo.revokeWrite("--prefix", "a/m/")
		}
	})
}

func (undo *policyUndo) failLedger() commandResult {
	defer func() { require.NoError(undo.t, os.Rename(undo.directory+"-unmounted", undo.directory)) }()
	return undo.runAsTenant(undo.unmountRepository)
}

// failSecondBatch is failLoad for an import, to which no rate limit applies. The import reads a pipe, whose second batch follows the revocation.
func (undo *policyUndo) failSecondBatch() commandResult {
	lines := strings.SplitAfter(strings.TrimSuffix(readTestFile(undo.t, undo.exportPath), "\n"), "\n")
	header, rows, footer := lines[0], lines[1:len(lines)-1], lines[len(lines)-1]
	firstBatch := slices.Repeat(rows, importer.FirstBatchRowCount/len(rows)+1)[:importer.FirstBatchRowCount]
	arguments := slices.Concat(undo.arguments, []string{"--user", "app"}, undo.globalArguments)
	arguments[slices.Index(arguments, undo.exportPath)] = "-"
	reader, writer := io.Pipe()
	results := make(chan commandResult, 1)
	go func() {
		var stderr bytes.Buffer
		exitCode := Run(arguments, reader, io.Discard, &stderr)
		_ = reader.Close()
		results <- commandResult{exitCode: exitCode, stderr: stderr.String()}
	}()
	_, err := io.WriteString(writer, header+strings.Join(firstBatch, ""))
	require.NoError(undo.t, err)
	undo.waitUntil(func() bool { return len(results) > 0 || len(undo.listUndoneIDs()) == len(undo.listPurgeRecords("a/")) })
	undo.revokeWrite("--prefix", "a/")
	_, _ = io.WriteString(writer, strings.Join(rows, "")+footer) // The import may have failed in its first batch.
	require.NoError(undo.t, writer.Close())
	return <-results
}

func (undo *policyUndo) failLoad() commandResult {
	results := make(chan commandResult, 1)
	go func() {
		results <- undo.runAsTenant(func() { undo.requireExit(exitSuccess, "limit", "set", "--prefix", "a/", "--rows-per-second", "1") })
	}()
	undo.waitUntil(func() bool { return len(results) > 0 || len(undo.listUndoneIDs()) == len(undo.listPurgeRecords("a/")) })
	undo.revokeWrite("--prefix", "a/")
	undo.requireExit(exitSuccess, "limit", "remove", "--prefix", "a/")
	return <-results
}

func (undo *policyUndo) failLastFile() commandResult {
	path := undo.exportPath
	if undo.command != "import" {
		path = listFilesWith(undo.t, undo.directory, undo.lastValue)[0]
	}
	data := readTestFile(undo.t, path)
	require.NoError(undo.t, os.WriteFile(path, []byte(data[:len(data)-5]), 0o600))
	undo.repairFile = func() { require.NoError(undo.t, os.WriteFile(path, []byte(data), 0o600)) }
	return undo.runAsTenant(func() {})
}

func TestFailedUndoKeepsItsHoldsAndNamesItsMarks(t *testing.T) {
	t.Parallel()
	const drill, takeOver, legacySuffix = "--drill", "--take-over --fence-running-writer", " at version 6"
	for _, test := range []struct {
		name               string
		commands           []string
		runCommand         func(*policyUndo) commandResult
		isRefused, hasMark bool
	}{
		{"check", []string{"purge", "import", "backup", drill, takeOver}, (*policyUndo).failCheck, true, false},
		{"first mark", []string{"purge", "import", "backup"}, (*policyUndo).failFirstMark, false, false},
		{"later mark", []string{"purge", "import"}, (*policyUndo).failLaterMark, false, true}, // A restore has one request for all marks.
		{"ledger", []string{"purge", "import", "backup"}, (*policyUndo).failLedger, false, false},
		{"load", []string{"purge"}, (*policyUndo).failLoad, false, true},
		{"load", []string{"import"}, (*policyUndo).failSecondBatch, false, true},
		{"last file", []string{"import", "backup", drill, takeOver}, (*policyUndo).failLastFile, false, true},
	} {
		var variants []string
		for _, command := range test.commands {
			if !strings.HasPrefix(command, "--") {
				variants = append(variants, command+legacySuffix)
			}
			// A job has no gap between the stop of its policy and its marks, and loads without its command.
			if test.name == "check" || test.name == "last file" || test.name == "load" && command == "import" {
				variants = append(variants, command)
			}
		}
		for _, variant := range variants {
			t.Run(test.name+"/"+variant, func(t *testing.T) {
				t.Parallel()
				command, isLegacy := strings.CutSuffix(variant, legacySuffix)
				undo := startPolicyUndo(t, command)
				if isLegacy {
					undo.useLegacyUndo()
				}
				result := test.runCommand(undo)
				holds := undo.requireExit(exitSuccess, "hold", "list").stdout
				switch {
				case test.isRefused:
					assert.Equal(t, exitPermissionDenied, result.exitCode, result.stderr)
					assert.NotContains(t, holds, "undo-")
					assert.Empty(t, undo.listUndoneIDs())
				case command == drill || command == takeOver: // The cluster is closed, and the backup has the rows.
					assert.Equal(t, exitOutcomeUnknown, result.exitCode, result.stderr)
					assert.Contains(t, result.stderr, "marked undone: "+undo.reference)
				default:
					assert.Equal(t, exitOutcomeUnknown, result.exitCode, result.stderr)
					assert.Contains(t, holds, "undo-")
					undoneIDs := undo.listUndoneIDs()
					assert.True(t, len(undoneIDs) > 0 || !test.hasMark, "the failure has preceded the marks: %s", result.stderr)
					_, namedMarks, _ := strings.Cut(result.stderr, "marked undone: ")
					for _, purgeID := range undoneIDs {
						assert.Contains(t, namedMarks, purgeID, result.stderr)
					}
				}
				if undo.repairFile != nil {
					undo.repairFile()
				}
				undo.target.requireExit(exitSuccess, undo.arguments...)
				undo.target.requireRows("a/", undo.expectedRows...)
			})
		}
	}
}
