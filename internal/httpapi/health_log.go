package httpapi

import (
	"context"
	"log/slog"
	"strings"
	"time"
)

const (
	// minFaultPollCount polls in a row outlast a server's ordinary start.
	minFaultPollCount = 3
	// repeatPollCount is the polls between two log lines about a lasting fault.
	repeatPollCount = 60
)

// faultLog logs one kind of fault once it lasts, and then its end.
type faultLog struct {
	logger                   *slog.Logger
	startMessage, endMessage string
	pollCount                int
}

func (l *faultLog) recordPoll(reasons []string) {
	if len(reasons) == 0 {
		if l.pollCount >= minFaultPollCount {
			l.logger.Info(l.endMessage)
		}
		l.pollCount = 0
	} else if l.pollCount++; l.pollCount%repeatPollCount == minFaultPollCount {
		l.logger.Warn(l.startMessage, "reasons", strings.Join(reasons, "; "))
	}
}

// LogHealth polls a Peer or a Coordinator every interval until ctx ends, and
// logs the unready reasons and warnings that last.
func LogHealth(ctx context.Context, process Process, config Config, interval time.Duration) {
	a := &api{config: config, process: process}
	a.peer, _ = process.(Peer)
	a.coordinator, _ = process.(Coordinator)
	readiness := faultLog{logger: config.Logger, startMessage: "not ready", endMessage: "ready"}
	warnings := faultLog{logger: config.Logger, startMessage: "degraded", endMessage: "no longer degraded"}
	for ticks := time.Tick(interval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if status, err := a.newStatus(ctx); err == nil {
			readiness.recordPoll(status.UnreadyReasons)
			warnings.recordPoll(status.Warnings)
		}
	}
}
