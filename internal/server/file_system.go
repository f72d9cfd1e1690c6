package server

import (
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/osfs"
)

// openFileSystem returns a file system whose direct reads and writes complete on the server's loop, which does not run yet.
func (server *Server) openFileSystem() (env.FS, error) {
	direct, err := osfs.NewDirect()
	if err != nil {
		server.Logger.Info("the log uses buffered writes", "reason", err)
		return osfs.New(), nil
	}
	server.directFS = direct
	_, err = server.Loop.Watch(direct.GetEventDescriptor(), func(bool, bool) { direct.FinishWrite() })
	if err == nil {
		_, err = server.Loop.Watch(direct.GetReadEventDescriptor(), func(bool, bool) { direct.FinishReads() })
	}
	return direct, err
}

func (server *Server) closeFileSystem() error {
	if server.directFS == nil {
		return nil
	}
	return server.directFS.Close()
}
