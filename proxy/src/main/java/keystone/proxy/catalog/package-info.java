/** A transaction's changes of the catalog before they are committed, and the limits on them. */
package keystone.proxy.catalog;
