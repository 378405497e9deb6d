package httpapi

import (
	"context"
	"fmt"
	"io"
	"net/http"
)

const backupPath = "/api/v1/backup"

// deadlineWriter allows writeTimeout for each write, since a backup pins a state of the catalog while it runs.
type deadlineWriter struct {
	http.ResponseWriter
	isStarted bool
}

func (w *deadlineWriter) Write(data []byte) (int, error) {
	w.isStarted = true
	extendWriteDeadline(w.ResponseWriter)
	return w.ResponseWriter.Write(data)
}

func (a *api) writeBackup(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Cache-Control", "no-store")
	output := &deadlineWriter{ResponseWriter: w}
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
