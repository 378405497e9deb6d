package announce

import (
	"bytes"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/store"
)

// maxFirstCheckDelay lets a provider that runs only briefly make progress too.
const maxFirstCheckDelay = time.Minute

// conversionCheck has each saved conversion repeated once, by delegates that are drawn at
// random. The first ones are the nearest, which colluding servers can arrange to be.
// Repeating it at every renewal would show each multihash to ever more servers.
type conversionCheck struct {
	converter *converter
	timer     *host.Timer
	// idleSerial is the provider's last serial when there was nothing left to convert or check.
	idleSerial uint64
}

func startConversionCheck(first *converter) {
	c := &conversionCheck{converter: &converter{provider: first.provider, version: first.version, hasRandomDelegates: true}}
	c.timer = host.NewTimer(first.provider.Router, c.checkNextBatch)
	c.timer.Schedule(min(c.getIdleDelay(), maxFirstCheckDelay))
}

func (c *conversionCheck) getIdleDelay() time.Duration {
	return c.converter.provider.Router.Network.ReannounceInterval / bucketCount
}

// checkNextBatch paces the checks so that the whole catalog takes a re-announce interval.
func (c *conversionCheck) checkNextBatch() {
	p, version := c.converter.provider, c.converter.version
	lastSerial, catalogCount := p.lastSerial, max(p.Catalog.GetCount(), 1)
	if !p.isWritten(version) || lastSerial == c.idleSerial {
		c.timer.Schedule(c.getIdleDelay())
		return
	}
	var saved, unconverted []store.Provided
	var err error
	p.Router.Offload(func() {
		if unconverted, err = p.Catalog.ListUnconverted(version, 1); err == nil {
			saved, err = p.Catalog.ListUnchecked(version, min(max(catalogCount/bucketCount, minResendPageSize), conversionChunkSize))
		}
	}, func() {
		if err != nil || len(saved) == 0 { // a renewal reports the catalog's errors
			if err == nil && len(unconverted) == 0 {
				c.idleSerial = lastSerial
			}
			c.timer.Schedule(c.getIdleDelay())
			return
		}
		c.correctItems(saved, func() {
			c.timer.Schedule(time.Duration(float64(p.Router.Network.ReannounceInterval) * float64(len(saved)) / float64(catalogCount)))
		})
	})
}

// correctItems replaces each conversion of saved from which two more rounds of delegates
// differ, and announces those items again. After a failure the next batch has saved again.
func (c *conversionCheck) correctItems(saved []store.Provided, done func()) {
	p, version := c.converter.provider, c.converter.version
	c.selectDisputed(saved, done, func(disputed, _ []store.Provided) {
		c.selectDisputed(disputed, done, func(_, corrected []store.Provided) {
			var err error
			p.Router.Offload(func() { err = p.Catalog.AddChecks(version, saved[len(saved)-1].Serial, corrected) }, func() {
				if err == nil && len(corrected) > 0 {
					p.Logger.Warn("bridges had returned wrong conversions; announcing those ids again", "keyspace", version, "id_count", len(corrected))
					p.addFailedSerials(listSerials(corrected))
				}
				done()
			})
		})
	})
}

// selectDisputed converts saved again, at other delegates. onSuccess gets the items whose
// conversion differs, as they were saved and as they are now.
func (c *conversionCheck) selectDisputed(saved []store.Provided, onFailure func(), onSuccess func(disputed, converted []store.Provided)) {
	if len(saved) == 0 {
		onSuccess(nil, nil)
		return
	}
	repeated := slices.Clone(saved)
	c.converter.remainingCount = 0
	c.converter.convert(repeated, DefaultTimeout, func(err error) {
		if err != nil {
			onFailure()
			return
		}
		var disputed, converted []store.Provided
		for i, item := range saved {
			// A saved tag may be of another peer id or network, and is not used.
			now := *repeated[i].Conversion
			if len(now.Tag) == len(item.Conversion.Tag) {
				now.Tag = item.Conversion.Tag
			}
			if !bytes.Equal(codec.Encode(&now), codec.Encode(item.Conversion)) {
				disputed, converted = append(disputed, item), append(converted, repeated[i])
			}
		}
		onSuccess(disputed, converted)
	})
}
