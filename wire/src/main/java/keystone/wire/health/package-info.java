/** The one measure of whether a peer is late or slow, for every role that waits for peers. */
package keystone.wire.health;
