/**
 * What a network alone costs a traversal: its fan-out, with no graph, no hedging and no disk. A
 * wide cluster's latency is judged beside this.
 */
package keystone.bench.floor;
