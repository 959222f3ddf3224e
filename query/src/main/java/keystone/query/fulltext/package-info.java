/**
 * Full-text queries. Storage nodes find the rows that have the right terms, which are matched and
 * scored here.
 */
@NullMarked
package keystone.query.fulltext;

import org.jspecify.annotations.NullMarked;
