/** Walks whose rules are known only when they run, as those of {@code apoc.path} are. */
package keystone.query.walk;
