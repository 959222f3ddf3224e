# A token with a hugely negative expiry was accepted

**Found by** the tester of rights, a model, with a provider that signed an `exp` of -9.3e15. A discovery document that read `null` also gave
an internal error.

**Cause.** The library multiplies seconds by 1,000 without a check, which turned that time into the far future. `nbf` overflows the other way.
Its JSON parser gives null for `null`.

**Fix.** Both claims are checked as the token has them, before the library's conversion. A null document counts as one without keys, so the
sign-in fails as retryable.

**Tests.** `SharedGraphTest.onlyAValidTokenSignsIn` and `aProviderThatServesNullIsUnavailable`.
