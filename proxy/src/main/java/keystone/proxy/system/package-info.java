/** The system's own work on the catalog and the graph, below Cypher and with every right. */
package keystone.proxy.system;
