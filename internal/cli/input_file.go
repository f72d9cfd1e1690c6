package cli

import (
	"io"
	"os"
)

// openInput opens path, or standard input for "-". A file is closed when the command ends.
func (app *app) openInput(path string) (io.Reader, error) {
	if path == "-" {
		return app.stdin, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, newInputError("%w", err)
	}
	app.cleanups = append(app.cleanups, func() { _ = file.Close() })
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		return file, nil
	}
	return &cancelableReader{interruption: app.interruption, source: file}, nil
}
