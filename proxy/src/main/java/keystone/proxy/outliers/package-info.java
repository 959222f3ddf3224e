/** Answers fetches of a property that is nearly always the same without asking a node (R11). */
package keystone.proxy.outliers;
