package catalog

import (
	"strconv"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
)

// RowPrefix begins the keys of the records in the directory shard.
const RowPrefix = "fleet/"

type recordKind uint8

const (
	kindCluster recordKind = iota
	kindNode
	kindShard
	kindSetting
	kindLayout
	kindFences
)

// Key identifies what a record describes.
type Key struct {
	kind recordKind
	id   uint64
	name string
}

// GetKey returns the key of record.
func GetKey(record *directorypb.Record) Key {
	switch {
	case record.Node != nil:
		return Key{kind: kindNode, id: uint64(record.Node.Id)}
	case record.Shard != nil:
		return Key{kind: kindShard, id: record.Shard.Id}
	case record.Setting != nil:
		return Key{kind: kindSetting, name: record.Setting.Name}
	case record.Layout != nil:
		return Key{kind: kindLayout}
	case record.Fences != nil:
		return Key{kind: kindFences}
	default:
		return Key{kind: kindCluster}
	}
}

// GetRowKey returns the key of the record's row in the directory shard.
func (key Key) GetRowKey() []byte {
	switch key.kind {
	case kindNode:
		return strconv.AppendUint([]byte(RowPrefix+"node/"), key.id, 10)
	case kindShard:
		return strconv.AppendUint([]byte(RowPrefix+"shard/"), key.id, 10)
	case kindSetting:
		return []byte(RowPrefix + "setting/" + key.name)
	case kindLayout:
		return []byte(RowPrefix + "copysets")
	case kindFences:
		return []byte(RowPrefix + "fences")
	default:
		return []byte(RowPrefix + "cluster")
	}
}

// GetNodeKey returns the key of a node's record.
func GetNodeKey(node identity.NodeID) Key { return Key{kind: kindNode, id: uint64(node)} }

// GetShardKey returns the key of a shard's descriptor.
func GetShardKey(shardID identity.ShardID) Key {
	return Key{kind: kindShard, id: uint64(shardID)}
}

// GetSettingKey returns the key of a setting's record.
func GetSettingKey(name string) Key { return Key{kind: kindSetting, name: name} }

// GetClusterKey returns the key of the cluster record.
func GetClusterKey() Key { return Key{kind: kindCluster} }

// GetLayoutKey returns the key of the layout of cells.
func GetLayoutKey() Key { return Key{kind: kindLayout} }

// GetFencesKey returns the key of the log of fencing tokens.
func GetFencesKey() Key { return Key{kind: kindFences} }
