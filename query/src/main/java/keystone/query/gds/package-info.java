/**
 * Copies of a part of the graph in a proxy's memory, and the algorithms that run over them whole.
 */
@NullMarked
package keystone.query.gds;

import org.jspecify.annotations.NullMarked;
