/** One run of a transaction's statements at one snapshot: what it reads, writes and may do. */
package keystone.proxy.attempt;
