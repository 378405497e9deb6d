package host

import "time"

// LastError keeps the latest of some errors for a status.
type LastError struct {
	err    error
	uptime time.Duration
}

// Record replaces the error.
func (l *LastError) Record(h Host, err error) { *l = LastError{err, h.Uptime()} }

// Describe returns the error's text, or "" if none was recorded within maxAge.
func (l *LastError) Describe(h Host, maxAge time.Duration) string {
	if l.err == nil || h.Uptime()-l.uptime > maxAge {
		return ""
	}
	return l.err.Error()
}
