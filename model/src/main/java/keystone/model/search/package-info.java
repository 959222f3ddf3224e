/**
 * The kinds of index that break values into terms: which terms a value has, and which terms a
 * search asks for. No class here is loaded until such an index is used.
 */
@NullMarked
package keystone.model.search;

import org.jspecify.annotations.NullMarked;
