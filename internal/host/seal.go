package host

import (
	"errors"
	"net/netip"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

var (
	// ErrSealAgain means that a sealed request did not run, and that its reply has prepared the next one.
	ErrSealAgain = errors.New("the sealed request lacked a session or the server's token")
	// ErrNotAuthentic means that a sealed reply is not the server's reply to the request.
	ErrNotAuthentic = errors.New("the sealed reply is not authentic")
)

// Sealer lets a third peer carry a call that it can neither read, forge nor replay.
type Sealer interface {
	// Seal encrypts request for to. open returns the result of Host.Call, or
	// ErrSealAgain or ErrNotAuthentic.
	Seal(to identity.Endpoint, request wire.Message, options CallOptions) (sealed []byte, open func(sealedReply []byte) (wire.Message, error), err error)
	// ServeSealed admits and serves sealed like a request from the validated address
	// origin. It runs reply once, with nil if sealed is not authentic or a replay.
	ServeSealed(origin netip.AddrPort, sealed []byte, reply func(sealedReply []byte))
}
