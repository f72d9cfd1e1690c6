package directory

import "github.com/wilvane/tidemark/internal/shard/shardpb"

// GetSettingVersion returns the version of the node's copy of a setting. Unlike its sequence, it also increases across a recovery.
func (directory *Directory) GetSettingVersion(name string) *shardpb.SettingVersion {
	return &shardpb.SettingVersion{Generation: uint64(len(directory.GetRecoveries())), Sequence: directory.GetSettingSequence(name)}
}
