# Bug 251: a confirmation covered losses that its preview had not shown

State: fixed

**Found by** a model that tested the operator's commands.

**How it showed.** `declare-crashed` showed 3 crashed suspects. While its prompt waited, 3 other servers were cut off. The answer cleared all 6, and a record on those 3 holders was `NOT_FOUND` until the heal.

**Cause.** The command has only a prefix, and was signed after a wait without a limit. `waive` did the same.

**Fix.** After the answer, the preview runs again. A suspect or a failing range that the first one lacked ends the command with exit code 2. Servers lost to churn do not, since a large network has more of them every second. A model that tested this fix got a cached survey the second time, so `waive` now waits until that has expired.

**Tests.** `TestConfirmationCoversOnlyThePreviewedLosses` and `TestWaiveRepeatsItsSurveyOnlyOnceTheCachedOneHasExpired` fail without the fix.

**Cost.** A second listing, and for `waive` a second survey, at least 5 s after the first. If another caller started that one, it can be 5 s old. The command still applies at its commit, so it covers a server that becomes a suspect in between; that is usually one epoch.
