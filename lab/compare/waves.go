package compare

import (
	"context"
	"slices"

	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

// runInWaves runs a stage on waveSize members of its cohort at a time, and stops
// each wave before the next starts. The peer runs only a sample of the cohort.
func (d *driver) runInWaves(ctx context.Context, stage scenario.Stage) (Figures, error) {
	members := d.listMembers(stage.Cohort)
	if d.isPeer() && stage.PeerProviderCount > 0 {
		members = members[:min(len(members), stage.PeerProviderCount)]
	}
	var waves []Figures
	for wave := range slices.Chunk(members, stage.WaveSize) {
		for i := range wave {
			wave[i].Disk = world.DiskKept // it has the catalog of an earlier stage
		}
		figures, err := d.runStage(ctx, stage, wave)
		if err == nil {
			err = fleet.ForEach(ctx, d.cohorts[stage.Cohort], startConcurrency, func(node *fleet.Node) error { return node.Stop(world.StopGraceful) })
		}
		if err != nil {
			return nil, err
		}
		delete(d.cohorts, stage.Cohort)
		waves = append(waves, append(Figures{{providerCountFigure, float64(len(wave))}}, figures...))
		d.reportProgress("%s, wave %d: %v", stage.Name, len(waves), waves[len(waves)-1])
	}
	return mergeWaves(waves), nil
}

// mergeWaves adds up counts and times, and averages the other figures by provider.
func mergeWaves(waves []Figures) Figures {
	merged, providerCount := slices.Clone(waves[0]), 0.0
	for _, wave := range waves {
		providerCount += wave.get(providerCountFigure)
	}
	for i := range merged {
		isSum := slices.Contains([]string{providerCountFigure, idCountFigure, unconfirmedCountFigure, secondsFigure}, merged[i].Name)
		merged[i].Value = 0
		for _, wave := range waves {
			if value := wave.get(merged[i].Name); isSum {
				merged[i].Value += value
			} else {
				merged[i].Value += value * wave.get(providerCountFigure) / providerCount
			}
		}
	}
	return merged
}
