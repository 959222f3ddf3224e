/** A node's part in telling proxies which partitions have a value of an index (N2 to N4). */
package keystone.node.locate;
