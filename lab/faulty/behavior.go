package faulty

import (
	"fmt"
	"slices"
)

// Behavior is how a server treats requests. The zero value follows the protocol.
type Behavior string

// The behaviors. They also apply to the read with which a server checks its own
// health, so one that leaves it unanswered stops renewing its membership.
const (
	Honest Behavior = ""
	// Mute accepts requests and answers none in time.
	Mute Behavior = "mute"
	// PingOnly answers liveness probes, and is mute otherwise.
	PingOnly Behavior = "ping_only"
	// StalledCopies is mute to reconciliation, so no copy from this server ends.
	StalledCopies Behavior = "stalled_copies"
	// ForgedClaims returns claims with invalid signatures under authentic leases.
	ForgedClaims Behavior = "forged_claims"
	// ForgedLeases returns authentic claims under leases with a changed
	// sequence and address, half of them with a changed expiry too.
	ForgedLeases Behavior = "forged_leases"
	// ExpiredRecords returns authentic records whose leases have expired.
	ExpiredRecords Behavior = "expired_records"
	// WrongContent returns authentic, unexpired records of other content.
	WrongContent Behavior = "wrong_content"
	// CrossScheme returns groups and entries in the form of the other keyspace.
	CrossScheme Behavior = "cross_scheme"
	// TruncatedPages reports every read as truncated, and returns no record.
	TruncatedPages Behavior = "truncated_pages"
	// EndlessPages answers every read with a page of forged claims that has a successor.
	EndlessPages Behavior = "endless_pages"
	// UncertifiedViews returns a newer view that coordinators did not sign.
	UncertifiedViews Behavior = "uncertified_views"
	// UncertifiedPolicies returns a newer policy, which refuses every reader
	// and which coordinators did not sign.
	UncertifiedPolicies Behavior = "uncertified_policies"
	// UnsignedRefusal refuses every reader without a policy that does.
	UnsignedRefusal Behavior = "unsigned_refusal"
	// FalseContacts returns contacts whose peer ids belong to no server.
	FalseContacts Behavior = "false_contacts"
	// WrongMessageType answers every read with an empty message.
	WrongMessageType Behavior = "wrong_message_type"
	// BadReplies draws one of ListReplyBehaviors for each request.
	BadReplies Behavior = "bad_replies"
	// FalseLease claims a lease in every reply, and answers a request for a policy
	// timestamp with its own, of which half have the present time in place of the signed one.
	FalseLease Behavior = "false_lease"
	// FalseCensus reports a million upgraded clients and no old one.
	FalseCensus Behavior = "false_census"
	// FalseOldCensus reports a million old clients and no upgraded one.
	FalseOldCensus Behavior = "false_old_census"
)

// ListReplyBehaviors returns the behaviors that falsify replies in one way each.
func ListReplyBehaviors() []Behavior {
	return []Behavior{
		ForgedClaims, ForgedLeases, ExpiredRecords, WrongContent, CrossScheme, TruncatedPages, EndlessPages,
		UncertifiedViews, UncertifiedPolicies, UnsignedRefusal, FalseContacts, WrongMessageType,
	}
}

// ListBehaviors returns every behavior but Honest.
func ListBehaviors() []Behavior {
	return append(ListReplyBehaviors(), BadReplies, Mute, PingOnly, StalledCopies, FalseLease, FalseCensus, FalseOldCensus)
}

// Validate fails for an unknown behavior.
func (b Behavior) Validate() error {
	if b != Honest && !slices.Contains(ListBehaviors(), b) {
		return fmt.Errorf("behavior %q is unknown, expected one of %q", b, ListBehaviors())
	}
	return nil
}

// falsifiesRecords reports whether the behavior puts invalid records in replies.
func (b Behavior) falsifiesRecords() bool {
	return slices.Contains([]Behavior{ForgedClaims, ForgedLeases, ExpiredRecords, WrongContent, CrossScheme, EndlessPages}, b)
}
