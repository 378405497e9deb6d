# Bug 305: a refused push was not repeated with the credential

State: fixed

**Found by** `TestRecordThatSpreadsAmongCutOffServersIsNotMissing`, after a change of the sessions had shifted its schedule.

**How it showed.** Three servers were cut off one after the other. A record of the first was still on one holder a repair interval after the last cut, and on three an interval later.

**Cause.** A session omits its credential if its own view lists both servers, and shows it after a refused `Reconcile`. A server that is cut off accepts a `Reconcile` from any contact, but a `Store` only from a member. The third server's newer view no longer listed the first, so it answered the comparison and refused the push.

**Fix.** A refused `Store` is repeated with the credential too.

**Tests.** That test failed without the fix in the schedule that found it, and in none of 11 other seeds.

**Cost.** None.
