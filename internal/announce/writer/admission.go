package writer

import "github.com/wayfern/wayfern/internal/identity"

// admissionState selects how a transfer's next large Store gets its server's admission.
type admissionState uint8

const (
	// admissionQueued lets the Store wait for its turn in the server. Its rare refusal costs less than a Reserve before each.
	admissionQueued admissionState = iota
	// admissionGranted follows a granted Reserve, or a receipt of a server that is not full.
	admissionGranted
	// admissionDenied means that the server's queue is probably too long, so a Reserve precedes the Store.
	admissionDenied
)

// getAdmission returns the first state of a transfer to server. The region's other replicas stand
// for one that has not answered the attempt's intent, and without any the provider's recent replies do.
func (a *regionAttempt) getAdmission(server identity.PeerID) admissionState {
	isDenied := a.throttle.denials.isOverloaded(a.router.Uptime())
	if in := a.intent; in != nil && len(in.grants) > 0 {
		isGranted, hasReplied := in.grants[server]
		isDenied = !isGranted && (hasReplied || in.getDeniedShare() > maxBusyShare)
	}
	if isDenied {
		return admissionDenied
	}
	return admissionQueued
}

func (in *Intent) getDeniedShare() float64 {
	deniedCount := 0
	for _, isGranted := range in.grants {
		if !isGranted {
			deniedCount++
		}
	}
	return float64(deniedCount) / float64(len(in.grants))
}
