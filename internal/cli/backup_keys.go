package cli

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/cli/rowfile"
)

// maxKeyFileBytes allows for about 1,000 keys.
const maxKeyFileBytes = 64 << 10

// readBackupKeys reads a key from each line of a file. No error shows the file's content.
func readBackupKeys(path string) (keys []objectstore.Key, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	limited := &io.LimitedReader{R: file, N: maxKeyFileBytes + 1}
	err = rowfile.ReadLines(limited, func(line []byte) error {
		text, _, _ := bytes.Cut(line, []byte("#"))
		if text = bytes.TrimSpace(text); len(text) == 0 {
			return nil
		}
		decoded, err := hex.AppendDecode(nil, text)
		if err != nil || len(decoded) != len(objectstore.Key{}) {
			return fmt.Errorf("expected a key of 64 hexadecimal digits, as 'openssl rand -hex 32' prints, but found %d characters", len(text))
		}
		keys = append(keys, objectstore.Key(decoded))
		return nil
	})
	switch {
	case limited.N == 0:
		return nil, fmt.Errorf("%s is above the limit of %d bytes", path, maxKeyFileBytes)
	case err != nil:
		return nil, fmt.Errorf("%s: %w", path, err)
	case len(keys) == 0:
		return nil, fmt.Errorf("%s has no key", path)
	}
	return keys, nil
}

// openKeyring returns nil if path is empty.
func openKeyring(path string, logger *slog.Logger) (*objectstore.Keyring, error) {
	if path == "" {
		return nil, nil
	}
	keyring, err := objectstore.NewKeyring(func() ([]objectstore.Key, error) { return readBackupKeys(path) }, logger)
	if err != nil {
		return nil, newInputError("--backup-keys: %w", err)
	}
	return keyring, nil
}

// keyFileFlag is the absolute path of a file, because "local start" stores it for later starts.
type keyFileFlag string

func (path *keyFileFlag) String() string { return string(*path) }
func (*keyFileFlag) Type() string        { return "file" }

func (path *keyFileFlag) Set(text string) error {
	absolute, err := filepath.Abs(text)
	*path = keyFileFlag(absolute)
	if err == nil {
		_, err = readBackupKeys(absolute)
	}
	return err
}

func newListKeysCommand(app *app) *cobra.Command {
	return &cobra.Command{
		Use: "list-keys FILE", Short: "Show the IDs of the keys in a file for --backup-keys, in order", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			keys, err := readBackupKeys(arguments[0])
			if err != nil {
				return newInputError("%w", err)
			}
			var ids []string
			for _, key := range keys {
				ids = append(ids, key.GetID().String())
			}
			return app.printResult(map[string]any{"key_ids": ids}, func(writer io.Writer) {
				for _, id := range ids {
					printRow(writer, id)
				}
			})
		},
	}
}
