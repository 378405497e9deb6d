package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayfern/wayfern/internal/admission"
	"github.com/wayfern/wayfern/internal/config"
)

// certificateCheckInterval bounds how often a server reads its certificate. It does so after
// a renewal, when it is awake anyway, so the second renewal presents one that was installed.
const certificateCheckInterval = time.Second

// certificateWatcher follows the certificate in a server's data directory.
type certificateWatcher struct {
	certificate atomic.Pointer[admission.Certificate]
	// lastError limits the log to one line for each run of equal errors.
	lastError string
	cancel    func()
	running   sync.WaitGroup
}

// startCertificateWatcher returns peer.Config.GetCertificate.
func (n *Node) startCertificateWatcher(c Config) func() *admission.Certificate {
	ctx, cancel := context.WithCancel(context.Background())
	w, network, server := &certificateWatcher{cancel: cancel}, c.Network.ID, c.Key.ID()
	n.resources = append(n.resources, w)
	// An invalid file stops nothing: the coordinators may have recorded an earlier certificate, or need none.
	reload := func() {
		certificate, err := config.LoadCertificate(c.DataDirectory, network, server)
		if err != nil {
			if err.Error() != w.lastError {
				n.logger.Error("cannot use the server's certificate", "error", err)
			}
			w.lastError = err.Error()
			return
		}
		w.lastError = ""
		if previous := w.certificate.Swap(certificate); certificate != nil && (previous == nil || *previous != *certificate) {
			n.logger.Info("loaded the server's certificate", "owner", certificate.Owner, "operator", certificate.Operator)
		}
	}
	reload()
	renewals, checkTime := make(chan struct{}, 1), time.Now()
	w.running.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-renewals:
				reload()
			}
		}
	})
	return func() *admission.Certificate {
		if time.Since(checkTime) >= certificateCheckInterval && len(renewals) == 0 { // only the loop sends
			checkTime = time.Now()
			renewals <- struct{}{}
		}
		return w.certificate.Load()
	}
}

// Close implements io.Closer.
func (w *certificateWatcher) Close() error {
	w.cancel()
	w.running.Wait()
	return nil
}
