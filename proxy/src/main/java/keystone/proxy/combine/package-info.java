/**
 * Combined updates (W40 to W42): auto-commit statements that wait for one row run one after another
 * at one snapshot, and commit as one transaction.
 */
package keystone.proxy.combine;
