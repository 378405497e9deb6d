# Bug 302: the status names v1 as required before providers write it

State: fixed

**Found by** seed 4121070.

**How it showed.** Six announces were `STORED` in v2 alone, up to a second after the status named both keyspaces as required. The checker found no missing record.

**Trace.** v1 writes are stopped under policy 3. From 29.0 s, the only coordinator hears the servers, but they do not hear it. It commits policy 4, which resumes v1 writes, and the status keeps showing policy 3, since servers still acknowledge under that. At 35.6 s all v2 servers expire as suspects. At 35.9 s the coordinator commits policy 5, a step back, and the status then shows policy 4.

**Cause, from reading.** While the latest policy is not enforced, the status shows the one before it. That is right only if the governor issues no policy while an earlier one awaits enforcement. It makes an exception when v2 lists too few servers to confirm a write, but suspects still confirm writes for G. `9970e67` has both rules.

**Fix.** The status names the keyspaces of its policy that are not enforced yet, and its JSON omits them from `required`. A leader with the old software has no governor, so the roster remembers which keyspaces the policies of the last write grace added. The lab takes a policy as in force only once the status says that it is enforced.

**Rejected.** Ending the exception while v2 has suspects would delay the remedy for a crashed v2 by up to 63 minutes. Showing the last enforced policy is wrong too: once the step back drops v2, some providers write only v1 and others only v2, so no policy is true.

**Tests.** `TestStatusRequiresNoKeyspaceThatAProviderBesideLostServersSkips` and `TestSeedReportsResumedV1WritesOnlyOnceProvidersFollowThem`.
