package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"
)

// cellPattern matches the cells of the keyspace map, which would fill an error message.
var cellPattern = regexp.MustCompile(`<span class="\w+" title=.*?</span>`)

// page is a tab of a headless Chromium, driven through the DevTools protocol on a pipe.
type page struct {
	t         *testing.T
	requests  *os.File
	responses *bufio.Reader
	lastID    int
	sessionID string
	// close ends the browser. A script error or a violation of the page's security policy then fails the test.
	close func()
}

func openPage(t *testing.T, url string) *page {
	t.Helper()
	requireTools(t, "chromium")
	profile, err := os.MkdirTemp("", "wayfern-chromium")
	requireNoError(t, err)
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--no-proxy-server", "--user-data-dir=" + profile,
		"--enable-logging=stderr", "--remote-debugging-pipe", "--window-size=1280,1000",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium does not start as root otherwise
	}
	requestReader, requestWriter, err := os.Pipe()
	requireNoError(t, err)
	responseReader, responseWriter, err := os.Pipe()
	requireNoError(t, err)
	var log strings.Builder
	command := exec.Command("chromium", arguments...)
	command.Stderr, command.ExtraFiles = &log, []*os.File{requestReader, responseWriter}
	requireNoError(t, command.Start())
	_, _ = requestReader.Close(), responseWriter.Close() // the browser has its own copies
	p := &page{t: t, requests: requestWriter, responses: bufio.NewReader(responseReader)}
	p.close = sync.OnceFunc(func() {
		_, _, _ = requestWriter.Close(), command.Wait(), responseReader.Close() // the browser exits when its pipe closes
		_ = os.RemoveAll(profile)                                               // a helper process may still be writing
		for _, line := range regexp.MustCompile(`.*:CONSOLE.*`).FindAllString(log.String(), -1) {
			t.Errorf("the browser logged: %s", line)
		}
	})
	t.Cleanup(p.close)
	target := p.send("Target.createTarget", map[string]any{"url": url})
	p.sessionID, _ = p.send("Target.attachToTarget", map[string]any{"targetId": target["targetId"], "flatten": true})["sessionId"].(string)
	return p
}

// send returns the result of a DevTools method, which is nil while the page reloads.
func (p *page) send(method string, parameters map[string]any) map[string]any {
	p.t.Helper()
	p.lastID++
	request := map[string]any{"id": p.lastID, "method": method, "params": parameters}
	if p.sessionID != "" {
		request["sessionId"] = p.sessionID
	}
	encoded, err := json.Marshal(request)
	requireNoError(p.t, err)
	_, err = p.requests.Write(append(encoded, 0))
	requireNoError(p.t, err)
	for {
		line, err := p.responses.ReadBytes(0)
		requireNoError(p.t, err)
		var response struct {
			ID     int
			Result map[string]any
		}
		if requireNoError(p.t, json.Unmarshal(line[:len(line)-1], &response)); response.ID == p.lastID {
			return response.Result
		}
	}
}

// evaluate returns the value of a JavaScript expression as text.
func (p *page) evaluate(expression string) string {
	p.t.Helper()
	result, _ := p.send("Runtime.evaluate", map[string]any{"expression": expression, "returnByValue": true})["result"].(map[string]any)
	return fmt.Sprint(result["value"])
}

// waitFor returns the document once it matches every pattern.
func (p *page) waitFor(patterns ...string) (document string) {
	p.t.Helper()
	waitUntil(p.t, func() error {
		document = p.evaluate("document.documentElement.outerHTML")
		for _, pattern := range patterns {
			if !regexp.MustCompile(pattern).MatchString(document) {
				return fmt.Errorf("the page does not match %s:\n%s", pattern, cellPattern.ReplaceAllString(document, ""))
			}
		}
		return nil
	})
	if strings.Contains(document, "NaN") || strings.Contains(document, "undefined") {
		p.t.Errorf("the page has a missing value:\n%s", document)
	}
	return document
}
