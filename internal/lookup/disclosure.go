package lookup

import "github.com/wayfern/wayfern/internal/keyspace"

// A reader discloses more in another keyspace than in its own: a v1 server knows the
// multihashes under a new reader's prefix, and a bridge gets an old reader's multihash.

// canReadOtherKeyspaces holds under a policy timestamp. Without one the reader may be beyond
// a split, so it reads them only if its own keyspace may lack a stored record.
func (l *lookup) canReadOtherKeyspaces() bool {
	return !l.getPolicy().Complete.Contains(l.getVersion()) || l.Router.Policy.HasTimestamp()
}

// canSendMultihash reports whether an old reader may narrow a read of its own keyspace to one key.
// A prefix finds the same records, so it does so only while providers send multihashes there too.
func (l *lookup) canSendMultihash() bool {
	return l.getVersion() == keyspace.BaseVersion && !l.isRefused() && l.getPolicy().Required.Contains(keyspace.BaseVersion) && l.Router.Policy.HasTimestamp()
}

// limitOtherKeyspaces returns those of versions that the reader may ask now. All but its own
// wait until the policy is known, and searches of earlier ones end once it no longer needs them.
func (l *lookup) limitOtherKeyspaces(versions keyspace.Versions) keyspace.Versions {
	own := l.getVersion()
	var unstarted keyspace.Versions
	for version := keyspace.BaseVersion; version <= keyspace.MaxVersion; version++ {
		if version == own {
			continue
		}
		if s := l.searches[version]; s != nil && s.isSuspended() {
			l.removeSearch(version)
		}
		switch {
		case l.searches[version] == nil:
			unstarted |= keyspace.NewVersions(version)
		case version < own && !l.isInUse(version):
			l.removeSearch(version)
		}
	}
	switch l.stopPolicyWait(); {
	case versions&unstarted == 0:
	case !l.Router.Policy.IsKnown():
		l.cancelPolicyWait = l.Router.Policy.Await(l.preferenceTimer, l.Router.HasJoined())
		return versions &^ unstarted
	case !l.canReadOtherKeyspaces():
		return versions &^ unstarted
	}
	return versions
}

// removeSearch ends the search of version, for whose fetches the other searches may be waiting.
func (l *lookup) removeSearch(version keyspace.Version) {
	l.searches[version].stop()
	l.searches[version] = nil
	l.resumeDeferredReplies()
}

// isInUse reports whether the policy has this reader read version, or providers write it.
func (l *lookup) isInUse(version keyspace.Version) bool {
	return (l.getPolicy().GetReadKeyspaces(l.getVersion()) | l.getPolicy().Required).Contains(version)
}

// checkPolicy reports whether the search of an earlier keyspace may send a query. It stops
// if the policy has dropped that keyspace, or is no longer recent, as after a pause.
// limitOtherKeyspaces then starts another when it may.
func (s *directSearch) checkPolicy() bool {
	if !s.isStopped && (!s.router.Policy.IsRecent() || !s.lookup.canReadOtherKeyspaces() || !s.lookup.isInUse(s.scheme.Version())) {
		s.stop()
		s.lookup.preferenceTimer.Schedule(0)
	}
	return !s.isStopped
}

func (s *directSearch) isSuspended() bool { return s.isStopped }

func (l *lookup) stopPolicyWait() {
	if l.cancelPolicyWait != nil {
		l.cancelPolicyWait()
		l.cancelPolicyWait = nil
	}
}
