package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
	"github.com/wilvane/tidemark/internal/table"
)

func TestUnknownFieldIsRefusedAndIsNoCorruption(t *testing.T) {
	change := makeReplacement(1, 10, "metadata", 5)
	change.Checkpoint.Tables[0].ProtoReflect().SetUnknown(append(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	frame, err := encodeFrame([]*manifestpb.Change{change}, framePosition{})
	require.NoError(t, err)
	_, err = decodeFile(frame, removalSet{}, &fileContents{})
	require.ErrorContains(t, err, "Table has the unknown field 999")
	require.NotErrorIs(t, err, table.ErrCorruption)
}
