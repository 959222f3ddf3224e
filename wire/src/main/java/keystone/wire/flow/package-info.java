/**
 * Flow control between a proxy and the storage nodes. It sits above {@link keystone.wire.Network},
 * so the simulator runs it too.
 */
package keystone.wire.flow;
