package httpapi

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestProvideListReportsProgressBeforeTheListEnds(t *testing.T) {
	client := startServer(t, (&mockPeer{}).newHandler())
	reader, writer := io.Pipe()
	go fmt.Fprintf(writer, "\ufeff/ipfs/%s\r\n# comment\r\nnonsense\r\n", testCID)
	last, err := client.ProvideList(t.Context(), reader, 0, func(progress ProvideProgress) {
		if progress.Accepted == 1 {
			fmt.Fprint(writer, strings.ToUpper(testCID))
			_ = writer.Close()
		}
	})
	if err != nil || last.Stored != 1 || last.Unconfirmed != 1 || last.Invalid != 1 || !strings.HasPrefix(last.LineErrors[0], "line 3: ") ||
		len(last.UnconfirmedCIDs) != 1 || len(last.Holders) != 1 || last.Holders[0] != (HolderRange{Keyspace: 2, Max: 17}) {
		t.Errorf("ProvideList = %+v, %v", last, err)
	}
}

func TestProvideListReturnsTheErrorOfThePeer(t *testing.T) {
	client := startServer(t, (&mockPeer{err: errors.New("the disk is full")}).newHandler())
	_, err := client.ProvideList(t.Context(), strings.NewReader(testCID), 0, func(ProvideProgress) {})
	expectStatusCode(t, err, http.StatusServiceUnavailable)
}
