package keystone.proxy.transaction;

import keystone.proxy.access.Identity;

/** The client's side of a transaction, which outlives each {@link Attempt}. */
record Caller(
    Identity identity, RightsWatch rights, AdministrativeCalls calls, LastingEffects effects) {}
