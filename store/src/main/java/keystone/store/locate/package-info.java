/** The fingerprints that partitions give to locators, and the tables that those make of them. */
package keystone.store.locate;
