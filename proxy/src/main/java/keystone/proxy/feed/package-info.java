/** The change feed: what commits say of themselves, and how events are read from the archive. */
package keystone.proxy.feed;
