package httpapi

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"
)

const backupPath = "/api/v1/backup"

// deadlineWriter allows writeTimeout for each write, since a backup pins a state of the catalog while it runs.
type deadlineWriter struct {
	http.ResponseWriter
	isStarted bool
	// mutex guards isInterrupted and the deadline.
	mutex         sync.Mutex
	isInterrupted bool
}

func (w *deadlineWriter) Write(data []byte) (int, error) {
	w.isStarted = true
	w.mutex.Lock()
	if !w.isInterrupted {
		extendWriteDeadline(w.ResponseWriter)
	}
	w.mutex.Unlock()
	return w.ResponseWriter.Write(data)
}

// interruptWrites fails the running write and all later ones.
func (w *deadlineWriter) interruptWrites() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isInterrupted = true
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now()) // fails only if the write has
}

func (a *api) writeBackup(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Cache-Control", "no-store")
	output := &deadlineWriter{ResponseWriter: w}
	interrupted := make(chan struct{})
	stop := context.AfterFunc(a.drained, func() { // closing the catalog waits for its backups
		defer close(interrupted)
		output.interruptWrites()
	})
	defer func() {
		if !stop() {
			<-interrupted
		}
	}()
	if _, err := a.peer.WriteBackup(r.Context(), output); err != nil && output.isStarted {
		panic(http.ErrAbortHandler) // the caller must not take the backup for complete
	} else if err != nil {
		writeError(w, err)
	}
}

// WriteBackup writes a backup of the peer's catalog to output.
func (c *Client) WriteBackup(ctx context.Context, output io.Writer) error {
	request, err := c.newRequest(ctx, backupPath, nil)
	if err != nil {
		return err
	}
	response, err := c.send(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err := io.Copy(output, response.Body); err != nil {
		return fmt.Errorf("the response is incomplete: %w", err)
	}
	return nil
}
