/** Checkpoints and the archive as they lie in the bucket, and how a graph is made from them. */
package keystone.store.history;
