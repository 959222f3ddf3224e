/** What the directory knows of checkpoints and the archive, and the messages that make them. */
package keystone.wire.history;
