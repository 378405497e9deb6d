package node

import (
	"context"
	"time"

	"github.com/wayfern/wayfern/internal/survey"
)

const surveyLeaseCount = 2

// surveyCache shares one survey among its callers. It is used only on the loop.
type surveyCache struct {
	surveyor *survey.Surveyor
	// latest is the last survey that started, or nil.
	latest *surveyRun
	// finished is the last that has ended, or nil.
	finished *surveyRun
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
			c.finished = run
			close(run.finished)
		})
	}
	return c.latest
}

// FindRecentSurvey waits for no survey. It returns nil on a follower, and until a recent one has ended. It
// starts one at most every surveyLeaseCount leases, so frequent polls of the status and the metrics cost little.
func (s *Coordinator) FindRecentSurvey(ctx context.Context) (*survey.Result, error) {
	return evaluate(ctx, &s.process, func() (*survey.Result, error) {
		if !s.coordinator.GetStatus().IsLeader {
			s.surveys.finished = nil
			return nil, nil
		}
		run := s.surveys.finished
		if run == nil || s.loop.Uptime()-run.endTime >= surveyLeaseCount*s.live.MembershipLease {
			s.startSurveyIfDue()
		}
		if run == nil || run.err != nil {
			return nil, nil
		}
		return &run.result, nil
	})
}
