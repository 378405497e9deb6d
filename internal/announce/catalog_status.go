package announce

import (
	"fmt"
	"time"
)

// catalogStallTimeout is the duration from which the status names a running operation of the catalog.
const catalogStallTimeout = 30 * time.Second

// offloadCatalog is Router.Offload for work that uses the catalog.
func (p *Provider) offloadCatalog(work, done func()) {
	startTime := new(p.Router.Uptime())
	p.catalogStartTimes[startTime] = true
	p.Router.Offload(work, func() {
		delete(p.catalogStartTimes, startTime)
		done()
	})
}

// reportCatalogError logs an error that has prevented a write, and keeps it for the status.
func (p *Provider) reportCatalogError(message string, err error) {
	p.Logger.Error(message, "error", err)
	p.writeError.Record(p.Router, fmt.Errorf("%s: %w", message, err))
}

// describeCatalogStall returns "" unless an operation has run for catalogStallTimeout.
func (p *Provider) describeCatalogStall() string {
	for startTime := range p.catalogStartTimes {
		if p.Router.Uptime()-*startTime >= catalogStallTimeout {
			return fmt.Sprintf("an operation of the catalog has been running for over %v. Check the disk of the data directory", catalogStallTimeout)
		}
	}
	return ""
}
