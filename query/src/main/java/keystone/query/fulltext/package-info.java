/**
 * Full-text queries. Storage nodes find the rows that have the right terms, and Lucene then matches
 * and scores those here.
 */
@NullMarked
package keystone.query.fulltext;

import org.jspecify.annotations.NullMarked;
