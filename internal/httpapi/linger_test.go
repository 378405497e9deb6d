package httpapi

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
)

// startChunkedRequest sends the header of a request and the first line of its body.
func startChunkedRequest(t *testing.T, address, target, extraHeader, firstLine string) (net.Conn, io.Writer) {
	t.Helper()
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: %s\r\nTransfer-Encoding: chunked\r\n%s"+tokenHeader+"\r\n", target, address, extraHeader)
	body := httputil.NewChunkedWriter(conn)
	if _, err := fmt.Fprintln(body, firstLine); err != nil {
		t.Fatal(err)
	}
	return conn, body
}

func expectResponseText(t *testing.T, conn net.Conn, expected string) {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if text, err := io.ReadAll(response.Body); err != nil || !strings.Contains(string(text), expected) {
		t.Errorf("the response body is %q, %v, expected it to contain %q", text, err, expected)
	}
}

func TestEarlyResponseReachesAPausedCallerThatSendsBeforeItReads(t *testing.T) {
	t.Parallel()
	client := startServer(t, NewPeerServer(&failingStreamPeer{}, (&mockPeer{}).newConfig(config.RoleClient)).Handler)
	padding := bytes.Repeat([]byte("\n"), 1<<20)
	for _, test := range []struct{ name, target, extraHeader, firstLine, expected string }{
		{"error of the peer", "POST " + provideListPath, "", testCID, "the disk is full"},
		{"invalid timeout", "PUT " + providedPath + "?timeout=0s", "", testCID, "expected a positive duration"},
		{"wrong token", "POST " + provideListPath, "Authorization: Bearer wrong\r\n", testCID, "does not have the API token"},
		{"oversized body", "POST " + providePath, "", "{", "the request body exceeds"},
		{"oversized provide call", "PUT /routing/v1/providers", "", "{", "exceeds"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			conn, body := startChunkedRequest(t, strings.TrimPrefix(client.baseURL, "http://"), test.target, test.extraHeader, test.firstLine)
			time.Sleep(time.Second)
			for range 64 { // more than the socket buffers hold
				if _, err := body.Write(padding); err != nil {
					t.Fatal(err)
				}
			}
			expectResponseText(t, conn, test.expected)
		})
	}
}

func TestLingeringConnectionDelaysShutdownOnlyForTheDrainTimeout(t *testing.T) {
	t.Parallel()
	const drainTimeout = 200 * time.Millisecond
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewPeerServer(&failingStreamPeer{}, (&mockPeer{}).newConfig(config.RoleClient))
	go func() { _ = server.Serve(NewLingeringListener(listener, drainTimeout)) }()
	conn, _ := startChunkedRequest(t, listener.Addr().String(), "POST "+provideListPath, "", testCID)
	expectResponseText(t, conn, "the disk is full")
	startTime := time.Now()
	err = server.Shutdown(t.Context())
	if elapsed := time.Since(startTime); err != nil || elapsed < drainTimeout || elapsed > lingerTimeout/2 {
		t.Errorf("Shutdown returned %v after %s, expected nil after drainTimeout (%s)", err, elapsed, drainTimeout)
	}
}
