/** Neo4j's Query API: Cypher over HTTP. */
package keystone.monitor.api;
