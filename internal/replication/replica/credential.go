package replica

import (
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxCredentialCount bounds the credentials whose last epoch a holder caches.
const maxCredentialCount = 256

// CheckCredential runs serve unless the caller relies on a credential that has expired,
// in which case it sends a refusal. A credential expires H after its view was
// replaced: by then every record that the caller held as a member has expired too.
func (rp *Replica) CheckCredential(caller identity.PeerID, credential *view.View, send func(wire.Message), serve func()) {
	own, horizon := rp.Member.GetView(), rp.Member.GetHorizon()
	if own != nil {
		horizon = max(horizon, own.Epoch.Subtract(rp.Router.Network.GetHorizon()))
	}
	if credential == nil || credential.Epoch >= horizon || rp.IsMember(caller, nil) || !rp.IsMember(caller, credential) {
		serve()
		return
	}
	decide := func(isValid bool) {
		if isValid {
			serve()
		} else {
			send(wire.NewFailure(wire.FailureForbidden, "the credential of epoch %d was replaced before the horizon, epoch %d", credential.Epoch, horizon))
		}
	}
	if lastEpoch, isKnown := rp.credentialEpochs[credential.ID]; isKnown && (lastEpoch == 0 || lastEpoch >= horizon) {
		decide(lastEpoch != 0)
		return
	}
	if !rp.Member.IsLeased() { // repair needs no coordinator, so the newest view of the caller's region decides
		rp.Router.Revalidate(rp.Version, caller.Position(), func(newest *view.View, _ []identity.Endpoint) {
			decide(newest != nil && newest.FindMember(caller) != nil)
		})
		return
	}
	request := &wire.GetHistory{Keyspace: rp.Version, Position: caller.Position(), Epoch: horizon}
	membership.CallCoordinator(rp.Client, request, rp.Router.Network.RenewInterval, func(history *wire.History, err error) {
		if err != nil {
			send(wire.NewFailure(wire.FailureBusy, "check the credential of epoch %d: %v", credential.Epoch, err))
			return
		}
		if rp.credentialEpochs == nil || len(rp.credentialEpochs) >= maxCredentialCount {
			rp.credentialEpochs = map[view.ID]view.Epoch{}
		}
		if rp.credentialEpochs[credential.ID] = 0; history.View.ID == credential.ID {
			rp.credentialEpochs[credential.ID] = history.LastEpoch
		}
		decide(history.View.ID == credential.ID)
	})
}
