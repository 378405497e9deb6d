package roster

import (
	"bytes"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/policy"
)

// Earlier releases refuse any extension that follows the recent commands.
func TestSnapshotHasTheDeclarationBeforeTheRecentCommands(t *testing.T) {
	r := New(newTestParameters())
	applyEncoded(t, r, &Entry{Epoch: 1000, Command: &policy.Command{Kind: policy.CommandDeclareCrashed, Sequence: 1}})
	snapshot := r.Encode()
	if !bytes.HasSuffix(snapshot, codec.Encode(codec.Func(r.codeRecentCommands))) {
		t.Error("the snapshot does not end with the recent commands")
	}
	if restored, err := Decode(newTestParameters(), snapshot); err != nil || restored.GetDeclarationEpoch() != 1000 {
		t.Errorf("the restored roster lacks the declaration of epoch 1000; the error is %v", err)
	}
}
