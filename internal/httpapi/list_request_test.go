package httpapi

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// listPeer finds no id of a stream, and lists testCID before it fails with err.
type listPeer struct{ mockPeer }

func (*listPeer) FindStream(_ context.Context, ids iter.Seq2[cid.Cid, error], _ lookup.Options, onResult func(node.StreamedResult)) error {
	for id, err := range ids {
		if err != nil {
			return err
		}
		onResult(node.StreamedResult{CID: id, Result: lookup.Result{Outcome: lookup.NotFound}})
	}
	return nil
}

func (p *listPeer) ListProvided(context.Context) iter.Seq2[[][]byte, error] {
	return func(yield func([][]byte, error) bool) {
		_ = yield([][]byte{cid.MustParse(testCID).Hash()}, nil) && p.err != nil && yield(nil, p.err)
	}
}

// dialListPeer returns a connection to the API of a listPeer that has sent the request line and headers.
func dialListPeer(t *testing.T, peerErr error, requestLine, headers string) net.Conn {
	t.Helper()
	peer := &listPeer{mockPeer{err: peerErr}}
	apiConfig := peer.newConfig(config.RoleClient)
	apiConfig.SpoolDirectory = t.TempDir()
	conn, err := net.Dial("tcp", strings.TrimPrefix(startServer(t, NewPeerServer(peer, apiConfig).Handler).baseURL, "http://"))
	storetest.RequireNoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	storetest.RequireNoError(t, conn.SetDeadline(time.Now().Add(5*time.Minute)))
	fmt.Fprintf(conn, "%s\r\nHost: localhost\r\n%s%s\r\n", requestLine, tokenHeader, headers)
	return conn
}

func readResponse(t *testing.T, conn net.Conn) (response *http.Response, body string, err error) {
	t.Helper()
	response, err = http.ReadResponse(bufio.NewReader(conn), nil)
	storetest.RequireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response, string(content), err
}

// nginx sends no more of a body once it has the headers of the response.
func TestResponseToAListOfKnownLengthFollowsItsBody(t *testing.T) {
	t.Parallel()
	for _, request := range []string{"POST " + provideListPath, "PUT " + providedPath, "POST " + findListPath} {
		line := testCID + "\n"
		conn := dialListPeer(t, nil, request+" HTTP/1.0", fmt.Sprintf("Content-Length: %d\r\n", 2*len(line)))
		fmt.Fprint(conn, line)
		storetest.RequireNoError(t, conn.SetReadDeadline(time.Now().Add(500*time.Millisecond)))
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("%s: a read before the end of the body returned %v, expected a timeout", request, err)
		}
		storetest.RequireNoError(t, conn.SetReadDeadline(time.Time{}))
		fmt.Fprint(conn, line)
		if _, body, err := readResponse(t, conn); err != nil || !strings.Contains(body, `"is_final":true`) || strings.Contains(body, "error") { //nolint:bodyclose // readResponse closes it
			t.Errorf("%s: got %q and error %v, expected a last line without an error", request, body, err)
		}
	}
}

func TestFindListAnswersACallerThatSendsBeforeItReads(t *testing.T) {
	t.Parallel()
	const idCount = 400_000 // their results exceed the socket buffers, and their CIDs maxSpoolMemory
	list := strings.Repeat(testCID+"\n", idCount)
	for headers, body := range map[string]string{
		fmt.Sprintf("Content-Length: %d\r\n", len(list)): list,
		"Transfer-Encoding: chunked\r\n":                 fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(list), list),
	} {
		conn := dialListPeer(t, nil, "POST "+findListPath+" HTTP/1.1", headers)
		_, err := io.WriteString(conn, body)
		storetest.RequireNoError(t, err)
		_, results, err := readResponse(t, conn) //nolint:bodyclose // readResponse closes it
		if count := strings.Count(results, testCID); err != nil || count != idCount || !strings.HasSuffix(results, `"is_final":true}`+"\n") {
			t.Errorf("%q: got %d results and error %v, expected %d and the last line", headers, count, err, idCount)
		}
	}
}

func TestIDSpoolKeepsTheOrderAndTheError(t *testing.T) {
	const idCount = 3 * maxSpoolMemory / 36
	for _, isConcurrent := range []bool{false, true} {
		spool, added := newIDSpool(t.TempDir()), make(chan struct{})
		go func() {
			defer close(added)
			spool.addIDs(func(yield func(cid.Cid, error) bool) {
				for index := range idCount {
					yield(nodetest.NewCID(fmt.Sprint(index)), nil)
				}
				yield(cid.Undef, io.ErrUnexpectedEOF)
			})
		}()
		if !isConcurrent {
			<-added
		}
		index := 0
		for id, err := range spool.readIDs {
			if index < idCount && id != nodetest.NewCID(fmt.Sprint(index)) || index == idCount && !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Fatalf("element %d is %s with error %v", index, id, err)
			}
			index++
		}
		<-added
		if spool.closeFile(); index != idCount+1 {
			t.Errorf("the spool yielded %d elements, expected %d", index, idCount+1)
		}
	}
}

func TestKeepAliveLeavesEveryLineValidJSON(t *testing.T) {
	client := startServer(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		lines, _ := newLineWriter(w, false)
		lines.sendKeepAlive()
		lines.writeLine(listingLine{CID: testCID})
		lines.sendKeepAlive()
		lines.finish(newStreamEnd(nil))
	}))
	var body strings.Builder
	storetest.RequireNoError(t, client.WriteBackup(t.Context(), &body))
	for line := range strings.Lines(body.String()) {
		if !strings.HasPrefix(line, " ") || !json.Valid([]byte(line)) {
			t.Errorf("a line is %q, expected a space and a JSON value", line)
		}
	}
}

func TestCutListingShowsWithEveryProtocol(t *testing.T) {
	t.Parallel()
	failure := errors.New("the disk has failed")
	for _, protocol := range []string{"HTTP/1.0", "HTTP/1.1"} {
		for _, headers := range []string{"", "Accept: " + ndjsonType + "\r\n"} {
			for _, peerErr := range []error{nil, failure} {
				response, body, err := readResponse(t, dialListPeer(t, peerErr, "GET "+providedPath+" "+protocol, headers)) //nolint:bodyclose // readResponse closes it
				hasVisibleEnd := response.ContentLength >= 0 || len(response.TransferEncoding) > 0 || strings.Contains(body, `"is_final":true`)
				if !hasVisibleEnd || strings.Contains(body, failure.Error()) != (peerErr != nil) || peerErr == nil && (err != nil || !strings.Contains(body, "bafkrei")) {
					t.Errorf("%s with %q and the peer's error %v: got %v, %q and error %v", protocol, headers, peerErr, response.Header, body, err)
				}
			}
		}
	}
}

func TestListingWithoutItsLastLineIsAnError(t *testing.T) {
	client := startServer(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", ndjsonType)
		fmt.Fprintf(w, "{\"cid\":%q}\n", testCID)
	}))
	if err := client.ListProvided(t.Context(), io.Discard); err == nil || !strings.Contains(err.Error(), "incomplete") {
		t.Errorf("ListProvided = %v, expected an incomplete response", err)
	}
}

func TestChunkedReplacementWithdrawsManyIDsOnlyIfItIsComplete(t *testing.T) {
	t.Parallel()
	_, handler := startClientNode(t, nodetest.NewSilentConfig(t), node.Hooks{})
	client, other := startServer(t, handler), nodetest.NewCID("other").String()
	for query, expected := range map[string]ProvideProgress{"": {Unlisted: 1}, "&is_complete=false": {Unlisted: 1}, "&is_complete=true": {Withdrawn: 1}} {
		_, err := client.Provide(t.Context(), []string{other}, time.Millisecond)
		storetest.RequireNoError(t, err)
		last, err := client.sendList(t.Context(), http.MethodPut, providedPath+"?timeout=1ms"+query, strings.NewReader(testCID), func(ProvideProgress) {})
		if last.Unlisted != expected.Unlisted || last.Withdrawn != expected.Withdrawn || (err == nil) != (expected.Withdrawn > 0) {
			t.Errorf("query %q: got %+v and error %v, expected %+v", query, last, err, expected)
		}
	}
}

func TestListFromAPipeIsNotSentToAPeerThatIgnoresParameters(t *testing.T) {
	client := startServer(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, `{"is_final":true}`) }))
	if _, err := client.ReplaceProvidedFromPipe(t.Context(), strings.NewReader(testCID), 0, func(ProvideProgress) {}); err == nil {
		t.Error("the list was sent, expected an error")
	}
}

func TestGroupDeletionWithABodyWithdrawsNothing(t *testing.T) {
	t.Parallel()
	_, handler := startClientNode(t, nodetest.NewSilentConfig(t), node.Hooks{})
	group := startServer(t, handler).InGroup("site")
	_, err := group.ProvideList(t.Context(), strings.NewReader(testCID), time.Millisecond, func(ProvideProgress) {})
	storetest.RequireNoError(t, err)
	response := serve(handler, newLocalRequest(http.MethodDelete, groupPath+"?name=site", `{"cids": []}`))
	if list := listProvidedCIDs(t, group); response.Code != http.StatusBadRequest || list == "" {
		t.Errorf("got %d and the group %q, expected 400 and its id", response.Code, list)
	}
}

func TestReplacementWithAContentRangeIsRefused(t *testing.T) {
	t.Parallel()
	_, handler := startClientNode(t, nodetest.NewSilentConfig(t), node.Hooks{})
	for _, path := range []string{providedPath + "?timeout=1ms", groupPath + "?name=site&timeout=1ms"} {
		request := newLocalRequest(http.MethodPut, path, testCID)
		request.Header.Set("Content-Range", "bytes 60-118/119")
		if response := serve(handler, request); response.Code != http.StatusBadRequest || !strings.Contains(response.Body.String(), "Content-Range") {
			t.Errorf("%s: got %d %s, expected 400 that names the header", path, response.Code, response.Body)
		}
	}
}

func TestListingIsTheSameInAnyFormOfJSON(t *testing.T) {
	for _, second := range []string{`{"cid":"b"}`, ` {"cid":"b"}`, `{"cid":"b","later_field":"c"}`} {
		client := startServer(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", ndjsonType)
			fmt.Fprintln(w, `{"cid":"a"}`+"\n"+second+"\n"+`{"cid":"c"}`+"\n"+`{"is_final":true}`)
		}))
		var output strings.Builder
		if err := client.ListProvided(t.Context(), &output); err != nil || output.String() != "a\nb\nc\n" {
			t.Errorf("with the line %s: got %q and error %v, expected 3 ids", second, &output, err)
		}
	}
}
