/** What holds for a whole cluster, and is therefore in the directory's log (K15). */
package keystone.wire.settings;
