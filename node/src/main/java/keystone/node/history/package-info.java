/**
 * Takes checkpoints and writes the archive. Only storage nodes can, since only they reach the
 * bucket.
 */
package keystone.node.history;
