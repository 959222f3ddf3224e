/** The messages by which proxies pass filters of outliers on, through storage nodes (R11e). */
package keystone.wire.filters;
