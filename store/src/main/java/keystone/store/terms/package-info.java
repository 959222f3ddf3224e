/** Inverted indexes, of a segment and of a memory table, for any kind of index that has terms. */
@NullMarked
package keystone.store.terms;

import org.jspecify.annotations.NullMarked;
