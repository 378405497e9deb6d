package node

import (
	"context"
	"time"

	"github.com/wayfern/wayfern/internal/survey"
)

// surveyCache shares one survey among its callers. It is used only on the loop.
type surveyCache struct {
	surveyor *survey.Surveyor
	// latest is the last survey that started, or nil.
	latest *surveyRun
}

type surveyRun struct {
	// finished is closed once the other fields are set.
	finished chan struct{}
	result   survey.Result
	err      error
	endTime  time.Duration
}

// SurveyKeyspaces returns the health of every keyspace, as measured at most
// survey.CacheLifetime ago. Callers must not modify the result.
func (p *process) SurveyKeyspaces(ctx context.Context) (survey.Result, error) {
	run, err := evaluate(ctx, p, func() (*surveyRun, error) { return p.startSurveyIfDue(), nil })
	if err != nil {
		return survey.Result{}, err
	}
	select {
	case <-run.finished:
		return run.result, run.err
	case <-ctx.Done():
		return survey.Result{}, ctx.Err()
	}
}

func (p *process) startSurveyIfDue() *surveyRun {
	c := &p.surveys
	if c.surveyor == nil {
		c.surveyor = &survey.Surveyor{Host: p.loop, Client: p.coordinators, Parameters: &p.live.Parameters}
	}
	if c.latest == nil || c.latest.endTime != 0 && p.loop.Uptime()-c.latest.endTime >= survey.CacheLifetime {
		run := &surveyRun{finished: make(chan struct{})}
		c.latest = run
		c.surveyor.Run(func(result survey.Result, err error) {
			run.result, run.err, run.endTime = result, err, p.loop.Uptime()
			close(run.finished)
		})
	}
	return c.latest
}
