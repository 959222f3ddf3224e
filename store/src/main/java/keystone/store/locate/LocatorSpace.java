package keystone.store.locate;

import java.util.function.Consumer;
import java.util.function.LongSupplier;
import keystone.runtime.Loop;

/**
 * What the store lends to its node's locator.
 *
 * @param limitBytes what its tables may take in all
 * @param tenants has the tiers leave room for what a supplier says
 */
public record LocatorSpace(
    Loop worker, PartitionValues values, long limitBytes, Consumer<LongSupplier> tenants) {}
