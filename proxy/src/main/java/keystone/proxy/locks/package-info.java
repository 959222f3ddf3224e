/**
 * How a transaction makes its rivals wait, and waits for them. Only progress depends on most of it:
 * the primaries decide every conflict.
 */
package keystone.proxy.locks;
