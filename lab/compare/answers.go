package compare

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/wayfern/wayfern/lab/compare/peernet"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/fleet/worker"
	"github.com/wayfern/wayfern/lab/scenario"
)

const (
	// rateFactor is the increase from one step of the load to the next.
	rateFactor = 1.5
	// minAnsweredShare makes a step sustainable.
	minAnsweredShare = 0.99
	// maxBacklogFactor bounds how much longer than its schedule a sustainable step takes.
	maxBacklogFactor = 1.1
	// paddedContactCount makes the peer's server return 20 contacts, as it does in any real network.
	paddedContactCount = 1000
)

var errNoContent = errors.New("too little content is stored, expected an earlier stage with the action announce")

// runAnswers raises the rate of single reads of one server, which has one
// thread, until it falls behind. Its CPU time per answer is that of its best step.
func (d *driver) runAnswers(ctx context.Context, stage scenario.Stage) (_ Figures, err error) {
	if len(d.catalog.stored) == 0 {
		return nil, errNoContent
	}
	// The server refuses new readers until it has recovered from an earlier stage.
	if err := sleep(ctx, quietWindow); err != nil {
		return nil, err
	}
	server := slices.MaxFunc(d.servers, func(a, b *fleet.Node) int { return int(a.Spec.Version) - int(b.Spec.Version) })
	if err = server.SetThreadCount(1); err == nil && d.isPeer() {
		err = fleet.Notify(server, peernet.PadTableMethod, paddedContactCount)
	}
	var sustainedRate, bestEfficiency float64
	for rate, failureCount := stage.Rate, 0; err == nil && failureCount < 2; {
		var step answerStep
		if step, err = d.runAnswerStep(ctx, stage, server, rate); err != nil {
			break
		}
		d.reportProgress("%s: %.0f reads/s: %+v", stage.Name, rate, step)
		bestEfficiency = max(bestEfficiency, step.answerCount/step.cpuSeconds)
		// One stall of the machine does not end the stage.
		if step.answerCount < minAnsweredShare*rate*stage.Duration.Get().Seconds() || step.seconds > maxBacklogFactor*stage.Duration.Get().Seconds() {
			failureCount++
			continue
		}
		sustainedRate, rate, failureCount = rate, rate*rateFactor, 0
	}
	return Figures{{"sustained_answers_per_second", sustainedRate}, {"answers_per_cpu_second", bestEfficiency}}, err
}

// answerStep has the CPU time of the server's process only.
type answerStep struct{ answerCount, seconds, cpuSeconds float64 }

func (d *driver) runAnswerStep(ctx context.Context, stage scenario.Stage, server *fleet.Node, rate float64) (step answerStep, err error) {
	readers := d.cohorts[stage.Cohort]
	loads := map[*fleet.Node]worker.QueryLoad{}
	for _, reader := range readers {
		load := worker.QueryLoad{Server: server.Endpoint, Duration: stage.Duration.Get(), IsFirstContact: stage.IsFirstContact, IsPlainKey: stage.IsPlainKey}
		for float64(len(load.Contents)*len(readers)) < rate*load.Duration.Seconds() {
			content, provider := d.catalog.drawContent(d.random, absentShare)
			load.Contents, load.Providers = append(load.Contents, content), append(load.Providers, provider)
		}
		loads[reader] = load
	}
	// An empty load opens the sessions of the readers, outside the measurement.
	if err := fleet.ForEach(ctx, readers, len(readers), func(reader *fleet.Node) error {
		_, err := reader.SendQueries(worker.QueryLoad{Server: server.Endpoint, IsFirstContact: stage.IsFirstContact, IsPlainKey: stage.IsPlainKey})
		return err
	}); err != nil {
		return step, err
	}
	start, err := server.GetProcessCost()
	if err != nil {
		return step, err
	}
	var answerCount atomic.Int64
	sending, err := d.markWindow(func() error {
		return fleet.ForEach(ctx, readers, len(readers), func(reader *fleet.Node) error {
			counts, err := reader.SendQueries(loads[reader])
			answerCount.Add(int64(counts.CorrectCount))
			d.wrongAnswerCount.Add(int64(counts.WrongCount))
			return err
		})
	})
	if err != nil {
		return step, err
	}
	end, err := server.GetProcessCost()
	return answerStep{float64(answerCount.Load()), (sending.end - sending.start).Seconds(), (end.CPUTime - start.CPUTime).Seconds()}, err
}
