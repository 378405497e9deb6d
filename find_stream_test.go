package wayfern_test

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern"
	"github.com/wayfern/wayfern/internal/node/nodetest"
)

func newNumberedCIDs(name string, count int) (ids []cid.Cid) {
	for index := range count {
		ids = append(ids, nodetest.NewCID(fmt.Sprint(name, index)))
	}
	return ids
}

// streamCIDs yields ids, and then endErr unless that is nil.
func streamCIDs(ids []cid.Cid, endErr error) iter.Seq2[cid.Cid, error] {
	return func(yield func(cid.Cid, error) bool) {
		for _, id := range ids {
			if !yield(id, nil) {
				return
			}
		}
		if endErr != nil {
			yield(cid.Undef, endErr)
		}
	}
}

func TestFindStreamGivesEachIDOneResultBeforeAnInputError(t *testing.T) {
	t.Parallel()
	peer, ids := startPeer(t, wayfern.Config{NetworkFile: nodetest.StartForTest(t).File}), newNumberedCIDs("stream", 400)
	const storedCount = 300
	if _, err := peer.Provide(t.Context(), ids[:storedCount]...); err != nil {
		t.Fatal(err)
	}
	ids = append(ids, ids[storedCount]) // a duplicate has a result of its own
	outcomes := map[int]wayfern.Outcome{}
	err := peer.FindStream(t.Context(), streamCIDs(ids, io.ErrClosedPipe), nil, func(result wayfern.StreamedResult) {
		isFound := result.Outcome == wayfern.Found && len(result.Providers) == 1 && result.Providers[0].ID == peer.ID()
		if outcomes[result.Index] != "" || result.CID != ids[result.Index] || isFound != (result.Index < storedCount) || !isFound && result.Outcome != wayfern.NotFound {
			t.Errorf("unexpected result %+v", result)
		}
		outcomes[result.Index] = result.Outcome
	})
	if !errors.Is(err, io.ErrClosedPipe) || len(outcomes) != len(ids) {
		t.Errorf("FindStream = %v after %d results, expected the input's error after %d", err, len(outcomes), len(ids))
	}
	audits, err := peer.VerifyProvided(t.Context(), &wayfern.VerifyOptions{SampleRatio: 1, MinHolderCount: 3})
	if err != nil || len(audits) == 0 || audits[0] != (wayfern.KeyspaceAudit{Keyspace: 1, IsRequired: true, HeldCount: storedCount}) {
		t.Errorf("VerifyProvided = %+v, %v, expected %d held records in v1", audits, err, storedCount)
	}
}

func TestFindStreamWithoutServersIsUnavailable(t *testing.T) {
	t.Parallel()
	peer, unavailableCount := startPeer(t, wayfern.Config{NetworkFile: writeSilentNetwork(t)}), 0
	err := peer.FindStream(t.Context(), streamCIDs(newNumberedCIDs("silent", 200), nil), &wayfern.FindOptions{Timeout: 200 * time.Millisecond}, func(result wayfern.StreamedResult) {
		if result.Outcome == wayfern.Unavailable && result.Reason != "" {
			unavailableCount++
		}
	})
	if err != nil || unavailableCount != 200 {
		t.Errorf("FindStream = %v after %d results that are Unavailable, expected 200", err, unavailableCount)
	}
	if err := peer.FindStream(t.Context(), streamCIDs([]cid.Cid{cid.Undef}, nil), nil, nil); !errors.Is(err, wayfern.ErrInvalidCID) {
		t.Errorf("FindStream of an undefined CID = %v, expected ErrInvalidCID", err)
	}
}
