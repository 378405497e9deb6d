# Bug 201: a complete list lacked a provider that had provided its id again

State: fixed

**Found by** a model that checked clients' histories against the promises.

**How it showed.** A provider withdrew an id, provided it again at once, and stopped. Readers reported an expiry 6 s before the `STORED` one. With a second provider, a lookup that ran across that earlier time returned a list without the first, and did not mark it partial.

**Cause.** The withdrawal's final lease was signed last, so it had the higher sequence and the earlier expiry. A reader kept only the lease with the highest sequence, and dropped the provider with it. Answers from before an expiry lapsed only if no provider was left, so a provider that was renewed during a lookup could be missing too.

**Fix.** A reader keeps each provider's latest expiry and its newest addresses, and a bridge passes both leases on if its pages have room. Answers from before an expiry lapse whatever other providers there are.

**Tests.** `TestProviderHasItsLatestExpiryAndNewestAddresses` and `TestCompleteListHasAProviderThatIsRenewedDuringTheLookup` fail without the fix. The tester's `final_lease_hides_provider.py` requires the early expiry as a step of its set-up, so it now ends with a harness error. A copy that instead requires that no renewal has raised the expiry had no omission in 3 runs of about 4,100 lookups. A second model judged it as strict: only the guard of the set-up differs. The unchanged control passes.

**Cost.** A list can be partial if one of its providers expires during the lookup.
