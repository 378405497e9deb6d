# Bug 204: a restart around a raise of the lifetime renewed the whole catalog at once

State: fixed

**Found by** a model that tested the operator's tools, disks and pacing, on real processes.

**How it showed.** [Bug 93](bug-93-raised-lifetime-burst.md) came back for a provider that stopped within `probe_interval` of the revision, or that started with a refreshed network file.

**Cause.** The provider saved its former timing one `probe_interval` after the peer had saved the revision. A refreshed file superseded the saved revision, the only other source of that timing.

**Fix.** The provider saves the timing at once. At a start it takes the former timing from the saved revision, even a superseded one. The two saves run concurrently, so only a crash between their syncs still causes one unpaced lap.

Rejected: always saving the timing, since no catalog would then open in an earlier release.

**Tests.** Both cases of `TestRestartAroundARaiseOfTheLifetimeKeepsTheRenewalPaced` fail without the fix. The tester's `refreshed_file_renews_unpaced.py` passes, also with `--restart` and `--control`.

**Cost.** None.
