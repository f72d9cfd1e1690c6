package directory

import pb "github.com/wilvane/tidemark/api/tidemarkpb"

// SaveSetting is SyncSetting, and also waits until the node's copy is durable.
func (directory *Directory) SaveSetting(name string, done func(*pb.Error)) {
	directory.SyncSetting(name, func(failure *pb.Error) {
		if failure != nil {
			done(failure)
			return
		}
		directory.cacheFile.save(func(err error) {
			if err != nil {
				failure = newUnavailableError("save setting %q on node %d: %v", name, directory.options.NodeID, err)
			}
			done(failure)
		})
	})
}
